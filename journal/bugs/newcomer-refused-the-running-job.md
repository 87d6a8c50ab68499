# After a removal, a new site refuses the running job

**Found by** two independent tests, of the operator's tools and of the clients, by models. The new site was told to restore an earlier data set, which it never had.

**Cause.** `member add` gives a bundle every removed ID as a former one, since the site may be any of them. [A site that a job has read under a former ID](former-id-with-earlier-import.md) accepts no new import.

**Fix.** The refusal names those IDs, `learning.former_hospital_ids` and the commands that clear it, and `member add` says what they imply. On real processes, the site took part after either advice.

**Why the default stays.** An unrelated site and a removed one with a new import have the same state and the same requests; only a person knows which it is. The second spent epsilon 9.1 of 8 when it was accepted.

| Option | Why not |
|---|---|
| No former IDs by default | A forgotten option would spend a budget twice. |
| Let the site train only, and charge its train split the former IDs' validation cost too | From about 40% of a job on, it could not afford the weight limit, and would be left out without a message. It would also lose lifetime budget. |

These were reasoned, not built.

**Tests.** `test_refusal_for_a_former_id_names_the_setting`, and the expected failure after it.

Since 0.5.0, `member add` needs `--new-site` or `--returning` after a removal.
