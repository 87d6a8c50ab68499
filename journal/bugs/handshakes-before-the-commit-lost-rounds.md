# A handshake per key request lost rounds until the commit of cluster version 2

**Found** by an independent test of the core, by a model. Its history checker upgraded a federation of 0.5.0 under faults. Before the commit, about 150 rounds were abandoned and 14 saved in 220 s, and two jobs had no round for over 180 s.

**Wrong guess.** The checker's TLS proxies looked like the bottleneck. A run without proxies or faults showed the same.

**Cause.** A key server of 0.5.0 covers no nonce, so until the commit a hospital opened a new connection for each draw and fetch, also to an upgraded server. That was 86 handshakes per round of 18 hospitals.
The server's late replies then cost rounds and their key. The commit waits for every site, which can take weeks.

**Fix.** Until the commit, a hospital reads each key server's health every 5 s. While that names cluster version 2, it uses the nonces and encrypted sockets of that version. Each reply thus still has one of the two protections,
and a server may return to 0.5.0, which costs its key for up to 5 s.

| Five unpaced jobs, 18 hospitals, one key server; 6 busy cores, one run each | Rounds per second | Abandoned in 15 or 20 s |
|---|---|---|
| Before the fix: 0.5.0, upgraded, committed | 7.2, **0.4**, 6.6 | 0, 10, 0 |
| After it: 0.5.0, upgraded, committed | 9.9, 9.2, 8.7 | 0, 0, 0 |
| After it: upgraded hospitals, with a key server of 0.5.0 | 1.3 | 32 |

The first row predates the change from a socket to a POST on each new connection. The last row has that POST, as every state before the commit had.

**What remains.** That last row is the cost of the protection against memory snapshots, so the manual says to upgrade the key servers first. Two other fixes were rejected:

- A ping with a nonce before the request needs nothing new at the server. But the server could get one run's ping and the other's request, so a run could mask with pads that were drawn under another plan's hash.
- A nonce without encryption would keep unencrypted sockets open, on which a resumed key server reveals key.

**Test.** `test_upgraded_key_server_needs_no_new_connections_before_the_commit` timed out without the fix. The checker's failed seed then passed, with 463 saved rounds and no recovery over 7 s.
