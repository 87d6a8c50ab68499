# A private job accepted a loss from a site's own labels

**Found by** an independent test of the clients, by a model.

**How it showed.** A module had `BCEWithLogitsLoss(pos_weight=negatives / positives)`, counted at each site: 1.83 at one, 1.21 at another. Both trained, although one patient then changes every other patient's gradient.

**Cause.** The fingerprint of the frozen tensors covered the head and the encoder, but not the loss.

**Fix.** A private training job signs projections of the loss's gradients on fixed logits and targets. Listing the loss's tensors would have missed a Python number in a closure, and would have changed the fingerprint of running jobs.
A job without privacy signs none, since a local weight is ordinary there, and neither does an evaluation.

**Cost.** It needs cluster version 2. Like that of the frozen tensors, the check guards against a mistake, and passes relative differences below about 1e-4.

**Test.** `test_only_a_private_training_job_needs_the_same_loss_everywhere` in `tests/learning/pytorch/test_code_fingerprints.py`.
