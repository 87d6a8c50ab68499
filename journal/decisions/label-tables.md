# Label tables, patients and the label policy

## Problem

The layouts of three public collections gave plausible wrong results. PadChest's imported `imagedir` and `pediatric` as its
labels, and a `--label` that never occurs made every image negative. In VinDr's, an image's second finding was a contradiction,
so `--skip-invalid` dropped exactly the abnormal images. MIMIC-CXR's was refused.

## Rule

Recognizing these three by their headers would leave each hospital's own export exposed. The rule is instead: where a table has
two readings, stop and name the option that decides. Looking for second readings found more:

| Table | The wrong reading |
|---|---|
| `file,finding,value` with a value of 0 | The listed finding is positive |
| `file,label,effusion` with `--label efusion` | The column `label` takes the misspelled name |
| `Nodule/Mass` or `pnuemonia`, with `--label mass` or `pneumonia` | Those images are negative |
| `edema?`, `edema (-)` | Punctuation is removed, and the finding is positive |
| Study 2 of patient 1, with directories named after patients | Patient 2's images take the labels |

Disagreement among readers is an error that `--skip-invalid` cannot skip, since it would again drop abnormal images. Rows of one
image complement each other only if no cell of the table lists several findings.

Of 266 mechanically altered copies of four tables and a label map, one differed without an error: a label column whose every
cell had a suffix ("1.0 kg") was left out with a note. It is now an error, and so is a table whose only label column is empty.

## A label is negative only where a reading says so

Two checks ran only for names that `--label` had selected or left out. Without it, `Pneumonia/Viral/COVID-19` was negative for `pneumonia`, and
radiologists' own columns lost to mined findings. Both now run on the labels that result, and the first on the values that would be stored: a
subtype that is always listed with its parent needs no map. It also runs upwards, since an unspecified pneumonia does not rule out a viral one.

| Option | Result |
|---|---|
| Make a subtype positive for the name that it contains | Wrong for `pseudonodule` or `subcutaneous emphysema` |
| Refuse every finding that is neither a label nor in the map | Catches every word for "unread", but `--label` on a table of 190 findings would need a map of 190 rows |
| Known English words are missing, a map marks others, and the import lists the rest | Chosen. An unknown word for "unread" is negative until someone reads that list |

`--absent negative` made every image negative in a table of which no cell was read, and the error advised it. It now needs one label with a column, and skips
rows without a reading. A first version of the name check would have taken `label_1` for the parent of `label_10`; names that differ only in numbers are unrelated.

## What sites must share

| Option | Result |
|---|---|
| Compare only the rules that changed a cell | No needless refusal, but the refusal would tell the coordinators, without noise, whether any record is uncertain |
| Compare mapping and filters too | Sites with different tables, or without view information, could never match |
| Compare `--uncertain`, `--blank` and `--vote` as given | Chosen. A site may have to repeat its import, from the cache |

Mapping and filters are recorded but not compared.

## Patients

A hash of a record number can be reversed by enumeration, so the data set stores numbers in order of first occurrence. Only the
deletable cache holds hashes, of DICOM IDs. A patient's rows are adjacent, so that a batch can end at a patient's boundary.

Format 1 stored neither patients nor file names, so no table can be joined to it afterwards. Treating its rows as patients would
silently multiply epsilon. Its patients are therefore unknown until a new import or an explicit declaration.

A row with fewer cells than the header is padded with blanks, because spreadsheets omit trailing empty cells. A file that was cut off
still fails, since its later images have no row.

That padding [shifted the values](../bugs/short-row-shifted-its-values.md) of a row without an inner cell. Refusing every short row would refuse typed tables without their last
`notes`, and exports that trim every row. So a short row is refused if its last value is of a kind (a label's code, or the same text apart from numbers) that occurs in a column to which
it could belong. A table counts as trimmed, and is padded, if it has several short rows and an inner empty cell, and no row ends with an empty one. There, `a.png,1` has the same bytes
whether its last cell is trimmed or an inner one is forgotten, so no reader can tell them apart. The check costs one more pass over a table, and two with short rows.
