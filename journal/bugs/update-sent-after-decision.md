# An update left the site after a pause, a refusal or a departure

An independent test of the hospital as a client, by a model, broke a site's connection before its upload had passed and ran
`padsum site leave`. The daemon sent the whole upload 1.3 s later on a new connection, and the saved sum included it.

Consent was checked when the update was masked, and the leader's `Resend` was answered from the stored messages. The check now
lies where the bytes leave: `MaskedSender` reads the decisions again before the record in `sent.jsonl`, after its fsync, and before
each write of up to 128 KiB to the socket. It uses the job for which the update was masked.

## Every path by which masked data leaves a site

| Path | Before | Now |
|---|---|---|
| The first upload, after the pads arrive | Checked at masking only | `MaskedSender` |
| That upload after a slow fsync of its record | Not checked | Checked again, then declined |
| The rest of an upload that is queued on a slow line | Not checked | Checked per chunk; the connection is aborted |
| `Resend` after a reconnection, a change of aggregator or a change of leader | Not checked | `MaskedSender` |
| A holder's share, first or repeated | Never checked | Sent while the site abstains, as documented, but not after `site leave` |
| Statistic, evaluation, probe and test rounds | Uploads like any other | `MaskedSender` |
| Other messages, such as `Status` and `Acknowledge`, the audit log, the status and metrics | Carry no update | Unchanged |

The hospital's daemon passes every `Upload` and `Response` to `MaskedSender`, which is the only caller of `Uplink.send` with one.
Bytes that the kernel or the TLS buffer has already accepted still leave: a few chunks. A record is written first, so `site sent`
also lists an update that was stopped after its record.

The cost is a few `stat` calls per chunk, and a reconnection when a decision interrupts an upload. A site that leaves in the middle
of a round counts as a holder that has failed.

Tests: `test_decision_stops_a_masked_update` and `test_site_sends_shares_unless_it_has_left` in `tests/hospital/test_daemon.py`, and
`test_resent_upload_keeps_its_job_and_the_expiry_of_its_pads`.
