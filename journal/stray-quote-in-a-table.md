# One stray quote discarded the rest of a label file

**Found** by an independent test of the clients, by a model. A comment `"2 cm` swallowed all later rows, whose findings became
negatives.

**Cause.** Python's CSV reader accepts an unclosed quote by default.

**Fix.** Rows are read in its strict mode. The search for the header stays lenient, because it tries wrong separators.

**Cost.** A space after a closing quote is now an error too.

**Test.** `test_stray_quote_does_not_swallow_the_following_rows` in `tests/datasets/test_misread_input.py`.
