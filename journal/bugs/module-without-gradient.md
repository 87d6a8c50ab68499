# A module without any gradient finished its job as a success

An independent test of the researcher's tools, by a model, listed it as a lead: with `CrossEntropyLoss` over one label, the loss is constant. Every hospital would send only noise and spend its budget, and nothing checked that.

Loading a module now computes gradients on five random rows, for each class, at parameters near the initial ones. If none is finite and nonzero, the module is refused with the likely causes, so `padsum job start` fails before any
budget is spent. A module of which only some tensors get no gradient is accepted, since the others still learn.

A private plug-in that fails only on real records, at every site, still finishes its job. Hospitals must hide such a failure, and the sums do not show it: by calculation, even equal updates of 12 hospitals add only two standard deviations
to the squared norm of a whole job's sum of 1,000 parameters. Only the validation AUC shows it, so `padsum job wait` now warns if that is not clearly above chance. It still exits with 0, since a small validation split gives the same result.

Tests: `test_module_without_a_gradient_is_refused` and `test_wait_warns_of_a_model_that_is_no_better_than_chance`.
