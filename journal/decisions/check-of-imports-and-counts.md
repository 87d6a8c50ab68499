# Check of the fixes to imports, counts and data integrity

By a model that did not write the change. It found [views and ages](../bugs/further-spellings-of-views-and-ages.md), [negatives](../bugs/negatives-despite-a-row-in-the-map.md) and [unnamed damage](../bugs/damage-behind-an-exception.md).

## Verdicts

| Change | Verdict |
|---|---|
| The reproduction for differing maps passes `--other-findings negative` | As strict. On 0.5.0 the site sends 7 updates; now none, and its log names the job's map as the cause |
| Three files of import tests pass that option | As strict. It gives their former values, and shows that no other refusal yields to it. `test_negatives.py` covers the default |
| A count's ratio of 0.7 in format 7 | Stricter. Format 6 keeps 1.32 |
| A count's widths of 13 for 10, and a radius of 7 for a width of 5 | Looser, and justified. They follow the noise: 1.32 times with three labels, and 3 times under `"off"`. Coverage is unchanged, and a new test bounds the documented widths on both sides |

**The wider count.** One patient can flip all L answers of 0 or 1, so Gaussian noise at the same cost must grow with sqrt(L). The former ±6.4 with 14 labels did not cover the partial answers; the journal's example that does is 25 wide, like the new ±12.4.
With 1, 3, 14 and 40 labels and epsilon 1 to 50, both formats cost the same. Under a hospital level, a patient moved the values by at most 1, and a hospital's shift over the noise did not exceed format 6's beyond rounding. Under `"off"`, ±18 of 24 hospitals with 14 labels says little.

## Left open, with expected failures

- A source that only the site's map lists counts as a translation. A job's map omits the findings that its operator has counted as negative, and copying them would publish records. An empty row in the job's map excludes one.
- Damage during a private opaque plug-in's call enters that one clipped update. A later check would end at a time that the plug-in can move, through a late result or the page cache, and so could reveal a record. No such check was built.

## What held

- The real NIH sample, and small made-up tables in the layouts of CheXpert, MIMIC-CXR, PadChest and VinDr, gave 0.5.0's labels and attributes. MIMIC-CXR's coded views have been added since.
- Lowered `Rows` or `Columns` are refused in uncompressed and RLE files of 8 and 16 bits. Damaged features and patient indices are named on real processes, and kept images in a test.
- Imports of 0.1.0, 0.3.0, 0.4.0 and 0.5.0 can be confirmed, and 0.5.0 still opens them. Of 45 variants of a label map, none was misread; those that change or remove content were refused.
- On 0.5.0, 48 of 53 new test cases for counts and negatives fail, many already for the unknown option. The five others check unchanged behavior.
