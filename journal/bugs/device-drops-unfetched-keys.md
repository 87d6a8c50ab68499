# A device that drops unfetched keys gave no round

**Found by** a trial with an independent ETSI GS QKD 014 server. The manual then made it a requirement on devices, and an independent test of the admitted faults, by a model, showed 0 rounds in 12 intervals on real processes.

**Cause.** A pad takes several `enc_keys` calls, which a hospital made without awaiting the peer's fetch. The standard does not say that a device holds the earlier calls' keys.

**Fix.** If a peer lacks all of an offer but at most one call's keys, the link makes a trial: one call, and no other until its receipt. After the second successful trial it stays serial for 10 minutes, and polls faster while it has a backlog.
An offer of several calls that arrives whole resets the count. `padsum doctor` now warns of such a device, where it reported a failure.

| Rejected | Why |
|---|---|
| Always serial | It would limit every device to one request per round trip between the hospitals |
| Serial after the first loss | An outage of the peer's device looks the same, and would slow a correct device for 10 minutes |
| A setting | The loss shows the behaviour, so nobody has to know it |

**Cost.** On such a device, each detection loses the pending offers and about 5 s: twice after a start, then once per 10 minutes. A link carries one request's keys per round trip through the leader.

**[Fixed later](device-drops-keys-of-other-links.md).** A device that also drops the keys of a site's *other* links would need all senders to take turns across the federation. With pads of one call, the trials alone raised the simulated case from 3 rounds in 60 s to 5.

**Tests.** `test_paced_job_saves_rounds_on_devices_that_drop_unfetched_keys` and `tests/keys/test_held_keys.py`.
