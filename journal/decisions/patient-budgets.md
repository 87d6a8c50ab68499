# A lifetime budget per patient

## Problem

Every job counted for all of a site's patients, present and future. A researcher's evaluation of 0.4.0, made by a model, ran nine jobs on 16 hospitals, replaced every
site's pediatric data with NIH data, and was still refused the tenth. A federation could not outlive one parameter search.

[The privacy page](../../docs/privacy.md#the-lifetime-budget-per-patient) has the rules and the argument. This file has the alternatives.

## Options

**The unit.**

1. *A budget per data set or per import.* Nearly free to build, but importing the same patients again renews it.
2. *A budget per patient, and a site refuses if any patient lacks it.* One returning patient would then decide whether the site joins, which coordinators see.
3. *A budget per patient, who is left out silently (chosen).* Joining follows from the jobs that have read the same import. The price is that a site which imports its exhausted patients again joins, and sends only noise.

**The secret.** Beside the hashes it would protect nothing, since medical record numbers can be enumerated. It is in the bundle, so the import names the bundle. The daemon never needs it:
it compares hashes that carry the same secret's ID. A lost secret therefore needs no rule of its own; its jobs are simply not traced for later imports.

**What is stored.** A running total per patient cannot be merged from old copies, since the maximum of two totals may lack a job of each. It would also be rewritten whenever a job closes.
A selection never changes, and copies merge by union. Its file has the whole import and a bitmap, at 8.1 bytes per patient, so that a full disk cannot depend on who is selected.

**An old disk.** The ledger may know a job's first selection and lack a later one.

1. *Charge every patient if the log's cost exceeds the ledger's own.* My first idea. The ledger also charges uploads that no list included, and reserves up to 32 ahead, which can hide the missing ones.
2. *Compare the imports that the log names.* It misses a standby that has selected anew from the same import.
3. *The log names each selection by a random token (chosen).* The token extends the import ID that sites already reported, so no message has a new field for it. The costs keep these IDs after the job's state is dropped, at about 20 to 37 bytes per hospital and job.

**An admitted job.** A site used to repeat its sum over all jobs before each upload. That sum can now exceed the limit with no patient at risk, and would stop a running job on an import without stable IDs.

1. *Repeat only the sum of the jobs that count for everyone.* Built first, and wrong. A standby without the ledger admits a job without knowing a running job's reservation. When the first disk returns, that job, the running one and a traced
   earlier one together exceed a patient's limit. I found this by reading; 100 random histories did not, so it has a test of its own.
2. *Treat an open account as admitted.* A leader can open an account by reporting its job as lost and then as open. So every admission is recorded, also that for every patient.
3. *An admission holds until the ledger learns of a cost from outside (chosen).* Every later admission has counted it.

**Leaving rows out.** A weight of 0 everywhere would need a new proof for each statistic: votes ignore weights, and the moment pairs patients. A smaller data set needs none, and covers future statistics too.
A module is the exception, because a copy of its images can exceed the 1 GiB of a message, and that failure would depend on the selection. Its sums are linear in the weights, and its scores are per row.
An opaque plug-in charges every patient, since a Flower client usually loads its own records.

**Time.** A smaller data set is ready sooner. Scaling the measured time by the share of rows would amplify its constant part, so the left-out rows are computed and discarded.

## Results

`python -m benchmarks.patient_budgets --patients 5000 200000`: process time in ms, one thread of a busy 32-core machine, 384 features, 100 jobs on 13 imports, one run.

| Patients | Admission of job 100 | Status | Training: no selection; none, half, all left out | Feature statistic: the same |
|---|---|---|---|---|
| 5,000 | 19 | 53 | 14; 19, 22, 18 | 24; 27, 24, 24 |
| 200,000 | 382 | 1,530 | 429; 684, 689, 646 | 635; 820, 817, 776 |

The time does not follow the share that is left out. Copying the rows adds 25% to 60%; an earlier run gave 12% to 36% for training. The default head computes its contrasts once per job. Searching each selection anew took 812 and 2,748 ms
for admission and status; jobs on one import now share the search. The metrics are built in a thread, because that time would otherwise stall the event loop.

`tests/learning/privacy/test_patient_histories.py` draws imports, jobs, restarts, lost and swapped disks, damaged selections and recoveries, and adds up each patient's revealed cost by itself. Of 100 histories, none fails.
Eight fail if the ledger ignores the logged selections, and 22 if a cost without a selection is forgotten at the job's next admission. `tests/cluster/test_patient_budgets.py` has 12 real sites use up one import and go on with the next.

With the default limit, 12 real sites of 300 patients ran ten jobs of 14 rounds, which spent epsilon 7.08 each, and the eleventh was refused at a lifetime epsilon of 31.06. The running sites then imported 100 of those patients and 400 new ones.
The next job left out 100 and finished, the lifetime epsilon stayed 31.06, and `padsum verify` found no violation.

## Independent check

A model that had written none of this derived the five steps again, and compared each with the code. **The argument holds, after one fix.**

**A premise was not enforced.** A job costs a patient its most expensive split, which assumes that all revisions read the same patients for a split. Only the signer and the leader checked that.
A hospital accepted a signed revision that turned a training job into a count. That reads the train patients again and charges the test split, so they could bear 1.8 budgets where the ledger showed one.
`include_train`, another cohort or another statistic key did the like. It needed an operator with a modified client, or one who confirms forged settings of a job that the leader calls unsigned; but the lifetime limit is the site's own.
An account now stores a digest of those settings, and the site refuses a revision with another (`tests/learning/privacy/test_revisions.py`). Charging every split that a round reads would have covered the count, but not the statistic's single charge.

| Attempt, by reading | Why it fails |
|---|---|
| Raise epsilon, so that p is left out, and lower it again to use the first selection | The job's spent cost stays, so no upload under that selection gets beyond its budget |
| Hashes under two secrets, or an import without stable IDs beside one with them | Each admission counts all jobs that it cannot trace |
| Two admissions at once; a restoration during one | They share a lock; the count of restorations is read first, and checked again at the upload |
| An update, unsent blocks or cached contrasts from an earlier selection | Each names its selection |
| The log keeps only a job's last 16 selections | A ledger that has made those has had a session since the earlier ones, unless two copies ran at once |
| The leader logs a later selection than the upload's | A ledger that has the later one has the earlier one too |
| A left-out row on which a module fails | Its weight is 0, also in the count of failures |
| The report, the refusal or the audit log depends on a selection | They read only committed costs and import revisions |

Not covered: a left-out row still runs through a module, so one that makes it hang or exit fails that site's whole round, as a selected row would.
