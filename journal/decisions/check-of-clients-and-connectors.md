# An independent check of the clients and connectors

A model that had not written the code used the commands and the Python API as the manual describes them, on 12 to 24 real hospitals on four cores.

## Found and fixed

- [A translated "normal" lost its negatives](../bugs/translated-normal-lost-its-negatives.md), and [`--label` inverted a class](../bugs/label-option-inverted-a-class.md).
- An evaluation [kept a Flower model's `num-partitions`](../bugs/model-kept-its-partition-count.md), and [hid failed sites](../bugs/evaluation-hid-failed-sites.md).
- [A repeated study call spent a second budget](../bugs/repeated-study-call-spent-twice.md), and [the 33rd count took the default labels](../bugs/count-forgot-the-latest-labels.md).
- [An edit reached a running Flower job](../bugs/edit-reached-a-forked-call.md), and [a long name had no TensorBoard run](../bugs/long-name-broke-tensorboard.md).
- A copy of a seeded `random.Random` was [reseeded in each fork](../bugs/fork-repeated-an-unseeded-generator.md).
- The commands of the example study failed if pasted together, since `padsum up` had not started yet.

## What held

| Subject | Run | Result |
|---|---|---|
| Disjoint cohorts | The example study, twice; two jobs at 11 hospitals and four evaluations at 12 others, with three labels, missing labels and several images per patient, while a coordinator or hospital was killed every 9 s | Without privacy, AUCs and rates were within 0.025 of an independent computation from the exports. With it, a few of about 100 intervals missed |
| Count | 12 hospitals without privacy | 5.0 hospitals and 225.1 cases, for 5 and 225 |
| Backbones | Two timm and four Hugging Face models at sizes from 33 to 224, against their own library | Features within 2e-4, and ONNX exports within 2e-6 of `predict`. TrOCR is refused |
| DICOM | 1,396 random files: six transfer syntaxes, signs, rescales, windows, tables and polarities | All within 1e-3 of the standard's formulas. RLE files with 8 of 16 bits, which pydicom itself cannot read back, were refused |
| Tables | About 50 forms from spreadsheets, pandas and R; 17 archives | The finds above; a short row is padded, so an omitted cell shifts the later ones |
| Tables, after the fixes | 2,500 random ones with layouts, maps, readers and a known truth | No wrong value |
| Flower | 12 rounds without privacy, with `optimizer = "fedavg"` | Within 0.002 of exact averaging |
| A module on pixels | Training, evaluation, ONNX and `predict` on real X-rays | Test AUCs of 0.875 and 0.872, for a pooled 0.878. ONNX with the manual's preprocessing agreed within 1e-6 |
| Trackers | One job, read back by TensorBoard and from MLflow's database | The same 78 values; the six AUCs that were compared equal the report's and the history's |
| Job names | Empty, control characters, markup, paths, and 11 of 1 MB | Only the TensorBoard find. One of 3 MB is refused |
| Exports | A full disk under 13 commands; SIGINT, SIGTERM and SIGKILL during a write | Each failed, and the earlier file stayed intact. The last two signals leave a hidden temporary file |
| Simulation | 600 data sets under a soft limit of 1,024 descriptors | It ran |

## Seen, and left

[The next check](check-of-study-calls-and-classes.md) fixed the first three, and the short rows.

- A plug-in whose directory is moved during a job fails at its next process, and the status names that. The job went on once the directory was back. Pinning cannot cover its data files or `pyproject.toml`.
- `--initial-model` without `--same-settings` takes neither the model's `trainer_options` nor says so. The job measures what it runs.
- From the code: `predict` and `report --data` refuse a data set whose labels are the findings that occur, although the site trains on it.
- `history --mlflow` on a full disk fails only after MLflow's own retries.

## Not run

Damaged JPEG and JPEG 2000 streams, the rates of the rule for the best version, a Flower `ClientApp` against Flower's own runtime, and an MLflow server.
