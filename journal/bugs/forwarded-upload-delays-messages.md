# An upload that an aggregator forwarded whole delayed its other messages

**Found by** the author of the [flow control](../decisions/flow-control.md), a model, who left it as an expected failure.

**Cause.** A faulty upload, and every upload at a quarantined aggregator, went to the leader as an urgent frame, ahead of all later heartbeats and confirmations. So did uploads and responses up to 128 KiB, from any number of hospitals.

**Fix.** From 16 KiB on, both travel in their round's stream, under the flow control of large responses. A hospital's later report can now pass its upload on this link, as it already could on the hospital's own line.
An upload [names its import](upload-is-attributed-to-later-import.md) for that reason.

**Cost.** Such a message is a frame of its own instead of a part of a batch. The parts of a resumed upload are smaller, and remain urgent.

**Test.** `test_upload_that_an_aggregator_forwards_whole_delays_no_other_message`.
