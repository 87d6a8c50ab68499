# A check of 0.5.0's examples, modules and Flower servers

A model that had not written the code ran what 0.5.0's manual shows on this release, and compared plug-ins and imports with 0.5.0 and with Flower.

| Ran | Result |
|---|---|
| The whole study on 24 real hospitals; the commands for jobs, evaluations, trackers and exports; the Python examples of two pages on 12 | They work once the coordinators listen. [The sensitive threshold](../bugs/sensitive-threshold-ignored-the-auc.md) flagged nearly every image |
| A model file of 0.5.0 in `predict`, `report`, `job evaluate` and `--same-settings` | The same probabilities as on 0.5.0 |
| 16 modules, simulated and predicted under both releases | [`BCELoss` was refused](../bugs/module-with-bceloss-was-refused.md). The others agree |
| 24 Flower servers against their own runs with real replies | [Two kinds differed](../bugs/flower-server-values-differed.md). A schedule in `evaluate_fn` is ignored, as documented |
| A private Flower client without `predict`, on real hospitals of both releases | Both finish |
| 41 label tables under both releases | [One wording was inverted](../bugs/negative-for-class-was-inverted.md). The other refusals have their step in the upgrade's table |
| Six small random `hf:` backbones and eight kinds of DICOM files under both releases | The same identities, and the same first three features to 0.001 |
| Stable IDs through an import of 0.5.0 and a new one with other patients, over six jobs | A job left out exactly the 200 spent patients of 350. The counts' intervals held the exact numbers of cases |

Leads that were not followed:

- The output fingerprint of 30 convolutions with instance normalization and no residual connections differed by 8e-4 between two instruction sets. Its tolerance is 1e-3.
- A value that a Flower server draws without a seed can differ between hospitals, since each runs the server itself.
