# `recover` did not warn of the feature statistic of a second backbone

**Found by** an independent check of the fixes to the operator's tools, by a model.

**How it showed.** A backup had a job with the built-in backbone. A later job released the statistic of an ONNX backbone. After a restore, `recover` listed that job as lost,
but omitted its line on the statistic, and so that a job before the commit of cluster version 2 would train unwhitened.

**Cause.** Any remaining model with a statistic suppressed the line.

**Fix.** Only one with the same backbone does. The backbone of a job that the log lacks is unknown, so such a job always gets the line, which is conditional.

**Test.** `tests/operations/test_recovery_loss.py`. Its earlier case expected no line for a lost job beside any statistic, and now expects it.
