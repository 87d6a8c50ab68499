# A fine-tuned CLIP or SigLIP classifier was refused

**Found by** an independent test of the inputs and connectors, by a model: "lacks 40 weights of its model, such as logit_bias".

**Cause.** Such a checkpoint has the whole configuration, but no text encoder. Every missing weight counted, except those named `pooler.`.

**Fix.** A missing weight matters if the features depend on it. The loader fills each with NaN, and refuses the model if a probe's features have one. No list of names remains.

**Test.** `test_classifier_needs_no_text_encoder`.
