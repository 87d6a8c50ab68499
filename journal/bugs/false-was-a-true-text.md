# `--set trainer_options.augment=False` was true

**Found by** an independent test of the inputs and connectors, by a model. The app got the text "False", and `lr=.01` the text ".01".

**Cause.** A value that is no TOML is a text, so that names need no quotes. padsum's own keys have types, which catch this; a plug-in's options have none.

**Fix.** Under `trainer_options`, for any plug-in, an unquoted Boolean in another case and a number without a digit on one side of its point are refused. Converting them would silently change a plug-in that expects the text.
`job start` also refuses any text where a Flower project's default is none. Hospitals do not, so running jobs go on.

**Tests.** `tests/config/test_overrides.py`, `test_text_is_refused_for_a_boolean_or_a_number_of_the_project`.
