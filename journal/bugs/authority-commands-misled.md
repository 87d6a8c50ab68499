# Three commands at the authority misled the operator

**Found** by an independent test of the operator's tools, by a model; the last one as a lead. Each reproduced in its test.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| `doctor DIR` failed after `member remove` | It checked every bundle | It omits removed and revoked members | `test_bundles_of_removed_members_are_not_checked` |
| `member add` blamed the cluster for an expired or missing operator key | Both gave no confirmation | It checks the bundle, and names the cause | `test_addition_names_an_unusable_operator_bundle_instead_of_the_cluster` |
| `certificate install` took a renewal from before a move | Hosts were not compared | An older certificate must cover the installed one's hosts | `test_renewal_from_before_a_move_is_refused` |

The fixes cost nothing.
