# A suspended hospital uploaded an update older than `max_staleness_s`

An independent test, by a model, suspended a hospital for 25 s with `max_staleness_s = 5`. A saved round listed its update, whose base
had been replaced 22 s earlier. The age was counted from the start of training, and after the suspension the hospital trained on the
first version in its socket's buffer. Training during an outage had the same flaw.

The age now counts from the arrival of the leader's last message before the training. After a gap of more than 2 s between two polls,
messages count as having arrived at the start of the gap, for one second or until the next `Hello`. For that time the hospital also
masks nothing if the gap exceeds `max_staleness_s`, because its current model may be an old one.

The entries' wall-clock times were rejected as a measure, since a leader's clock may jump. A delay inside the network is not counted;
it is bounded by the connection's timeouts and the model's transfer. An update whose training starts late in a round now expires up
to one round earlier. Test: `test_suspension_counts_towards_the_age_of_an_update`.
