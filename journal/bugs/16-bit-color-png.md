# A 16-bit color PNG lost its low byte

**Found** by an independent test of the researcher's tools, by a model. A 10-bit radiograph in such a file had four gray levels.

**Cause.** Pillow keeps only the high bytes of 16-bit files with color or alpha.

**Fix.** Such a file is refused if its high bytes span under half of their range. Refusing all of them would have stopped
full-range files, which import like 8-bit ones. Decoding them exactly needs another PNG library.

**Cost.** The file must be saved as gray.

**Test.** `test_16_bit_color_png_is_refused_if_its_low_bytes_matter` in `tests/datasets/test_misread_input.py`.
