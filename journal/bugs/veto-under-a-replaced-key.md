# The hospitals' veto was ignored after a key replacement

**Found** by an independent test of the recorded history, by a model.

**Symptom.** After a restore and `member replace-key`, the status was healthy, every hospital refused the old version, and `padsum recover` had nothing to do.

**Cause.** A hospital's entry was verified against the current roster only. Its signer's key had been replaced, so it counted as silence.

**Fix.** An entry also counts if more than `collusion_threshold` hospitals present it, since one of them is honest. Accepting former keys was rejected:
an empty log knows none, and a revoked key with one hospital could have stopped the rounds for ever.

**Cost.** None measured.

**Test.** `test_entry_under_an_unknown_key_is_a_veto_if_more_hospitals_hold_it_than_may_collude`.
