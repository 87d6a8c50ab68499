# Check of the grants, the upload IDs and the nonces of key requests

By a model that did not write [the change](pads-after-values.md). Its own fixes have had no second check. No hospital's daemon was resumed from a snapshot.

## The claims

| Claim | Verdict |
|---|---|
| A withheld row reveals nothing | Holds. Runs that share an update differ from one reference polynomial only by a stand-in's pad, which one run alone gets, or by values that a colluder knows. In `graph`, the responses are a subset of those with the pad |
| A plan that is served again unmasks one upload | Holds. All members of a plan have its roster version, so no round mixes uploads with and without IDs |
| A pad repeats only if both ends are resumed with their disks | **False:** [the holder's memory sufficed](../bugs/resumed-holder-repeated-a-grant.md). Fixed |
| A resumed key server is safe | **False:** [it reveals key in transit](../bugs/resumed-key-server-reuses-tls-nonces.md). Now a known issue |
| A silent holder costs only its own response | **False** for [a slow one](../bugs/slow-holder-without-grants.md). Fixed |

## Runs on real processes

11 to 14 hospitals and 150,596 parameters, on five cores of a busy machine; one run each.

| Run | Result |
|---|---|
| Each request to the only key server takes 5 s | After a pause of 43 to 59 s, a round takes 10 s in 0.5.0, 31 s before the commit, and 15 s after it |
| The same with 7 s, after the commit | A pause of 60 s, then 23 s per round |
| An upgrade from 0.5.0 during a job, and its commit. With buffered key, half of the hospitals came first; with ordinary key, the servers | 36 and 32 rounds, none abandoned |
| `graph` on buffered key, while two of 14 hospitals at a time hang for 2 to 4 s | 17 rounds in 50 s, none abandoned |
| Six hubs on buffered key, with hangs and reset connections | 27 rounds in 53 s, none abandoned |
| A running hospital's draw counter grows, as by another run | It exited with the cause, and was listed again after its restart |
| The history checker on buffered key, under faults of hospitals | No violation of P1 to P7 in 169 rounds; 63 of 2,169 uploads were not decoded. It reported a stall, since its own refusal left 9 members in a cohort of 10 |
| The nine reproductions of key shortages and devices | None showed its bug |

## Changed tests

| Test | Verdict |
|---|---|
| `test_draw_recorder.py`, and the tests of the record in `test_plan_draws.py` and `test_client.py` | Right to delete, with their code. No draw writes a file now, and a test supplies key without a data directory |
| The expected failure with another disk | It demanded a refusal, which was a means. Its successors show the end: four cases of `test_upload_ids.py` fail if the confirmation omits the IDs. Before the commit the gap is that of 0.5.0, and the manual says so |
| The sender's old disk | It passes for the right reason. The new expected failure matched a wider case than its name, which is now fixed |
| The dropping device | **Weaker.** The old assertion, 7 rounds in the first 60 s, still fails. It is back as an expected failure, with a known issue. The test of the later 60 s stays |
| The zero rows in the simulation's checker | **Weaker.** It passed when a withheld pad's row carried the share in the clear. It now requires one empty row per withheld pad, and finds that planted bug |
| The zero rows in `tests/traffic` | As strict, by reading: it computes each upload's bytes itself |
| The partition in `test_standard.py` | As strict. It fails if a stale state of the peer is ignored |
| `test_wire.py`, `test_lying_coordinator.py` | As strict, by reading. They follow the new fields |

## Cluster version 2 in the tests

| Tests | Before | Now |
|---|---|---|
| The simulation | Version 1, except in four tests or files | The latest version. The 200 seeds also start at the one before, and a new roster version commits in mid-run |
| The scripted rounds of `tests/protocol` | Version 1 | The latest version |
| `tests/traffic` and `tests/cluster` | The latest version, from `padsum init` | Unchanged |
| The exhaustive search | Only replica machines, which read no cluster version | Unchanged |
