# A pretrained linear head was scaled down

**Found by** an independent check of the connectors, by a model. A module that loaded weights of 0.15 started from 0.0225, with its full bias.

**Cause.** Any weights within the range of PyTorch's default ones counted as those, which [are scaled down](../decisions/torch-modules.md).

**Fix.** While the factory runs, the default weights of each linear layer with one output per label are recorded. Only a head that still has them is scaled.

**Rejected on paper.** A tensor's version counter misses an assignment to `weight.data`.

**Cost.** A head with its own small random weights, or one that the import creates, now starts from them as they are.

**Test.** `test_only_default_weights_of_a_linear_head_are_scaled_down`.
