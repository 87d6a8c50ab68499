# One flipped bit in `Columns` gave a sheared image

**Found** by an independent test of the admitted limits, by a model. `Columns` fell from 322 to 320 in an image with a black lower border. 0.4.0 had refused that file.

**Cause.** 0.5.0 [removed the guess](../decisions/image-integrity.md) of the width from the pixels, and took any excess of zeros for padding: here 1,648 bytes, where the standard allows one.

**Fix.** Uncompressed data with room for a further row or column is refused, unless `--trust-dicom-size` declares it padding. The check uses the element's length when the header is read,
so it also covers `predict` and files whose features are cached.

Refusing only an excess that another `Columns` explains exactly was rejected: a damaged file that also has padding would pass.

**Cost.** An intact file with that much padding needs the option. With it, such damage passes again; no size can tell the two apart.

**Tests:** `tests/datasets/test_dicom_size.py`.
