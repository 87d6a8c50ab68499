# One damaged log entry made a whole backup impossible to restore

**Found** by an independent test of backups, by a model. With two wrong bytes in one entry, one more than a frame's checksum corrects, `padsum restore` refused the backup under every option.

**Cause.** The restore required the log up to the manifest's last entry, although every prefix of it is a valid older backup.

**Fix.** The refusal names the first unreadable entry, the time and round at which the log before it ends, and the number of saved rounds after it. `--accept-loss-from ENTRY` restores that prefix.
The option takes the index, so that it accepts no other loss than the listed one. The backup is only read. On real processes, the hospitals then stopped the rounds, and `padsum recover` resumed them,
also if the prefix ended with a closed round.

**Cost.** The intact entries after the damaged one are lost too, because a replica needs an unbroken hash chain. `padsum export BACKUP` still read the last model if the damage was in an earlier
segment of 512 entries, but not if it was in the last one. A restore reads the log once more.

An independent test of this fix, by a model, found that the count can be too low: in a backup that was begun after a prune, the prefix may have no model. The refusal now says "at least".
A second refusal names that case before anything is restored. If it is overridden too, `padsum recover`, `job stop` and `job start` all refuse.

**Tests.** `test_restore_gives_up_only_the_accepted_entries_from_a_damaged_one_on`, `test_restore_refuses_a_log_without_a_readable_first_entry`.
