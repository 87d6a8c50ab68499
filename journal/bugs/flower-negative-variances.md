# Flower exports held negative variances

**Found** by an independent test of the researcher's tools, by a model. With two adjacent Keras batch normalizations, a third of
the first one's variances were negative. Another independent test, by a model, showed the same for a pretrained layer with one
variance of 0.

**Cause.** Flower passes arrays without names. A variance had to be positive and end a run of equal shapes.

**Fix.** Within such a run every fourth vector from the end counts, and zeros are allowed unless all values are 0. Taking every
non-negative vector was rejected, since it would include scale vectors.

**Cost.** It remained a rule on shapes, which also took ordinary parameters, and [was replaced](flower-variances-guessed.md).

**Test.** `test_adjacent_keras_normalizations_get_no_negative_variance`.
