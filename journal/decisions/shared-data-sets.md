# Several ledgers in one data set

**Problem.** Another ledger in a data set is from a second federation, a former ID, a spare bundle, or a rehearsal in which all hospitals share the data set. The first three must count, and the last must not.

## Telling a spare bundle from a rehearsal

| Option | Result |
|---|---|
| Two IDs of one enrolment (0.5.0) | That is also a spare bundle |
| A declaration in the federation file | The manual's rehearsal would change |
| Take over the IDs that have left the roster | Misses a lost machine that nobody has removed, and `member remove` in a rehearsal would charge all others |
| **Ten IDs** | Chosen. A round lists at least ten hospitals, and each has written its copy before its upload |

Before a rehearsal's first round there are fewer than ten copies, so another ID's job counts only once it has closed a round or ended, or all other IDs have left. Two daemons of one federation that both join a job before
its first round are two hospitals with the same patients, for whom the guarantee has the factor k².

That kept a late hospital out of a job if fewer than ten shared its data set, which 0.5.0 had allowed. It now joins a job that two other IDs have open, unless they are a bundle and its declared successor.
An empty file beside the copy marks a successor. With one other ID, the files equal those that a spare bundle finds, so the budget decides. The test is `test_late_hospital_joins_a_rehearsal_in_which_few_share_its_data_set`.

### After only one other ID, no rule can admit the late hospital

Take two histories. In both, hospital A joins a job on a data set, a round closes, and hospital B of the same enrollment then starts on that data set while A still runs.
In the first, B is the second hospital of a rehearsal. In the second, it is a spare bundle whose predecessor the administrator has not stopped. The commands, files, locks and messages are equal, so B decides alike.
If it joins, A and B each spend the job's whole budget on the same patients, and one sum has each patient twice. That breaks the job's epsilon in the second history, so B must stay out in both.
Asking whether A still runs, by a lock or the leader's status, was considered: it does in both. A rehearsal whose hospitals all share the data set is not affected, since ten have joined before its first round.
The test is `test_late_hospital_and_a_running_one_cannot_both_spend_a_job_on_one_data_set`.

## Two admissions at once

A file lock would order them, but a paused daemon would then block all hospitals of a rehearsal. Each daemon instead reads, writes its admission, and reads again, so at least one of two sees the other.
If both write between the other's reads, and the budget covers only one, the site at first refused both until one was stopped. Now a daemon closes its own account, which has no upload yet, if the other job has a lower ID or has been charged.
The two conditions exclude each other. Withdrawing the admission instead would let that job run later, but the other ledger has already stored it, and copies merge only forwards.
A daemon that has restarted since its admission cannot rule out an upload, and does not yield. The test is `test_one_of_two_simultaneous_admissions_holds`.

## Whose job it is

A new field would keep a daemon of 0.5.0 on the same data set from starting. So a job is "open" only in its own federation's ledger, and "uncertain" in the others, where it counts in full and for every patient until its own closes it.
