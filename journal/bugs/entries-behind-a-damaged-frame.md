# One wrong byte in the only newest log cost all later rounds

**Found** by an independent test of the recovery, by a model. Two coordinators were restored from a backup, and a log file of the third had a flipped bit.
In its last file, the log ended before that frame. In an earlier one, the others could not copy it. Either way `padsum recover` gave up every later entry, although each was intact.
A backup with such a bit could not be restored at all.

**Cause.** A frame was either intact or the end of its file, and only a peer's whole copy could repair the file.

**Fix.** `SegmentFiles.merge_copies` takes each frame from the first source that has it.

| Source | Confirmed by |
|---|---|
| The frame with one byte corrected, which its CRC-32 locates | The hash in the next entry, the next header, the commit marker or the backup's manifest. The CRC alone would accept other damage once in 8,000 frames of 2 KB |
| For a header, the state after the previous file | The first record's hash. No hash covers a header, so it is never corrected |
| The same offset in a peer's file, which may be shorter, forked later or damaged elsewhere | The hash at the segment's end |

Every reader corrects in memory, so this works on a full disk and on a read-only backup. Verification stays strict, and the scrubber or the next backup rewrites the file.
A running replica also rewrites it from the records in its memory. Before, it waited without end for a peer with its uncommitted entries.

In the last file, a start must end the log at an uncorrectable frame. If intact frames follow, the replica asks its peers for that file before it promises or overwrites anything, for up to 5 s each.
It takes only frames that a later one of its own confirms, since it has no blobs of others. To its peers that looks like a restart with a newer disk.

**What remains.** A frame with more damage, such as a lost sector, holds a signed entry that exists nowhere else.

**Failed attempt: keep the gap.** Each file starts with the whole state, so replicas can hold the later files without the damaged one. To test that, 512 bytes were zeroed in the first of three files, and that
directory was copied to all three coordinators, on real processes. The rounds resumed after all 592, and `padsum export` worked. But `job list` and `backup` failed from then on, and a prune and a new replica read the same entries.
Letting those readers skip the gap is unsafe: it can hide the start of a job, so that two jobs merge in the list and a prune deletes the earlier one's last model. A federation that can never be backed up or pruned is worse
than a recovery, so coordinators do not do this by themselves.

**Cost.** A damaged file is decoded once more per read, until it is rewritten.

**Tests.** `test_any_wrong_byte_of_a_segment_is_corrected`, `test_correction_that_no_hash_confirms_is_discarded`, `test_only_newest_log_survives_its_damage`, `test_old_disks_supply_the_frame_at_which_the_newest_log_was_cut`,
`test_backup_with_a_wrong_byte_in_each_segment_is_restored_and_repaired` and `test_last_segment_is_rewritten_from_memory_if_no_peer_has_it`.
`test_entries_after_a_destroyed_one_stay_on_their_disk_but_cannot_be_copied` shows the limit with 16 wrong bytes. The test of a [damaged log that was given up](damaged-log-blocked-a-join.md) now has 16 too, since one is corrected.
