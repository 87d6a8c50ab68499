# A full disk was taken for a device that drops keys

**Found by** an [independent check](../decisions/check-of-the-holders-counter.md), by a model. No release had this bug.

**How it showed.** Real processes on a standard-only key server, with one site's disk full for 15 s. At least 90 s after the disk had recovered, the status still warned that the server
"cannot supply the rounds within its limits", since "unfetched keys are dropped at the next call". The rounds went on.

**Cause.** A site discards fetched keys whose IDs it cannot record. It counted those as keys that its device had dropped, on most of its links, and so required turns for 120 s. The time doubles with each further fault within a day.

**Fix.** `CallTurns` ignores the losses up to the last failure of that record.

**Test.** `tests/simulation/test_full_disk_turns.py`.

On real processes, the same fault then left no warning, and all 30 rounds of the next 90 s were saved, against 28.
