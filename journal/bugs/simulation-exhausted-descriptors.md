# `simulate_job` ran out of file descriptors

**Found by** an independent test of the clients, by a model. With a soft limit of 1,024, the 85th data set failed, with the advice to import it again.

**Cause.** Each mapped array holds a descriptor. Only the daemons raised the soft limit.

**Fix.** `simulate_job` raises it too.

**Cost.** The calling process keeps the higher limit.

**Test.** `test_simulation_maps_more_arrays_than_the_soft_limit_of_open_files`.
