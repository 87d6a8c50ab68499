# Pads were used twice after a key device's restore

**Found** by an independent test of the limits that the journal admits, by a model. One link of a mock device returned to a snapshot
and both hospitals restarted. Thousands of key bytes then masked two updates. That happened with old disks at the hospitals, and with
intact ones if the device assigned IDs at delivery; in the second case `padsum verify` passed.

**Cause.** Only key IDs outlived a process, and an old record looks intact. The test for repeated content was lost at a restart, and
also forgot key after 262,144 fingerprints: about 90 s of 39 busy links. The wait after a start applied only to a device that had
been seen to repeat an ID.

**Fix.** No key is requested from a device until `max_key_age_s` after the hospital's start. Any key of an earlier process is too old by
then. Within a process, the history keeps every fingerprint for `lifetime_s`, and at least the last 4.2 million. It has one per stored key
of the device, so a replay under another requested size is found too.

| Rejected | Why |
|---|---|
| Fingerprints of the content on disk | They derive from pads, and an old disk still looks intact |
| Fingerprints of discarded sample keys | They fail with an old disk in the same way |
| No wait while the link's other end has kept running | That end would refuse the replay, but its receipts pass through the leader unauthenticated |
| Dropping the start-up test and the record of IDs | They still catch a device that also breaks its age limit |

The record of IDs has no checksum. A flipped bit forgets one ID, which the wait covers.

**Cost.** A hospital with devices is out of the rounds for `max_key_age_s` after each start, by default 10 minutes. So is a whole
federation at its first start. Its history grows to 32 MiB, or more if that fills within `lifetime_s`, and its false alarms are up to 64
times as likely. Key servers are unaffected. A device that breaks its age limit after a restore is outside this argument.

**Tests.** `test_restarted_hospitals_wait_until_a_restored_device_has_no_earlier_key` and
`test_device_key_stays_in_a_full_history_for_its_lifetime`. The finder's script took a stall for a pass, so its copy has a device that
expires key after 40 s, and requires ten further uploads of both hospitals.
