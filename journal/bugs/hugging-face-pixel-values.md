# Some Hugging Face backbones got other pixel values than their processor's

**Found by** an independent test of the inputs and connectors, by a model. An EfficientNet's input was too small by the factor `image_std`, without a message.

**Cause.** The loader read `image_mean` and `image_std`. EfficientNet's processor divides twice and can shift its range, and MobileViT's swaps the channels and has other defaults.

**Fix.** The processor's own class [is measured](../decisions/backbones.md#a-processor-is-measured-not-read). That also accepts processors that rescale otherwise, which were refused.

**Cost.** An affected backbone has a new identity, so sites import again for new jobs, and name `+mean-std` for a running one.

**Tests.** `test_model_gets_the_pixel_values_of_its_own_processor`, `test_model_of_0_5_0_keeps_the_pixel_values_that_it_was_trained_on`.
