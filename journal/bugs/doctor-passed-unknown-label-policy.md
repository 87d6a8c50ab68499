# `doctor` passed a data set that the hospital then refused

An independent test of the operator's tools, by a model, converted data sets of 0.1.0 with the `data upgrade` of 0.3.0, which [recorded no label policy](../decisions/label-policy.md)
without options. After the next upgrade every site refused its running job, while `doctor` passed.

Letting such a site finish its job was rejected, because its labels may mean something else than the job's. `doctor` now fails and names the command that records the
policy, and the changelog has that command as a step of the upgrade. A site that skips the step sends nothing until it has run it.
Test: `test_doctor_refuses_a_data_set_without_a_label_policy`.
