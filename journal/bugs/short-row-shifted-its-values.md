# A row without one of its cells shifted the later values

**Found by** an independent test of the clients and connectors, by a model, and repeated with `padsum data check`.

**How it showed.** Under `file,effusion,mass`, the row `59.png,1` for a mass became an effusion, and the check said that all examples can be used.

**Cause.** Every short row was padded at its end.

**Fix.** A table is refused if a short row's last value also fits a later column: that column has the same kind of value elsewhere. See [the decision](../decisions/label-tables.md) for the tables that are still padded.

**Tests.** The two `test_short_row_*` in `tests/datasets/test_labels.py`. One older fixture had such an ambiguous row, and got its last separator.
