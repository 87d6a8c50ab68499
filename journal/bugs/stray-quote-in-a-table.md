# One stray quote discarded the rest of a label file

**Found** by an independent test of the clients, by a model. A comment `"2 cm` swallowed all later rows, whose findings became
negatives.

**Cause.** Python's CSV reader accepts an unclosed quote by default.

**Fix.** Data rows are checked in its strict mode. The search for the header stays lenient, because it tries wrong separators.

**Cost.** Each row with a quote is parsed twice, and a cell with text after its closing quote is an error. The first fix also refused a
space after a closing quote and quotes in title rows, which an independent test of it, by a model, found.

**Test.** `test_stray_quote_does_not_swallow_the_following_rows` in `tests/datasets/test_misread_input.py`.
