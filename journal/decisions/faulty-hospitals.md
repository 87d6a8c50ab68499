# Locating wrong symbols in the same round

**Problem.** A checksum showed only that a sum was wrong. The leader then bisected over later rounds and cleared everyone in a
good round, so one faulty hospital lost every second round, and an intermittent fault got 72 healthy hospitals suspended for
one faulty. The checksum was also dropped after decoding: a zeroed sum and values of 5,000 from twelve hospitals passed it.

## Options

1. **Holders report a linear hash of every pad, and the leader decodes a Reed-Solomon word per sender.** This was the design.
   One wrong symbol in an upload is one error at (sender, holder), and so is one wrong report. The commonest fault therefore
   cannot be attributed. Wrong responses need R + 2e answers, so two more spares per faulty holder: 7% of the key.
2. **The sender publishes those hashes, as tags in its manifest (chosen).** This reveals the same values. An upload must then
   agree with its own sender's tags, so a mismatch blames that sender and nobody else, on arrival and without a decoder. The
   tags of the listed pads give every response's tag, so R correct responses suffice, also in the graph scheme and after a
   failover. The holder compares the tag with its copy of the pad, which was the MAC's job, so Poly1305 and its key went.

The MAC resisted forgery and the tag does not. Nothing rested on that: manifests are signed, key servers are trusted, and a
colluder knows the pads of its own links.

A tag has 28 bits of proved strength in each segment, 0.2% of the key, because the checksums stand behind it. The rank test finds no leak with
tags, and one if the hash differs between holders.

## What tags cannot see

They relate nothing across the two segments, since any such check of one hospital would reveal something about its update. A
bit that flips in a working copy, between the update and its checksums, gives valid tags and a wrong sum. Those copies
are megabytes of floats, so this is no corner case. The sender computes its symbols, checksums and first two
syndromes twice, for 0.45 ms. A fault that repeats identically still costs rounds. For that the leader
intersects the lists of wrong sums, and leaves out alternating halves. Unlike before, a good round clears nobody. This finds one
faulty hospital, not two at once. A wrong later syndrome looks like an overflow: worst-case rounds follow, and nobody is named.

## No suspension

A hospital with wrong symbols costs what a dropout costs, so it stays in the plans and is named for a day. Its good uploads
count. Only a fault that makes the round impossible, as any wrong response does in the graph scheme, suspends it.

## Cost

CPU milliseconds on one core of a loaded 32-core AMD EPYC machine, 40 hospitals, 150,000 values; repeats differ by 30%.

| | Release 0.1 | Narrow field, tags and self-check |
|---|---|---|
| Contributor | 2.9 | 5.0 |
| Holder | 1.2 | 1.8 |
| Verifying the aggregate | 0 | 1.4 |
| 58 signatures | 7.8 (OpenSSL, 135 µs) | 4.3 (libsodium, 67 to 81 µs) |
| Leader per upload | 0.17 | 0.56 |

So the checks cost what libsodium saves; an earlier measurement had found only 78 against 60 µs. No single line is above 0.5 ms.
A fused C kernel might save 5 ms of a hospital's 45, and would need binary wheels. Letting a list signature vouch for its signer's
manifest would save 21 verifications, but holders would fetch pads for unauthenticated key IDs. Neither was built.
