# How many spares

## Problem

A striped round survives `spare_count` failed holders. At 40 hospitals each spare enlarges every pad by about 3%, and a
lost round wastes all of its key.

| Spares | 0 | 2 | 5 | 6 | 8 | 17 |
|---|---|---|---|---|---|---|
| Key bytes per pad | 7,053 | 7,463 | 8,175 | 8,445 | 9,041 | 13,285 |

17 is the useful maximum: with more failures, too few holders are left to confirm the list.

## Options

- **A fixed fifth of the holders.** Simple, and the baseline below.
- **A binomial tail from the failure rate.** Five failures of 40 in every round look like a rate of 1/8, whose 99% tail is
  10. It pays for a variance that may not exist.
- **A running mean plus deviations.** Rejected on paper: while the estimate moves from 5 failures to 0, its variance
  peaks, so it asks for 9 spares just when none are needed. One outlier also costs dozens of rounds.
- **The second-highest count of the last 40 rounds, plus one.** Built. A count that occurred once is not covered, since
  covering it for 40 rounds costs more than losing one more round.

Around that rule:

- The first six rounds assume that one hospital in eight fails. The floor is 2.
- With a subset of holders the count varies by sampling, so the rule adds a hypergeometric margin (12 to 14 of 64).
- After a lost round the spares cover its failures for four rounds, and the second loss in a row starts an exponential
  back-off from 0.25 s to 30 s. A round that lost half of its holders is ignored, because no spare count survives it.
- A round ends at its response threshold, so a paused holder looks like one that was not needed. Counting only the known
  failures would shrink the spares until the paused holders cost a round. A holder that stays silent for 0.6 s after most
  others have reported is therefore counted too.
- Paced rounds take as many spares as 70% of the interval's key pays for: 17 at the default cadence.

## Result

Simulated, updates per hour:

| Case | Fixed 8 | Adaptive | Mean spares | Lost rounds |
|---|---|---|---|---|
| No faults | 79,680 | 96,480 | 2.1 | 0 of 201 |
| Five dropouts | 75,120 | 80,380 | 6.0 | 0 of 107 |
| Three kills and two pauses | 56,520 | 62,820 | 6.0 | 0 of 98 |
| Sigma 0.6, 22 dead links, five dropouts | 42,120 | 47,260 | 6.0 | 0 of 63 |
| Twelve dropouts | cannot save a round | 57,120 | 12.9 | 1 of 84 |

Five spares instead of six would gain another 3% under exactly five dropouts. The slack stays: one corrupt link or one
slow holder would otherwise cost a round.

## Later changes

- The leader reports unanswered holders itself, so the scheduler's own count of silent holders is gone.
- With 64 holders of 400, the simulation lost 6 of 123 rounds. The count now also covers the mean plus 2.4 deviations. The
  variance comes from successive differences, which a change of level does not inflate. At 150 hospitals, 3 of the first 53
  rounds were still lost: reliable holders are preferred until their links are empty, and then the failures jump. The mean is
  now at least that of all hospitals. Neither size then lost a round (0 of 104 and 0 of 247), for 15 spares instead of 12.5.
- Overlapping rounds have their own history.

## The plan's participant minimum

Noise is sized for `min_participants`, so each plan raises it: its contributors, less the 99.6% binomial tail at the measured
rate of unlisted contributors, or less one more than the loss that recently occurred twice. Each further participant of
margin costs about 3.5% of noise variance, and a missed minimum a whole round, so here the binomial's caution is cheap. At the
reference load the minimum is about 31 of 40 and 27 of 35, and none of 246 rounds missed it.
