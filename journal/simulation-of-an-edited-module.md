# A second simulation trained a module's old code

**Found** by an independent test of the clients, by a model. After an edit of `model.py`, `simulate_job` trained the old network,
and `predict` ran its parameters in the new one.

**Cause.** A simulation imports the trainer into the caller's process, where Python caches it. Every other use starts a new
process.

**Fix.** Each simulation [imports the modules of the trainer's directory anew](plugin-global-variables.md). An edit
in another directory still needs a new process.

**Test.** `test_edited_file_is_imported_anew`.
