# A table's code meaning excluded frontal images

**Found by** a comparison of imports with 0.5.0, by a model that did not write [the reading of that column](further-spellings-of-views-and-ages.md), before the release.

**How it showed.** With `Recumbent`, `posterior-anterior` or `Posteroanterior projection` in `ViewCodeSequence_CodeMeaning`, `--assume-view frontal` or `--view frontal` left the image out, with a note. 0.5.0 imported it.

**Cause.** The column is free text, and any unknown text is another view.

**Fix.** Those spellings are known. The message for a view that a 0 only narrows names `--assume-view` again.

**Second fix.** A further check, by a model, found that any other wording still excluded the image, also against DICOM's `ViewPosition`. A wording that has the name of one view among its words now states that view.
Any other yields to every other source. Ignoring it altogether would declare lateral images in another language frontal, so without another source the import names the image as a problem, also under `--assume-view`.
The same holds for the text of an unknown code in a DICOM file.

**Tests.** The last four of `tests/datasets/test_attributes.py`.
