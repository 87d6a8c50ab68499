# Another backbone skipped the check for new pseudonyms

**Found by** an independent test of the privacy promises, by a model. An import with another backbone accepted new IDs for all 24 images of its directory.

**Cause.** Rows were matched by their features, so none matched, and 0 of 0 changed IDs passed.

**Fix.** The cache has each file's features under every earlier backbone, which connects a file with its earlier row, also in a data set of 0.5.0. If the cache is
gone, or either import has precomputed embeddings, an import that has no patient in common with the earlier one is refused.

**Cost.** That refuses a wholly new group of patients with new embeddings; the message says to use another directory. [Two gaps remained](pseudonym-check-had-two-gaps.md).

**Test.** `test_new_pseudonyms_are_refused_with_another_backbone`.
