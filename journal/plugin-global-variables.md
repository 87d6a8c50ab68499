# A plug-in's global variables outlived its object

**Found** by an independent test of the clients, by a model.

- With a network at the top level of its file, a second `simulate_job` started from the first one's trained parameters. One job had an AUC of 0.54, and then of 0.92.
- With privacy, a plug-in that cached its examples in a global variable trained on the random timing records for the whole job.

Simulated hospitals also shared such a cache, so all trained on the first one's records.

**Cause.** Loading a plug-in again called its factory, but kept its Python module unless a file had been [edited](simulation-of-an-edited-module.md).

**Fix.** Each load, and each simulated hospital, imports the plug-in's top-level package anew, with the packages beside it unless it is installed. A simulation then restores the caller's own imports.

**Rejected.** A new process after the timing would import its libraries during the first real call, which would then be late.

**Cost.** Top-level code runs once more per private job, and once per simulated hospital. State in other installed libraries, in `__main__`, or in a package with an extension module still survives.

**Tests.** `test_no_simulated_hospital_shares_the_global_variables_of_a_plugin` and `test_random_records_stay_in_no_global_variable`.

**Still open,** from an independent test of this fix, by a model. Only the last hospital's modules stay in `sys.modules`, so the others cannot pickle their own classes, and all share a module
that `train` imports. A call such as `torch.set_num_interop_threads` fails at the second import. An edit of the same size within a second is missed, probably because of cached bytecode.
`test_simulated_plugin_behaves_as_in_a_process_of_its_own` is the expected failure for the pickle and the repeated call.
