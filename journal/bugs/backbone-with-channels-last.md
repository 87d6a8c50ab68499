# An ONNX backbone's channels-last output was averaged over the wrong axes

**Found** by a model that read the code during an independent test of the clients.

**Cause.** Any output of four axes was taken as (batch, channels, height, width), so the features were means of image rows.

**Fix.** The input is square, so an output whose second and third axes are equal, and differ from the last, is refused with its
shape.

**Test.** `test_backbone_with_channels_last_is_refused`.
