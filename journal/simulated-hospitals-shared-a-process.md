# Simulated hospitals shared one process

**Found** by an independent test of the fix for [global variables](plugin-global-variables.md), by a model. A plug-in that pickled its own class trained at one
hospital only, and `simulate_job` returned normally. `torch.set_num_interop_threads` at the top of a file raised, and all hospitals shared a module that `train` imported.

**Cause.** That fix imported the plug-in once per hospital in the caller's process, where only the last hospital's modules stayed in `sys.modules`.

**Fix.** Each simulated hospital's plug-in runs in the child process that a real hospital uses, with the caller's `sys.path`. All share one process for a PyTorch module,
which has no state. Arrays above 64 MiB go through temporary files, since a message holds at most 1 GiB.

**Rejected.** Exchanging the entries of `sys.modules` around each call costs nothing, but cannot repeat a call that works once per process, and leaves libraries' state shared.
Forking from a loaded plug-in would save memory, but breaks GPUs and thread pools.

**Cost.** With the example `TorchTrainer`, 40 hospitals and 20 rounds on a busy machine: 68 s and 8.7 GiB, against 7 s and 0.3 GiB. A module took 9 s instead of 7 s.
A trainer that `__main__` defines, as in a notebook, can be imported by no other process, so its hospitals still share its global variables.

**Test.** `test_simulated_plugin_behaves_as_in_a_process_of_its_own`.
