# One flipped bit in an old line of `sent.jsonl` kept a site from starting

**Found** by an independent test of the privacy budgets, by a model, before any release had it. The daemon exited with "format_version=3 is not supported".

**Cause.** The search for jobs without privacy reads the whole file. Lines of 0.3.0 have no checksum, and a damaged version counted as a later format.

**Fix.** Such a line counts as damaged, like any other. Skipping the search after the error would have hidden the jobs of later lines.

**Test.** `test_damaged_version_of_a_line_without_a_checksum_hides_no_later_job`.
