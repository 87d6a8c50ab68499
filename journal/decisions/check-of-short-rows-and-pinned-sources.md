# An independent check of short rows, study records, inherited options and pinned sources

A model that had not written [those fixes](check-of-study-calls-and-classes.md) tried to break them with the real commands, and with 12 hospitals on four cores.
Each fixed bug was gone when its run was repeated, and its tests failed without the fix.

| Subject | Run | Verdict |
|---|---|---|
| Short rows, class names | 14 tables, with `padsum data check` of this release and 0.5.0 | [Six false refusals and two missed inversions](../bugs/short-row-check-refused-ordinary-tables.md), fixed |
| Inherited options | A plug-in that runs the file which an option names | [The model chose that file](../bugs/model-option-ran-a-file.md), fixed |
| Repeated counts | After a timeout; after a result; after a prune; with all nodes on 0.5.0; after new imports | The first four pass. [The last gets an old result](../bugs/repeated-study-misses-a-new-import.md), open |
| `predict`, `report --data` | One model on four imports of 600 images | [An AUC of 1.00 in place of 0.64](../bugs/predict-left-out-hard-negatives.md), fixed |
| Pinned sources | A `ClientApp` with a `ServerApp`, `pyproject.toml` and an import in its train function; a module. Each project was moved. Then its link got another target, and other code took its old path. All plug-in processes were killed after both steps | The rounds went on, and only the first code and configuration ran |
| Hospitals with an AUC | The test's simulation, with 32 of 40, after 0 to 10 abandoned attempts | The interval held 32 after 0, 1 and 2. After more, a site refuses a weight under half of the limit |

## The changed tests

These were read, not mutated. The calls of `_load_initial_parameters` only follow its signature, and `abandoned_count=1` equals `is_repeated=True`: they are as strict.
The fixture that got a last separator no longer covers a short row. That row is now refused on purpose, and two new tests cover both outcomes.

## The documented limits

| Limit | Verdict |
|---|---|
| A forgotten inner cell in a table that trims its rows | It holds. The file has the same bytes as a valid table, so only refusing those too would find it |
| A finished study answers for four days | Not shown to be unfixable, and it gives an old result. It is now a known issue |
| Data files, and modules that are not yet imported, must stay | It holds. Which files an opaque plug-in will open follows only from running it, and may depend on its records |
| An interval that spans a factor of 2 | It is no wrong answer, since sites enforce that factor. The estimate inside it can be off: 22 for 32 after one abandoned attempt |

## Not run

A moved plug-in in a private job; TorchScript, which reads a source file itself; a repeated `api.evaluate_model`; a cluster with both releases' nodes.
