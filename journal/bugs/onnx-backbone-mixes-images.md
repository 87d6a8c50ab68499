# An ONNX backbone mixed the images of a batch

**Found** by an independent test of the clients, by a model. With a dynamically quantized graph, removing one image changed the
features of 18 other patients; with batch normalization in training mode, those of all 599. That breaks the sensitivity of the
privacy bound, and `predict` moved by up to 0.72 with the other files.

**Cause.** The graph ran on batches of 32, and nothing ensured that it treats rows separately.

**Fix.** Every image has a batch of its own. A probe for mixing was rejected: it can miss a dependence on the data, and would
refuse quantized graphs, which work.

**Cost.** One call per image. A graph with a fixed batch size of n does n times the work. Data sets from such a graph must be
imported again.

**Test.** `test_features_depend_on_no_other_image_although_the_graph_mixes_its_batch`.

**The first fix** left the exported graph with whole batches, so such a model failed the export's own comparison. An independent test
of it, by a model, found that. The graph now runs a backbone once per image, which is slower on a GPU
(`test_backbone_that_mixes_its_batch_gets_one_image_at_a_time`).
