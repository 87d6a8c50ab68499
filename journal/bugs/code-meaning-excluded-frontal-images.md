# A table's code meaning excluded frontal images

**Found by** a comparison of imports with 0.5.0, by a model that did not write [the reading of that column](further-spellings-of-views-and-ages.md), before the release.

**How it showed.** With `Recumbent`, `posterior-anterior` or `Posteroanterior projection` in `ViewCodeSequence_CodeMeaning`, `--assume-view frontal` or `--view frontal` left the image out, with a note. 0.5.0 imported it.

**Cause.** The column is free text, and any unknown text is another view.

**Fix.** Those spellings are known. The message for a view that a 0 only narrows names `--assume-view` again.

**Open.** Any other wording still excludes the image. Ignoring unknown text would declare oblique images, and lateral ones in another language, frontal.

**Tests.** The last two of `tests/datasets/test_attributes.py`.
