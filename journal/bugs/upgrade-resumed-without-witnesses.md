# An upgraded job resumed without the sites that knew its lost rounds

**Found** by an independent test of upgrades, by a model. Half of 22 sites trained under 0.4.0. After the way back, 0.3.0 saved rounds, and the other half upgraded first.
The status then showed an epsilon of 5.97, and a site had spent 7.26. That site kept its budget.

**Cause.** Reports of lost costs count until this release saves a round. But `job resume` waited for them only until any release had saved one.

**Fix.** Both follow one rule, `_is_job_unsettled`.

**Cost.** In a federation that an earlier release has ever recovered, an upgraded job resumes only once 28 of 40 sites have followed, instead of 14. The upgrade steps say so.

**Test.** `test_converted_job_also_awaits_the_witnesses_of_an_earlier_releases_recovery`.
