# What a round costs in key

## Problem

The 780 links of 40 hospitals generate 7.8 MB of key per second. An int8 update of 150,000 values needs a field that holds
a sum of 40, which is 13.33 bits per value (prime 10,321), so one full-length pad is 250 KB. Key, not CPU, sets the number
of updates per hour. There are four levers: which links carry pads, how long the pads are, how many values there are,
and when rounds open.

## Schemes

| Scheme | Pads per update | Pad | Key per update | Per link and round | Rounds/h | A late dropout |
|---|---|---|---|---|---|---|
| Complete graph | 19.5 | 250 KB | 4.88 MB | 250 KB | 144 | loses the round |
| Rotating graph of degree 13 | 6.5 | 250 KB | 1.63 MB | 83 KB on average | 431 | loses the round |
| Rotating graph of degree 5, the least for T = 4 | 2.5 | 250 KB | 0.63 MB | 32 KB on average | 1,122 | so does almost any early one |
| Striped, 8 spares | 39 | 9.0 KB | 351 KB | 18.0 KB | 2,002 | costs nothing |
| Striped, 6 spares | 39 | 8.4 KB | 327 KB | 16.8 KB | 2,144 | costs nothing |
| Striped, 2 spares | 39 | 7.4 KB | 289 KB | 14.8 KB | 2,427 | costs nothing, up to two |

A graph pays for collusion resistance in degree, with a whole vector per edge. Striping pays for it by losing T of about
34 stripes. Even the sparsest admissible graph costs twice as much as striping, and tolerates no dropout. The MAC key and
the rejection margin add 0.8% to a striped pad, and 10% or more once the vector is a tenth as long.

With equal links and one hospital in eight dropping out, striped key per update stays nearly flat, because the holders
are limited to 64: 285 KB at 12 hospitals, 339 KB at 40, 389 KB at 70, 473 KB at 150, 511 KB at 400 and 542 KB at 1,000.
The growth comes from the wider field, T rising to 8, and more spares.

## Uneven links

Updates per hour from `padsum plan`'s model, without dropouts and with five per round. A quarter of the dropouts come after
the list is closed, so a graph round survives five with probability 0.75^5 = 24%.

| Links | Complete | Degree 13 | Striped | Complete, 5 dropouts | Degree 13, 5 dropouts | Striped, 5 dropouts |
|---|---|---|---|---|---|---|
| uniform | 5,757 | 17,241 | 97,074 | 1,195 | 3,580 | 82,894 |
| sigma 0.3 | 2,484 | 15,282 | 80,602 | 514 | 3,173 | 67,330 |
| sigma 0.6 | 1,564 | 14,538 | 70,147 | 319 | 3,019 | 57,471 |
| sigma 1.2 | 726 | 15,820 | 44,745 | 137 | 3,285 | 34,116 |
| 10 dead | 4,576 | 16,384 | 90,509 | 911 | 3,402 | 77,241 |
| 40 dead | 3,199 | 15,459 | 74,326 | 577 | 3,210 | 61,044 |
| sigma 0.6, 22 dead | 1,478 | 14,538 | 59,038 | 273 | 3,019 | 47,275 |

The complete graph shrinks to a clique of 21 to 39 hospitals. The sparse graph hardly notices uneven links, since it needs
only a third of them. Striping suffers more, and still wins everywhere, by 2.8 times at the least.

## Compression

| Update | Bits of key per value | Striped pad (6 spares, with the reserve) | Against int8 |
|---|---|---|---|
| int8 | 13.33 | 8,445 B | 1 |
| 4 bits | 9.29 | 6,032 B | 0.71 |
| 2 bits | 6.60 | 4,235 B | 0.50 |
| int8, a tenth of the coordinates | 13.33 | 920 B | 0.11 |
| int8, a hundredth | 13.33 | 164 B | 0.019 |

Fewer bits save little, because 5.3 bits of every symbol hold the sum of 40. Fewer coordinates save almost in proportion.
compression.md compares them by what the model learns. `padsum plan` therefore recommends `coordinate_fraction`.

## Scheduling

What each decision gains alone, in simulation:

| Decision | Case | Gain | Entry |
|---|---|---|---|
| Adaptive spares instead of 8 | no faults; five dropouts | 21%; 7% | spares.md |
| Skips | sigma 0.3; sigma 0.6; with dead links | 1.8 times; 3 times; from no round at all | striped-scheduling.md |
| Slow sites do not hold | three slow sites | 13% | striped-scheduling.md |
| Waiting for returning hospitals | kills and pauses; 150 hospitals | 5%; 22% | readiness.md |

## Measured

`padsum bench scenarios/NAME.toml`, on a 32-core AMD EPYC virtual machine that other work kept at a load average of 35 to 130.
No run had a violation. The striped column gives the lowest and highest of all full-length runs, made on several
commits while the scheduler was tuned. Five runs cover three seeds. Each graph figure is one run.

| Scenario | Striped, updates/h (runs) | Degree 13 (saved of opened) | Complete (saved of opened) |
|---|---|---|---|
| `no_faults` | 95,976 to 96,468 (3) | 15,360 (32 of 32) | 5,280 (11 of 11) |
| `reference` | 79,900 to 81,020 (5) | 4,900 (7 of 20) | 0 (0 of 6) |
| `crashes` | 58,300 to 61,100 (5) | 0 (0 of 10) | 0 (0 of 7) |
| `straggler` | 94,765 to 94,775 (3) | 15,855 (81 of 81) | 5,480 (28 of 28) |
| `uneven_links` | 47,620 to 51,920 (5) | 2,760 (4 of 20) | 0 (0 of 2) |
| `key_outage` | 32,434 to 33,840 (4) | 600 (1 of 7) | 583 (1 of 3) |

Striped is the default. The worst value of any of its runs:

| Scenario | Mean participants | Key per update | Abandoned | Longest gap | Other |
|---|---|---|---|---|---|
| `no_faults` | 40.0 | 292 KB | 0 | 3.7 s | `padsum plan --dropouts 0` predicts 97,074, within 1.2% |
| `reference` | 37.3 | 346 KB | 0 | 3.4 s | |
| `crashes` | 31.7 | 388 KB | 0 | 5.9 s | |
| `straggler` | 39.2 | 290 KB | 0 | 3.8 s | 0.2% of the key expired; the slow site was in 80 of 484 rounds |
| `uneven_links` | 37.1 | 469 KB | 1 of 70, in one run | 5.4 s | every hospital in at least 51% of the rounds; the status named both corrupt links |
| `key_outage` | 36.8 | 347 KB | 1 of 52, in one run | 121.9 s | the status named the shortage; nothing was drawn during it |

The lost `key_outage` round came 40 s after the key had returned. Its reason did not yet carry counts, and three more runs
did not repeat it, so its cause is unknown. striped-scheduling.md covers the other one.

## Rooflines, and where the rest goes

| Scenario | Roofline | Last run on the scenario's seed | The rest |
|---|---|---|---|
| `no_faults` | 97,080 with 2 spares | 96,468 (99%) | The first six rounds carry 6 spares. No spares at all would allow 102,700. |
| `reference` | 83,000 with 6 spares | 80,720 (97%) | A hospital that drops before it draws leaves key on its links, which the others cannot use until every link has a surplus. The roofline already pays 3% for key that is drawn and never uploaded, and 3% for the sixth spare. |
| `crashes` | 73,600 at the measured key per update | 58,300 (79%) | About five hospitals are away in each round, and their links idle. The same sites fail again and again, so the surplus stays with them. Their absence also costs 5 of 30 stripes. |
| `straggler` | 95,060 | 94,765 (99.7%) | |
| `uneven_links` | about 66,000 if every sender could skip | 51,920 (79%) | Eight senders must skip nothing, and few hospitals lack a dead link, so about five holders are dropped. The roofline is a linear program on other links of the same distribution. |
| `key_outage` | 35,600, from 90 s of key | 33,754 (95%) | Part of a round's key expires in the outage, and another part is left at the end. |
| `no_faults`, complete graph | 5,757 | 5,280 (92%) | The twelfth round would open at 300.3 s of 300. |

## Variations

120 s each, with five dropouts per round unless stated, and the last of two or three runs. No run had a violation.

| Variation | Updates/h | Participants | Abandoned | Longest gap | Least-included hospital |
|---|---|---|---|---|---|
| Sigma 1.2 | 31,380 | 37.4 | 0 | 10.7 s | 22 of 28 rounds |
| 80 dead links | 35,880 | 37.4 | 0 | 5.7 s | 26 of 32 |
| One site at 0.1 of the rate, two at 0.4, two at 0 for 40 s | 61,890 | 35.0 | 0 | 4.4 s | 12 of 59 |
| Half of the sites cut off for 50 s | 49,560 | 32.4 | 0 | 7.2 s | 33 of 51 |
| Twelve dropouts | 54,510 | 33.6 | 2 | 6.9 s | 40 of 54 |
| Training takes 3 s times lognormal(0, 1) | 29,970 | 25.0 | 0 | 5.1 s | 4 of 40 |
| A round every 10 s on full pools | 13,530 | 37.6 | 0 | 10.7 s | 9 of 12 |
| 12 hospitals, one dropout | 7,560 | 11.4 | 0 | 6.6 s | 19 of 22 |
| 70 hospitals, sigma 0.3, nine dropouts | 156,990 (182,250 in the other run) | 58.1 | 0 | 4.7 s | 63 of 90 |

The worst was the first run with half of the sites cut off: 31,950 updates/h, three lost rounds and a gap of 17.6 s. One
round held on to its whole open timeout, the harness's proxy stalled reconnections, and the scheduler opened rounds too
small to survive their dropouts (readiness.md). Twelve dropouts cost two rounds, not one as in simulation: a round that is
lost before Close shows only the failures up to then.
