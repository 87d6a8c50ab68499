# A module without any gradient finished its job as a success

An independent test of the researcher's tools, by a model, listed it as a lead: with `CrossEntropyLoss` over one label, the loss is constant. Every hospital would send only noise and spend its budget, and nothing checked that.

Loading a module now computes gradients on five random rows, for each class, at parameters near the initial ones. If none is finite and nonzero, the module is refused with the likely causes, so `padsum job start` fails before any
budget is spent. A module of which only some tensors get no gradient is accepted, since the others still learn.

Test: `test_module_without_a_gradient_is_refused`.
