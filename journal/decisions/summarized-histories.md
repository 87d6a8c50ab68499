# Checking a history that cannot be collected

**Problem.** Three minutes of `hospitals_3000` at its target are 300,000 updates: 45 GB of recorded vectors, and 77 million rows
of key IDs, since each key is logged twice by its key server and once by each end. The check needed all of it on one machine.

| Option | Moves | Why not |
|---|---|---|
| Collect the logs, and sum the updates in place | About 2.5 GB of rows | Still too large to fetch, and minutes on one core |
| Partition the rows by key ID among the machines | The same, between machines | Exact, but three steps and a file transfer between all pairs |
| A partial sum per machine and round | About 4 GB on 100 machines | It also needs the lists first |
| **Fingerprints** (chosen) | About 120 bytes per update | See the limits |

Each machine joins its own key IDs exactly, so a key server that delivers twice and a hospital that uses twice are found as before. Across
machines, the merge compares one sum of hashes per hospital, round and operation: what the servers delivered, and what the hospital
received. Receipts are compared, not uses, because a killed process leaves pads neither used nor destroyed. The oldest use must
precede the earliest expiry. An update's fingerprint is a linear hash modulo 2^64, so those of a list add up to the aggregate's. The
checks of plans, lists and replicas run unchanged on merged facts.

Every violation in the checker's tests is also run through nine summaries, and gives the same promises. The exception is a key that differs
between two machines: a sum cannot tell it from a reply that was lost, so it is missing evidence, which also fails a benchmark. Buffered key
names no round at its server, and so is missing evidence too. One key ID from servers on two machines [needs a hash per key](../bugs/verify-missed-a-key-from-two-machines.md), which the sizes below lack.

Runs of 30 s, each divided into two halves of the hospitals, the key servers and the coordinators. All seven promises held in each merge.

| Scenario | History | Summaries | Summarizing | Merging |
|---|---|---|---|---|
| `crashes` | 108 MB | 80 KB | 2.3 s | 0.3 s |
| `leader_failover` | 194 MB | 138 KB | 3.2 s | 0.4 s |
| `hospitals_150` | 354 MB | 212 KB | 5.7 s | 0.7 s |
