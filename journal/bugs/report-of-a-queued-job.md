# The report of a queued job ended in a traceback

**Found by** an independent check of recorded histories, by a model.

**Cause and fix.** The report's texts lacked the status `queued`.

**Test.** `test_report_describes_every_status` takes the statuses from their type, so a further one cannot be missed.
