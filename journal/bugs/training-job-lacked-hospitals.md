# A job whose hospitals were all training "lacked hospitals"

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The status and the dashboard marked a paced Flower job with "lacks hospitals" for most of each interval, beside "11 training".

**Cause.** The scheduler has one cause for too few connected hospitals and too few ready ones, and the label followed that cause.

**Fix.** The wait and the job's report say whether enough hospitals are computing. Such a job is on time until it is late.
Another cause was the alternative, but the allocation of key, the verdict and the metrics depend on this one. Under a leader of 0.5.0 the label stays.

**Test.** `tests/simulation/test_training_standing.py`. With real Flower jobs, none of six status lines during training had the label.
