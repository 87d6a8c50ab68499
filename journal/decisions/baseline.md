# The baseline commit

**`f2e219b`** is the first commit at which a fresh clone installs, runs `padsum demo`, and runs every scenario under
`padsum bench` with its history checked. Later speed claims are timed against it.

The textbook baseline is that commit with `--scheme graph` (the complete graph). On `no_faults` it gave 5,280 updates/h:
11 rounds in 300 s, one every 25.1 s, at 4,878,062 key bytes per update, with no violation. The key roofline is 5,744
updates/h (250.7 KB per link and round at 10 KB/s); the rest is the twelfth round, which would have ended at 301 s.

The plan had been a first version with `graph` alone. We built both schemes, the Confirm step and the recovery protocol
together instead, because each of them changes the messages and the log, and a first version without them would have
been rewritten. So the baseline commit already has `striped`, untuned: its first 15 s run of `reference` gave 72,482
updates/h. The gain of striping is therefore measured between schemes at one commit, and the gain of tuning between
commits with one scheme.

One failure on the way: the first end-to-end run crashed every leader in turn at its first plan. Plans were hashed with
the serializer's sorted-key mode, which refuses integer keys. Hashing the decoded value in its mapping order is enough,
because every node hashes what it has decoded and never the received bytes.
