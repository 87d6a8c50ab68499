# A refusal listed a site's findings

**Found by** an independent test of the privacy promises, by a model. A count of a label that a site lacked put `['kaposi_sarcoma', 'pneumonia']` into the operators' status, the first from one patient.

**Cause.** Without `--label`, the labels of a table of findings are those that occur, and the refusal quoted them. The refusal itself was an exact answer to the count.

**Fix.** Such a data set, and any of an earlier release, answers the count under the noise, with no case. Its refusal of another job lists no label. A data set whose labels follow from its header or
options still names them, which keeps a mistyped label from costing budget.

The other texts of a site were then read for the same fault. Three depended on the records, and no longer do: how an import has moved patients, which attribute of a subgroup is absent, and the
[failure of a plug-in](import-error-revealed-record.md).

The refusals themselves [followed later](one-patient-decided-a-refusal.md).

**Tests.** `test_labels_that_may_come_from_the_records_decide_no_refusal_and_are_in_no_text`.
