# In a small federation, every round waited for the slowest site's training

**Found** by an independent test of the rounds, by a model. With 12 hospitals and an interval of 5 s, one site's 40 s of training
gave a round every 40 s.

**Cause.** A round wants spare contributors above `min_participants`, which in a small federation means everyone. A site that is
training was awaited for up to twice its usual time.

**Fix.** Spare contributors are awaited only until the deadline that applies to failed hospitals.

**Cost.** A round without spare contributors is lost if one of them fails.

**Test.** `test_slow_hospital_does_not_set_the_pace_of_a_small_federation`.
