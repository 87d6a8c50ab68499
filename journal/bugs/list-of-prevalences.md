# A list of prevalences gave every label the last one

**Found by** an independent test of the researchers' clients, by a model, with `prevalence=[0.1, 0.3]`.

**Cause.** A list holds statements of which later ones win, and a bare number covers all labels.

**Fix.** Several bare numbers are refused. Reading them in the order of the labels would silently change what a repeated `--prevalence` means.

**Test.** `test_list_of_numbers_is_no_prevalence`.
