# Four commands misdescribed a job or a value

**Found by** independent tests of the commands, by models.

| What | Cause | Now |
|---|---|---|
| `job resume` called a finished job running | It printed the status that it had set | It and `job pause` say that the job has finished |
| `job wait` said that an operator had stopped a job that a recovery had ended | The job's status has no cause | It names the three possible ones |
| `format_report` of an exported model said "0 hospitals" | It knew only the federation's test round | It has the site's figures, and says so if a job has had no test |
| `--set trainer_options.x=None` gave the text "None" | TOML has no such value | It is refused; `none` stays a text |

**Tests.** `tests/cluster/test_continuation.py`, `tests/api/test_job_wait.py`, `tests/api/test_text_report.py` and `tests/config/test_overrides.py`.
