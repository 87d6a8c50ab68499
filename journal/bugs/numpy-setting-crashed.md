# A NumPy number among the job keys ended in a traceback

**Found by** an independent test of the researchers' clients, by a model, in a sweep over `np.linspace`.

**Cause.** The conversion of Python values to a table knew only paths, and raised `NotImplementedError` for any other type.

**Fix.** NumPy numbers, arrays and ranges become plain values, and any other type is refused with its value.

**Test.** `test_numpy_values_and_ranges_are_plain_values`.
