# Check of four caveats of the manual

An independent check by a model. Each caveat was new since 0.5.0 and had no expected failure. A limit needs two inputs or histories that the program cannot tell apart, and that need different results.
The check added tests, and tried no fix. None of the cases ran on a real cluster.

| Caveat | Earlier proof | Verdict |
|---|---|---|
| A forgotten inner cell | [Yes](label-tables.md), and [checked](check-of-short-rows-and-pinned-sources.md) | **A limit** |
| Other generators of a Flower import | None | **A known issue** |
| Shuffled IDs at a site with one class and no sex | None | A limit without any other trait, and **a known issue** with ages |
| A lost change to a queued job | [Only for a change that no answering hospital has](queued-jobs-after-recovery.md#limits) | A limit until the job's start, and **a known issue** after it |

## A forgotten inner cell

Take `file,effusion,mass` with the rows `a.png,,0`, `b.png,1`, `c.png,0` and `d.png,0,1`. An export that trims its rows writes these bytes for an effusion in `b.png`, and must be read.
So does an author who means a mass there, and forgets a comma. The reader returns the first meaning. To refuse both would refuse a valid export that 0.5.0 has read.

## Other generators

A new import for each call would be right for every generator, and padsum does that where a fork is unsafe. So the cause is a choice for speed: the fork, with a search for unseeded generators.

- `default_rng(list(os.urandom(16)))` in the module gave equal numbers in two rounds: `test_generator_that_the_import_seeds_with_entropy_does_not_repeat_its_numbers`.
- The same paragraph of the manual has [the opposite error](../bugs/large-seed-counted-as-none.md). Beside a `.seed()` in the source, a fixed PyTorch seed of 64 bits gave other numbers in each round: `test_large_fixed_torch_seed_repeats_its_numbers_beside_a_call_of_seed`.

## Shuffled IDs

Let both imports be embeddings of different backbones, with one row per patient, one class and no attribute. Take any second file. With one backbone it has the right IDs, and must be accepted.
With another, which permutes the first one's outputs among these patients, the same bytes have shuffled IDs. The program sees only the backbone's name, so that case is a limit.

The caveat is wider. The data set also stores ages, which `collect_traits` omits. With 400 patients of one class and ages from 18 to 89, shuffled IDs were imported:
`test_shuffled_pseudonyms_at_a_site_with_one_class_are_refused_by_their_ages`. The number of images per patient is unused too. [Ages are now compared](../bugs/shuffled-ids-passed-despite-ages.md).

A second independent reading found the proof valid for detection only. To require a confirmation would be safe in both cases, and the import already refuses the equally ambiguous case without common IDs. That was not built.

## A lost change to a queued job

In one history the operator stops the job after the backup, and only a set S of fewer than `min_participants` hospitals receives that. In the other, nobody stops it. S is absent, and another bundle recovers.
Every present node has the same files in both. The first must not start the job. The second must, since a recovery keeps the queue, and so few absent hospitals may not block it.
A wait for all hospitals would still miss an empty S. So the start is a limit, as long as a stop succeeds without hospitals.

The histories differ once S returns, but the job goes on at the other hospitals. `has_lost_change` looks only at queued jobs, and a hospital reports `offered_revisions` only for a job without logged costs, so a fix must change both.
`test_started_job_ends_if_returning_hospitals_report_its_lost_change` shows the leader's part, with reports from 10 of 30 hospitals.
From reading, the bundle that has made a lost update knows it too, but `recover` uses that record only for the commands that it prints.

A second independent reading found the proof valid only if another bundle recovers. If the bundle that has made the update recovers, the histories differ before the start, so that start is [a known issue](../bugs/started-job-ignores-its-lost-change.md) too.

## The handover

`docs/operations.md` said that no restart or handover loses a round. It now links [the exception](../bugs/leader-change-loses-a-round-without-witnesses.md).
