# A device that reported no stock never supplied a round

**Found** in a [trial of an independent server](../decisions/standard-only-devices.md#an-independent-server), and listed by a model that read the journal.

**Cause.** A hospital drew only what `stored_key_count` showed. The clients and servers that quote ETSI GS QKD 014 define that as the
keys that the device can deliver, but a device that generates key on request can report 0.

**Fix.** After 5 s without stock, and the time of four keys at the link's rate, a hospital requests one key anyway. It doubles the
count after each delivery and halves it after a refusal, which is not reported as an error. `padsum doctor` also tries one key.

**Cost.** A dead link gets a refused request, with its retries, at intervals that grow to a minute.

**That server still cannot supply a federation.** Each `enc_keys` call deletes all unfetched keys of that caller, on every link, and those of other
callers for the same peer. In a simulation of that, 11 hospitals saved at most one round in 300 s. An attempt in which each hospital had one request outstanding saved 22 to 29.

It was not kept, because it cannot help on the server itself (commit 800efac). An instance holds its lock while it sends keys to the others, which need
theirs, without a timeout. With two instances, four `enc_keys` calls in turn succeeded. The first two simultaneous calls hung both, and later status calls too. In
another run, calls in turn hung them as well, probably by meeting an instance's own periodic scan. No client can prevent that.
`test_rounds_run_on_devices_that_hold_only_the_last_draw_of_each_site` is an expected failure.

**Tests.** `test_device_that_generates_key_on_request_supplies_rounds`, `test_device_that_reports_no_stock_is_judged_by_a_draw`.

## A slow link showed no rate

The check of this fix on links of 12 B/s found an older fault: the status said that up to all links "generate no key", while rounds
were saved at the expected pace. The estimate settled only after two windows in a row with a new key, and a window of 0.4 s without one
reset it to 0. The second window now lasts until the next key, for up to a minute.
Test: `test_link_whose_keys_are_seconds_apart_keeps_a_rate`.
