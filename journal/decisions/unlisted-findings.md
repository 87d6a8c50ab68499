# Comparing the meaning of labels without reading records

## Problem

A site must refuse a job whose map makes a finding positive that the site [has counted as negative](../bugs/unconfirmed-negatives.md). The coordinators see each refusal.

## Options

| The site compares the job's map with | Why not |
|---|---|
| The findings that its table names | A job that maps a rare finding would learn from the refusal whether one patient has it, whatever the text says |
| Nothing, and requires equal maps | Sites with other languages or layouts could never share a job |
| **The sources that its options and header allow** | Chosen. Without `--other-findings negative`, an import that has succeeded proves that no unlisted finding is a negative, so most sites refuse nothing new |

A source that only the site's map lists is taken for a translation: nothing tells `Lungenentzündung` from a subtype. An operator excludes one with an empty row in the job's map.
The findings of the operator's own table are not copied into the job, since they come from records too.
Its unselected columns and its `--other-findings negative` [become empty rows](../bugs/site-map-made-a-negative-finding-positive.md). A source that is itself a label of the job is no translation, and a site refuses it in jobs of model format 7.

## Earlier imports

They do not record their layout, so a table of columns cannot be told from one of findings.

| Option | Why not |
|---|---|
| Refuse all at once | An upgrade would stop running jobs |
| Only warn | Known wrong negatives would enter new models |
| **Refuse in jobs of model format 7** | Chosen. Those start after the commit of cluster version 2, which the operator times |

0.5.0 stored unread images as missing and listed its negative findings, so its data sets are refused only where a job's map has a source that theirs lacks. `doctor` warns of all.
`data upgrade --confirm-negatives` serves a site that no longer has its source. It keeps the revision, so no budget sees a new import.
