# Two allowed versions of msgspec broke rounds and the authority

**Found by** an independent test of the connectors, by a model. With 0.19.0 no model could be loaded, and with 0.20.0 `member add` signed a forbidden roster.

**Cause.** 0.19.0 gives a decoded `memoryview` the length of the whole message, and `structs.replace` validates only from 0.21.0 on. CI installs only the locked version.

**Fix.** The package requires 0.21.

## The lowest versions in CI

`.ci/check-lowest` installs the lowest allowed version of each required dependency, and runs the demo and about 830 tests with them. It took 2.8 CPU minutes. The lock file cannot pin the indirect dependencies there, because aiohttp 3.14.0 refuses
the locked multidict. Of the extras, only Flower's lowest version is tested. A single run of 2,700 tests found these:

| Version | Fault | Fix |
|---|---|---|
| msgspec 0.21 | It refuses `Literal[True]`, which an unreleased change had just put into the model's format. No model could be loaded | The field is a `bool` |
| numpy 2.0.0 | `np.isin` overflows for 64-bit values from 2⁶³ on, so a health test raised an exception for repeated key | The package requires 2.0.1, which corrects that |
| Pillow 10.0 | Two tests cannot write their JPEG files, with restart markers and XMP, so the reading of those was untested | The package requires 11 |

The HTTP pool uses aiohttp's `client_proto`, which is no public interface, so a later release could have ended all key delivery. The package now requires a version below 3.15. Raise that bound together with the lock file.
