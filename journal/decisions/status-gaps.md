# Causes that the status missed

## A hospital in few rounds

Slow key links kept a hospital out of 60% of the rounds while the status was healthy, because it was never unavailable. One rule
on the outcome covers that and any other cause: the hospital is in fewer than 0.6 times as many of the last 40 saved rounds as the median one.
The rounds come from the log, so a new leader knows them, and they are read only when a status is requested.

A plain share would also name every hospital for 20 rounds after an outage, which is an hour at the default cadence. So its
longest absence is not counted. In 1,000 scripted rounds with 5 of 40 hospitals absent at random, the rule named one that missed three rounds
in five in every window, and never a healthy one, nor one with outages of 25 and 200 rounds. On processes, with 20 hospitals and one's links
at 0.12 of the others' rate, it read "hospital 10 in 15 of the last 40 rounds". At 0.35 that one was in 140 of 149 rounds, and not named.

## A second copy of a coordinator

A restart also changes the process ID in a peer's heartbeats, and a late reply can change it back once. Two copies make it
alternate, so eight changes among at most four IDs count. The leader does not hear its own copy, so each replica reports what it hears.

The copy also runs an aggregator, whose link replaced the original's, and the reverse, several times a second. That disconnected
hospitals: 11 rounds in 15 s instead of 30. A coordinator now keeps a link that has hospitals and still delivers bytes a second
after another has arrived under its name: 29 rounds. The same rule names the copy of an aggregator node.

## The verdict flipped in every round

With 12 hospitals, 100 B/s and an interval of 61 s, 0.2.0 was degraded for 2 s after each round, although every round was on
time: the preview of the next round saw the links just emptied. And a real shortage vanished during each round, when nothing waited for key.
Now a shortage is listed from when it delays a round until a round opens on time, and ahead of time only if no round is
possible at all. The same run stayed healthy. A fixed hold time would have had to depend on the cadence.

Rounds now treat a hospital as silent after about 0.3 s. The status waits 3 s, or every stall of a busy machine would flip it again.

## Expired key

| Where the total lives | Result |
|---|---|
| The leader's memory | 0.2.0. It vanished when the hospitals and the leader restarted. |
| The round log | Most key expires while no round runs, and then nothing is committed. |
| Each hospital's disk, written once a minute | Chosen. A new leader has the sum as soon as they report. |

## Certificates

The leader already knew each peer's expiry time from its handshakes. All expiring certificates make one problem, because a
federation's certificates expire together and would otherwise hide every other problem.
