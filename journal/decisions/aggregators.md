# Aggregator processes

Replaced by [one data path](data-path.md).

**Problem.** Overlap alone gained little in `unlimited_key`, because the leader's event loop was always busy. Its profile:
upload verification 18%, socket writes and encryption 15%, the dropouts' TLS handshakes 13%, reading and decryption 10%,
the loop itself 8%, signatures 3%. No single item was worth tuning, and all grow with the hospital count.

| Option | Removes from the loop | Why not |
|---|---|---|
| Threads | Parts of TLS and NumPy | Each 16 KB record and each small array operation takes the interpreter lock again. Not tried |
| The other replicas as relays | Uploads and fan-out, also from the leader's network link | Handshakes stay, and it adds two wide-area hops |
| Workers that verify and pass the payload on | All but the addition and a copy, an estimated 0.8 ms per upload | A quarter of a round's budget at 40 hospitals |
| Workers on ports of their own | Everything above | New firewall rules at every site |
| Workers that get the accepted socket and return partial sums | Everything above | Chosen |

A TLS session cannot move between processes, so the choice must precede the handshake. A hospital puts its ID in the ALPN
field, and the coordinator peeks at it. That ID is visible on the network, and authenticates nothing.

## Results

| | Release | With overlap and aggregators |
|---|---|---|
| `unlimited_key`, 32 idle cores: rounds/h | 16,320; 16,800; 15,120 (15 s each) | 29,040 (one run of 30 s), 32.3 participants |
| Median gap; the roofline is 65 ms | 209 ms | 117 ms |
| CPU per update, all roles | 56 to 62 ms | 59 ms |
| `hospitals_400`, separate machines: updates/h | 393,000 | 944,000 |

On a loaded machine, overlap without aggregators gave 13,320 rounds/h, and with them and the narrow field 17,760.

CPU per update did not fall. Hospitals use three quarters of it: the interpreter 30%, NumPy and BLAS 27%, TLS and hashes 10%,
signatures 9%, the kernel 10%. Overlapping rounds need 11 or 12 spares instead of 6, which lengthens every pad by a
quarter. The two durable writes per round looked like 15% in a sampled profile, but that was waiting: they cost 2.5% of the CPU.

The next limit at 40 hospitals is that only one round collects at a time. At 1,000, a round moves about 475 MB through the
leader's machine in 3 s; uploads are masked after 0.6 s but arrive until 2.6 s. The leader's own loop is
85% busy there, and each aggregator 40%.

## What went wrong

- **Starting them for any busy loop.** One burst of a paced round started four, and `whole_network` took 2.85 GB instead
  of 1.3 GB. The loop must now be busy for a whole round interval.
- **Closed connections stayed in memory.** A callback held each in a reference cycle, and an aggregator allocates too few
  objects for a full collection. Breaking the cycle took `unlimited_key` with two aggregators from 522 to 309 MB.
- **The first lying aggregator changed nothing.** It added a constant to every row, and the rounds still passed their
  checksums: that shifts the polynomial by a constant, from which no stripe is read. The test now changes every second row.
