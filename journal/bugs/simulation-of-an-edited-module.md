# A second simulation trained a module's old code

**Found** by an independent test of the clients, by a model. After an edit of `model.py`, `simulate_job` trained the old network,
and `predict` ran its parameters in the new one.

**Cause.** A simulation imports the trainer into the caller's process, where Python caches it. Every other use starts a new
process.

**Fix.** A simulation starts [new processes](simulated-hospitals-shared-a-process.md) too. The first fix imported the trainer's directory anew, which missed
an edit in any other directory.

**Test.** `test_edited_file_is_imported_anew`.
