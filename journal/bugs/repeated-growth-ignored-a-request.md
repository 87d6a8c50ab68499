# A repeated growth ignored a corrected request

**Found by** an independent test of the operator's tools, by a model. A second `resize-coordinators 5` with the right `--request` exited with 0, and the wrong key stayed certified as a coordinator.

**Cause.** Once five were listed, the command compared only the addresses.

**Fix.** It compares the keys too, and names `member replace-key`, which also revokes the wrong one.

**Test.** `test_repeated_growth_refuses_another_request`.
