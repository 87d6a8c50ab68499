# `padsum plan` read the column `KeyRateKbps` as bytes per second

**Found** by an independent test of the monitoring, by a model. 80 kbit/s became 80 B/s.

**Cause.** The pattern for a unit, and the guard against an unknown one, both needed a word boundary.

**Fix.** A unit may follow `rate` directly, and the guard matches inside a word.

**Cost.** None.

**Test.** `test_unit_inside_a_header_word_is_read_or_refused`.
