# A second check of the fixes to sites, enrolments and plug-ins

By a model that did not write the change. The two new fixes are by that model, and have had no independent check.

## Found

- Fixed: [a decision before the first job had no copy](../bugs/decision-before-the-first-job-had-no-copy.md), and [an unseeded `random.Random` repeated](../bugs/fork-repeated-an-unseeded-generator.md).
- Fixed later: [a table of one finding gave false negatives](../bugs/single-finding-table-gives-false-negatives.md).

## What held

- With 2 of 13 hospitals offline, a job saved 27 rounds in 13 s both before and after `member add`. Rounds went on with two jobs, a new leader, and three paused sites beside two new ones.
- Beside two running jobs, 9 enrolments and 34 pauses and resumptions all succeeded, while the highest hospital ID was offline.
- A lost `site.toml` permitted no removed trainer, also after `site pause` and `site resume`.
- In 1,500 trials with 100 to 5,000 patients, a wider or narrower label never looked like shuffled IDs. With 1% of the labels also changed, 10 did.
- Default linear heads are scaled after a copy, a lazy initialization or a reset.
- Hospitals of 0.5.0 under new coordinators saved rounds through an enrolment.
- With new seeds, 8 distributions of scores and 3 noise levels, all 327 intervals of the reliability diagram held.

## Limits seen

- If the prevalence changes tenfold, one label shows shuffled IDs in only 39% to 50% of imports with 100 patients, 77% to 94% with 400, and all with 5,000.
- A default linear head that the import creates, or one in a `Sequential`, is not scaled.
- If a command runs while `site.toml` is lost, it records the added data sets and trainers as removed.

## Only read

The count of discarded blobs, the choice between simultaneous admissions, and the simulation's checker. No fault was seen.
