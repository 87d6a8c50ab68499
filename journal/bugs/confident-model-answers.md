# ONNX, `predict` and the report disagreed for a confident model

An independent test of the researcher's tools, by a model, trained with a learning rate of 1,000. Half of the test images differed between the ONNX file
and `predict`, by up to 0.022, and the "exact" AUC was 0.8612 in the report, 0.8688 in `predict` and 0.8763 by the documented formula. All three passed
through uncalibrated probabilities or imitated them: `predict` saturated at a logit of 37, and the others clipped at 30, before a calibration scale of 0.1.

`predict`, `report --data` and the export's check now take logits from the built-in head or the module, and nothing clips them. Another plug-in supplies only
probabilities, from which all commands derive the same logits. The federated evaluation still bins logits between -30 and 30.

The ONNX output was float32, so its probabilities tied at 1 above log odds of about 17. It is now float64, with log odds above 20 compressed as in `predict`, which now does that without a calibration too. A second output
with the logits was rejected, because `(probabilities,) = session.run(None, ...)` would fail, as it does in this project's own tests. The cost is that a program with a typed buffer must read doubles, and that
a runtime needs float64. ONNX Runtime's own `Sigmoid` returned 0 for log odds below -100, so the graph spells it out.

A later independent test, by a model, found that the export's check passed a wrong graph because its three probes had probabilities near 0 or 1. It now compares log odds too
(`test_wrong_graph_is_refused_although_all_probabilities_are_near_1`).

Tests: `test_confident_probabilities_keep_their_order`, `test_confident_model_gives_one_answer` and `test_confident_module_keeps_its_logits_in_its_process`.

The first version of this fix missed `api.simulate_job`, which went on passing probabilities to the exact metrics. Its existing test showed that.
