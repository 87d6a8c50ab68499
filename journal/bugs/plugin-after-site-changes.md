# A running hospital's plug-in after its files changed

**Found by** an independent test of the clients, by a model.

| Shown as | Cause | Fix |
|---|---|---|
| After a repeated import, a site sent only noise | The plug-in's process opened the deleted arrays by path | The hospital keeps them open, and the process inherits the descriptors |
| A new job trained with the previous job's code | The process was kept while the settings were equal | Each job starts its own |
| A hospital died of SIGBUS | Random records were mapped from a full temporary directory | The plug-in's process draws them in memory |

**Cost.** Loading the plug-in once per job, and the size of the train features in memory while it is timed.

**Tests.** `tests/learning/plugins/test_site_changes.py`.
