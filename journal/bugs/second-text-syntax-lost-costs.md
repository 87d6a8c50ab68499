# A second text syntax of one ID lost the costs of the first

**Found by** an independent check of [the fix for that syntax](spreadsheet-syntax-gave-second-budget.md), by a model. On 12 real hospitals, 100 patients had spent their lifetime budget under 0.5.0 as `'0400`.
After the upgrade, a table had them as `'0400` and, in later rows, as `="0400"`. A new job read them all. With the first spelling alone, it left them out.

**Cause.** The import merged the two into one patient, but kept only the last spelling's hash of 0.5.0 as an alias.

**Fix.** Each such spelling in the table is an alias. The same run then left them all out.

**Cost.** A patient has 33 hashes. For an ID that is no number, each further spelling displaces the alias with the most leading zeros, from 31 down.

**Test.** `test_patient_with_several_text_syntaxes_bears_the_costs_of_each`.
