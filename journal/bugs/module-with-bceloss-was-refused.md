# A module with `BCELoss` could not be loaded

**Found by** an independent test of the clients, by a model, before the release.

**How it showed.** A head that ends in `nn.Sigmoid`, with `nn.BCELoss`, trains on 0.5.0, whose manual names that loss. `padsum job start` refused it with "all elements of input should be between 0 and 1",
and so did `predict` for a model file of 0.5.0. A hospital loads a running job's module through the same code.

**Cause.** The loss's fingerprint called every loss with logits from -4 to 4.

**Fix.** A loss that raises an error on those gets their sigmoid. The same code takes the same path at every site, so such losses are still compared. On 12 real hospitals, the job, its export, `predict` and `job evaluate` then ran.

**Test.** `test_loss_on_probabilities_is_accepted_and_compared` in `tests/learning/pytorch/test_code_fingerprints.py`.
