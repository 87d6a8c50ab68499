# Two allowed versions of msgspec broke rounds and the authority

**Found by** an independent test of the connectors, by a model. With 0.19.0 no model could be loaded, and with 0.20.0 `member add` signed a forbidden roster.

**Cause.** 0.19.0 gives a decoded `memoryview` the length of the whole message, and `structs.replace` validates only from 0.21.0 on. CI installs only the locked version.

**Fix.** The package requires 0.21.
