# An independent check of repeated study calls, class names and the hospitals behind an AUC

A model that had not written [those fixes](check-of-clients-and-connectors.md) tried to break them, on 12 and 16 real hospitals on four cores. It also fixed what that check had left.
Each bug below was shown with the real commands before its fix, and was gone in the same run after it. Its tests failed without the fix.

| Subject | Run | Verdict |
|---|---|---|
| Hospitals with an AUC | An opaque plug-in at 16 sites, with `hospital_level` `"label"` and `"off"`: plainly, with all coordinators or all hospitals killed after the uploads, and around three removals | The intervals held 16, or 13 after the removals, and an earlier job's figure did not change. [A repeat without a hospital level missed](../bugs/repeat-lowered-the-measured-hospitals.md) |
| Its privacy | Read, not run | It is computed from the published sum, the plan and the roster. No site sends anything new |
| Its tests | The list weight removed; the weight of a repeat doubled | Four and one of nine tests failed |
| Inverted classes | 20 tables and 8 archives, under this release and 0.5.0 | [14 false refusals and two missed inversions](../bugs/class-check-refused-synonyms.md). One refusal remains: an archive's `normal` renamed to `gesund` |
| Repeated study calls | SIGKILL; SIGINT with a replaced model file; SIGINT and a removal; a call after a result | [The first three failed](../bugs/study-call-got-an-old-result.md). The limit of four days has only a unit test |
| Short rows | A table of 60 images; 147 variants of three tables, through the table reader | [Fixed](../bugs/short-row-shifted-its-values.md). No variant shifted a value. A row of totals or a code fence is read as a row, and the import names it as one without an image |
| `--initial-model` | A plug-in whose option inverts its scores | [Fixed](../bugs/initial-model-lost-its-options.md) |
| `predict`, `report --data` | A data set with a further finding | [Fixed](../bugs/predict-refused-further-findings.md) |
| A moved plug-in | A package moved in round 3, and its processes killed | [Fixed](../bugs/moved-plugin-stopped-its-job.md) |
| The other fixes | The earlier check's scripts for them, after these changes | They pass. The TensorBoard fix was only read, and its test run |

## Not run

The estimate in a roster of 40, or with a change of the roster during the test round; a moved `ClientApp` or module on real hospitals; a cluster with nodes of 0.5.0.
