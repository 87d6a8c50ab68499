# A follower that lagged during a job update could never load that job

An independent test of the replicated log, by a model, paused a follower during `job update --set rounds=N` and the next checkpoint.
Once that follower led, the job saved no round, and `export`, `job pause` and `job stop` failed, although all files were intact.

`ModelStore` continues from the model in memory, and skips all but the 128 entries before the checkpoint, which usually belong to
other jobs. Here the update was among the skipped ones, so a later sum did not fit the old model. That raised `ModelUpdateError`,
and the fallback to the checkpoint covered only two other types. The outdated model stayed in memory, so each retry failed alike.

The replay from memory is only a shortcut, so now any `PadsumError` in it leads to the checkpoint. `job pause` and `job stop` also
work without the model after any error of its load, not only after a lost blob. There is no cost in the usual case.

Test: `tests/coordinator/test_models.py`. Its first version passed on the old code: the job's first round is the feature statistic,
so the old model refused the sum by its length, with one of the two handled types.
