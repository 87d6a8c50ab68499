# A resumed snapshot of a hospital's memory repeats its pads

**Found** by an independent reading of the documents, by a model. **Open; no fix is possible inside the process.**

A snapshot holds the boot nonce, the highest round ID, the pads of open rounds and, with devices, the buffered key. Two runs from it
can mask different updates with one pad.

Take a snapshot after a defence's last check and before the masking. Both runs have then passed that check, whatever it asked of the
clock, the disk, the kernel's generation ID or a peer. So a check can only shorten the window. With key servers it already lasts
only from a round's draw to its end. With devices it lasts as long as buffered key lives, and the monotonic clock does not count the
time before the resumption. Only hardware that masks and counts outside the snapshot would close it.

`test_resumed_memory_snapshot_repeats_no_pad` shows it with a fork, as an expected failure. Restore a hospital's disk, never its memory.

## Swap

The systemd unit and the Compose file forbid swap. A daemon that is started by other means may swap pads out.
`mlockall` was tried for that case: as an ordinary user with the usual limit of 8 MiB it fails with ENOMEM right after the imports.
Locking single pads would miss their copies in the TLS and HTTP buffers.
