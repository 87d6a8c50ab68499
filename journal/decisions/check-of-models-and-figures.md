# Check of the fixes to thresholds, backbones, Flower apps and given models

By a model that did not write the changes. It found [thresholds that flag everything](../bugs/sensitive-threshold-flagged-everything.md), [a job that lost its privacy](../bugs/exported-job-lost-its-privacy.md)
and [wrong Flower configurations](../bugs/flower-schedules-differed.md). Their fixes have had no independent check.

## What held

- A job of 0.5.0 ended under new coordinators and six hospitals of each release. Both releases gave the same thresholds and figures, whose intervals had the exact values. So did its evaluation, and a new job.
- Two continuations with `--same-settings` from a personalized model kept their privacy, and the first needed the key.
- Three published Hugging Face models and 23 randomly initialized families got their processor's pixel values. One more needs torchvision for a comparison, and ViTMAE is refused as random.
- The output fingerprints of DINOv2 and ResNet-50, trained whole or in part, differed by under 2e-6 with two threads and older vector instructions. The tolerance is 1e-3. No other machine or version of PyTorch was tried.
- The three authority commands were only read.

## Verdicts

| Change | Verdict |
|---|---|
| The two reproductions of a given model's privacy follow the refusal's advice | Stricter: a refusal no longer passes by itself. Both fail on 0.5.0, and reach the report and the export now |
| `test_federated.py` uses logits and format 7 | The same assertions. They also pass with format 6, which no test pinned any more; one now does |
| `test_selected_rows.py` calls `compute_logits` | As strict |
| The mocked rosters of `test_jobs.py` | As strict: no assertion changed |
| `test_rolling_upgrade.py` derives the next version | As strict |
| `tests/released` | As strict. The two `[:4]` omit only 0.5.0, which `test_mixed_releases.py` upgrades. The 55 earlier replays are unchanged |

Every new test of the threshold, the backbones, the Flower configuration and the settings fails on 0.5.0, in at least one of its cases, except `test_other_texts_need_no_quotes`, which guards against a false refusal.
Two files needed their imports adapted for that.
