# `="0012"` and `'0012` had a lifetime budget each

**Found by** an independent check of the imports, by a model, from a lead of a test of the privacy promises. On 12 real hospitals, 200 patients had spent a lifetime epsilon of 8.
New images of them as `0300` were all left out. As `="0300"` they were all read, and as `'0300` once more.

**Cause.** Exports write these forms so that a spreadsheet keeps the zeros. The canonical ID kept the syntax.

**Fix.** The canonical ID and the keyed hash are those of the text inside. The hash that 0.5.0 gave the whole cell stays an alias, so no cost is lost at the upgrade. An ID with one spelling keeps its split.

**Not changed.** `14,629,281` stays another ID than `14629281`: `1.234` may be an ID of its own. If 0.5.0 has hashed `="0012"`, a later `12` is a changed ID, as it was there.

**Tests.** `test_id_in_a_spreadsheets_text_syntax_is_the_same_patient`, and `test_id_in_a_spreadsheets_text_syntax_bears_the_costs_of_its_hash_in_release_0_5_0`, whose values 0.5.0 has computed.
