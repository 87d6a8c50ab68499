# A `get_parameters` that takes only keywords failed `job start`

**Found** by an independent test of the clients, by a model, as a TypeError.

**Cause.** Flower passes `config` by keyword, and padsum passed it by position.

**Fix.** It goes by keyword if the signature accepts no positional argument. Always using the keyword would break clients that 0.3.0 ran.

**Cost.** None.

**Test.** `test_get_parameters_may_take_only_keywords`.
