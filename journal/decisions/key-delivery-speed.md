# The cost of key delivery

## Problem

A round of 40 hospitals moves 1,560 pads of 8 KB to two ends each. With the standard calls that is 3,120 requests.

## Measurements

`python benchmarks/key_delivery.py`, on a shared 32-core AMD EPYC virtual machine, Python 3.11, uvloop. CPU milliseconds
per round, one run per row. All clients share one process, so the script's wall time is that process's CPU time and says
little about a real round.

| Case | Draw: clients, servers | Fetch: clients, servers | Stock: clients, servers | Total |
|---|---|---|---|---|
| 40 hospitals, standard calls with 1,024-bit keys, 4 servers | 1,753, 1,503 | 2,335, 1,070 | 293, 180 | 7,134 |
| 40 hospitals, batch calls, 4 servers | 69, 178 | 69, 82 | 15, 12 | 425 |
| 40 hospitals, batch calls, 1 server | 49, 96 | 46, 36 | 17, 10 | 254 |
| 400 hospitals, 64 holders, batch calls, 8 servers | 1,896, 3,353 | 873, 1,503 | 184, 127 | 7,936 |

## Roofline

The kernel's generator gives 340 MB per CPU-second, and TLS over loopback with blocking sockets 660 MB per CPU-second
for both ends together. Each byte is generated once and sent twice.

| Case | Key | Generator | TLS | Floor | Draw and fetch, measured |
|---|---|---|---|---|---|
| 40 hospitals, 1 server | 12.8 MB | 38 ms | 39 ms | 77 ms | 227 ms (2.9 times) |
| 40 hospitals, 4 servers | 12.8 MB | 38 ms | 39 ms | 77 ms | 398 ms (5.2 times) |
| 400 hospitals, 8 servers | 209 MB | 615 ms | 633 ms | 1,248 ms | 7,625 ms (6.1 times) |

The gap follows the number of requests, not of pads: about 0.8 ms per request for both sides. A sampling profile put a
third of each side in aiohttp and found no function of padsum above 6%. In a real cluster with unlimited key a round
made 246 delivering requests, and the key servers used 0.3 of the round's 2.2 CPU-seconds.

## What was tried

- **Batch calls** with raw bytes in place of base64, and pads as views into one reply buffer: 17 times less CPU than
  the standard calls with 1,024-bit keys.
- **The generator in a worker thread** from 64 KB on, to use several cores per server. The guess was a gain. Three
  alternating pairs at load average 85 gave 131, 133 and 144 ms of server CPU per draw phase with threads and 123, 117
  and 126 ms without, and the wall time was lower without them each time. The threshold is now 1 MiB, where blocking the
  event loop for 3 ms matters more. An idle machine was not available to show a gain from parallel generation.
- **`readv` from `/dev/urandom`** straight into the per-pad buffers, to save a copy: 304 MB/s against 340 for one
  `os.urandom` call. Not used.
- **A 4 s keep-alive for devices**, to stay below the idle timeout of common web servers. Under load the connections
  idled out between phases, and handshakes took 67% of a server's profile (start-up included). It is now 240 s.

## Not built

- **A faster generator in user space.** It would expand a seed, and the pads would no longer be the operating system's
  random bytes.

## WebSockets

They were first rejected, at an estimated gain of 0.1 CPU-s of 2.2 per round, for needing a second way to match replies and
detect a dead connection. With one call at a time per socket, neither is needed. CPU milliseconds per round (clients,
servers), 40 hospitals, 4 servers, 60 rounds, run side by side on the shared machine:

| Case | Draw | Fetch | Stock | Total |
|---|---|---|---|---|
| HTTP requests, 8 KB pads (8813761) | 79, 148 | 79, 86 | 17, 16 | 425 |
| WebSockets and health tests, 8 KB pads | 114, 117 | 49, 49 | 8, 5 | 341 |
| The same with glibc's trim and mmap thresholds raised | 114, 115 | 47, 48 | 8, 7 | 340 |
| WebSockets and health tests, 4 KB pads (narrow field) | 92, 84 | 39, 40 | 8, 8 | 270 |

The sockets save about 30%, and the [health tests](key-health-tests.md) take a third of that back. Three alternating
pairs of 20 rounds on an idle 8-core machine gave less: 413 against 399, 468 against 352, and 392 against 378. The
kernel's generator is half of a server's draw.

Requests of at most 2 MiB, one at a time per server, replaced parallel requests of 64 MiB. With 12 hospitals and 5 MB
pads (32 million parameters), the server's memory fell from 1,911 to 813 MiB for 630 MiB of copies, and CPU per round
from 11.0 to 7.8 s.
