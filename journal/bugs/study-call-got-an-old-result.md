# A study call got another call's result, or a second job after SIGKILL

**Found by** an independent test of [the fix for repeated calls](repeated-study-call-spent-twice.md), by a model, on 12 hospitals.

**How it showed.** An export replaced the model's file while `api.evaluate_model` waited. After an interrupt, the call for the new model returned the old model's result.
A count that had been interrupted also answered a call after a hospital's removal, and from the code one at any later time. After SIGKILL during the wait, the same call started a second job.

**Cause.** The record was deleted after the start, and written again by an exception handler, from the file as it was then. It never expired.

**Fix.** The start's own record stays locked until the call has its result, and the model is read once. A finished study answers a repetition only for four days, and while its cohort has the same members.

**Rejected.** The cohort in the record's name: a removal during the wait would start a second job beside the first. A site's new import [could not be seen then](repeated-study-misses-a-new-import.md), hence the age.

**Tests.** The last two in `tests/operations/test_repeated_start.py`.
