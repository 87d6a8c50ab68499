# Errors for `squeeze()` and recurrent layers named no cause

**Found** as a lead by an independent test of the clients, by a model. Loading failed with errors such as "tuple index out of range". 0.3.0 ran none of these modules either.

**Cause.** `vmap` shows a module one row, whose batch axis a bare `squeeze()` removes. PyTorch's GRU, LSTM and RNN fail under `vmap`.

**Fix.** After a failure, the module runs on one row and on several. The error names a lost batch axis or the recurrent layer, and what to write instead.

**Cost.** None for a module that loads.

**Tests.** `test_error_names_a_squeezed_batch_axis` and `test_error_names_a_recurrent_layer`.
