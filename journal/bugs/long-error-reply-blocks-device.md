# A device with long error replies supplied no key for 15 minutes

**Found by** an independent test of the connectors, by a model, on real processes.

**How it showed.** A device put a stack trace of 6 KB into its refusal of a second `dec_keys` call. No round was saved until `lifetime_s` after each hospital's start.

**Cause.** The HTTP pool raised an error for any body above the caller's limit, and the status code was lost. The test for repeated deliveries then had no result, so all fetched key was destroyed.

**Fix.** An error reply keeps its status, and its body is truncated. The probe of a silent device had the same limit of 4 KiB for a successful status, and now has the 64 KiB of the other status calls.

**Cost.** Each such reply ends its connection.

**Tests.** `tests/keys/test_device_variants.py` and `tests/transport/test_http_pool.py`.
