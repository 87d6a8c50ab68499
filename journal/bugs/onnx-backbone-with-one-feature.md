# An ONNX backbone gave one feature, which was always 0

**Found by** an independent test of the clients, by a model. A graph with the output (batch, 1, 1, 64) was imported without a message.

**Cause.** The check for [channels last](backbone-with-channels-last.md) needed a map above 1 x 1. The 64 channels were averaged, and a single feature is 0 after its standardization.

**Fix.** An output with one feature or channel is refused by its shape. Reading it as 64 features would give an existing identity other features than caches hold.

**Cost.** Such a graph needs a `Flatten` at its end.

**Test.** `test_pooled_output_with_channels_last_is_refused`.
