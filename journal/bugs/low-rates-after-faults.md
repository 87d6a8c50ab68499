# Unpaced jobs stayed slow after two kinds of fault

**Found by** the simulation's recovery property, in the [final check of 0.5.0](../decisions/traffic-check.md).

**A spare hospital with a stalled line** halved the rate after each retry. Three rounds each awaited it for a whole grace period, to have a spare contributor.
A hospital for which one such wait has timed out is no longer awaited as a spare, until a saved round lists it. The quorum awaits it as before.
The first fix forgot that at each reconnection, which an independent run of seed 39, by a model, showed.

**After an outage with 40% of the links dead,** the rate stayed at three quarters. Neither the links nor the stock were the cause; a trace of each opening showed that the rounds had stopped overlapping.
They overlapped only if the confirmations, about 1 s, took 1.1 times the key's period. Rounds without a spare had a period of 0.76 s and met that. The outage brought a spare back, and with it 0.92 s.
But rounds without overlap took 1.2 to 1.4 s, since the hospitals' replies follow the confirmations, and so left a quarter of the key unused.
Unpaced rounds now also overlap if their measured cycle is that much above the period and the training, no recent one has waited for key, and under 5% of the holders fail.

**Cost.** More unpaced rounds with plentiful key overlap, and train on a slightly older model. That was not timed on real processes.

**Tests.** `tests/simulation/test_recovery_property.py`.
