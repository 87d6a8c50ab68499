# Repeating an interrupted `job start` spent a second budget

**Found** by a review of the manual's promises, by a model. Ctrl-C while the coordinators stored a job left it running without a word. The manual says to repeat an interrupted
command, and that started a second job.

**Cause.** Each call drew a new job ID, and recorded none.

**Fix.** Before it sends a job, the command records the ID in the operator's data directory, under a digest of the settings and the initial model, and deletes it once it has printed the job.
A repetition finds that ID in the job list, or else sends it again: a leader of any release accepts an ID once, so a commit that is still in progress cannot be doubled.
A lock on the record keeps concurrent starts of equal jobs apart.

The first fix deleted the record at the reply. An independent test, by a model, sent Ctrl-C during the sync of that deletion on a slow disk, and got a second job.

A second test, by a model, got a second job from `api.start_job` in the same way. In a notebook, any interrupt sufficed: the call's thread went on, started the job and deleted the record.
That thread's task is now cancelled, and the function writes the record again if it raises after the reply. A process that is killed after the deletion is like one that is killed after the return.

**Rejected.** Refusing a job that equals an unfinished one would forbid equal jobs, and miss a short job that has finished meanwhile. My first design sent the same job *number* again.
But a taken number does not say whether its commit is in progress or has failed, and the ID does.

**Cost.** Two syncs of a directory per start. A read-only bundle can record nothing, so its commands say so first.

**Test.** `tests/operations/test_repeated_start.py`.
