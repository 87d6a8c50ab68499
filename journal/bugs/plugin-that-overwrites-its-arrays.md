# A plug-in that wrote to its examples sent only noise

**Found** by an independent test of the clients, by a model. The plug-in reached an AUC of 0.90 in `simulate_job`. On a cluster,
all 12 sites sent noise, and the job finished with 0.43 to 0.56.

**Cause.** A simulation and the timing on random records passed writable arrays, but a site passed read-only maps of its files.
Under privacy, the resulting exception is hidden from the coordinators.

**Fix.** `train` and `predict` get a new copy-on-write map in each call, and a copy of the random records.
A later independent test, by a model, found that `simulate_job` still kept the writes, or raised with a list of data sets. It now passes copies.

**Cost.** Page faults in each call, and memory for the pages that the plug-in writes.

**Tests.** `test_plugin_may_overwrite_its_arrays_for_one_call` and `test_simulated_plugin_may_overwrite_its_arrays_for_one_call`.
