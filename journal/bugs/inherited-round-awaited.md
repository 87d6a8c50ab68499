# A new leader awaited an inherited round's silent holders

**Found** by a model that read the documents for admitted limits. While the holders were connected but did not answer, no round opened for half of `rounds.timeout_s`.

**Cause.** A leader bounds that wait by the round's own open phase, which its successor has not seen.

**Fix.** The successor takes four times the longest recent round from its predecessor's measurements. As for its own rounds, it waits at least 3.2 s, the interval, and the
time in which the links replace the key. Without measurements the old limit holds.

**Cost.** An inherited round whose holders all pause for longer than that is now lost.

**Test.** `test_new_leader_opens_a_round_although_the_holders_of_an_inherited_one_never_answer`.
