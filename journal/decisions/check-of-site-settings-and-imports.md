# A check of the fixes to a site's settings, imports and admissions

By a model that did not write the change. The first three faults and the wider label showed on real processes, and the others in unit tests.

## Found and fixed

- Budgets and decisions: [a new bundle read moved patients](../bugs/new-bundle-read-moved-patients.md), [a spare bundle joined a running job](../bugs/new-enrollment-looked-like-a-rehearsal.md), and [a lost `site.toml` permitted a trainer](../bugs/lost-settings-file-permitted-a-trainer.md).
- Ordinary use: [a wider label](../bugs/wider-label-looked-like-shuffled-ids.md), [a negated finding](../bugs/negated-finding-lost-its-negatives.md), and [two admissions beside older jobs](../bugs/older-job-closed-both-admissions.md).

## What held

- Beside sites of 0.5.0, edits and commands tightened and loosened a site's settings, an edit kept its comments, and a restored bundle kept `require_approval`.
- After an upgrade, the leader refused a job without privacy whose cohort had one more member than a job of 0.5.0.
- An opaque plug-in's process got no moved patient, also after a restart. In 2,500 random sequences of five imports, no image was read in two splits, and a restart changed no mask.
- The manual's rehearsal and the demo ran.

## Claims

| Claim | Verdict |
|---|---|
| The labels of an import by 0.5.0 cannot be fixed | Right for a label that the site lacks: 0.5.0 gave a column of 1 and 0 and a column of findings the same manifest. The argument omits a further label, which could be dropped row by row, but a table of many columns would then lose most negatives |
| A second statistic without a listed site is unsafe below 20 honest sites | Right, by the rule that each derivable sum covers 10 honest sites, once a holder may have responded. It shows nothing for the default roster of 40, so the issue stays open |

## Changed tests

Each of 18 changes that undid a part of the fixes failed its unit or simulation test. Two more failed none, and now do:

| Test | Verdict |
|---|---|
| The checker in `site_records.py` | Weaker: it trusted the row masks, and passed when the computation ignored them. It now also needs exact values of zero, and finds that planted bug |
| `test_patients.py` | As strict: each refusal became the exact rows that are left out. The removed test compared two texts that no longer exist. It lacked a former ID's imports and an opaque trainer, which were added |
| `test_counts.py` | As strict for an import of 0.5.0. A later one has no refusal for its labels, so no text can name them |
| `test_admission.py`, `test_subgroups.py`, `test_patient_hashes.py`, `test_log_jobs.py`, `test_lost_starts.py` | Stricter: expected failures became assertions, with further cases |
| `test_epsilon_bound.py` | As strict, but only from cluster version 2 on, as the manual says |
| `test_lost_statistic.py` | As strict: the expected failure remains for a site that skips its own check |
| `test_ledger_copies.py` | As strict: nine early hospitals now admit a tenth, and the tenth copy still releases a job that only one has joined |

## Not tried

- A rehearsal's first copies may close a real job that has been admitted and has no upload yet.
- One image without an ID decides whether other split fractions are refused.
- A spare bundle that 0.5.0 has run with `former_hospital_ids` has no marker until its copy changes.
