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

**Faults of that fix,** from an independent test of it, by a model:

- The caller's paths were put before the process's own, so a directory that the caller had appended came first, and another module of the same name was trained. A simulation's
  process now has exactly the caller's `sys.path` (`test_simulated_plugin_is_searched_in_the_order_of_the_callers_paths`).
- A script that named itself as the trainer, without a `__main__` guard, started processes without end. It now gets an error (`test_plugin_that_starts_a_simulation_at_its_import_is_refused`).
- One score of NaN ended the simulation (`test_failed_score_of_a_simulated_plugin_ends_no_private_job`).

Two more costs remain, both as at a real hospital: the plug-in does not see what the caller assigns to its module, and each failure of `train` restarts its process.
