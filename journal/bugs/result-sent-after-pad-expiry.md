# A suspended hospital sent a result after its pads had expired

An earlier independent check had noted it in this journal, and a model that read the journal listed it as a bug. No run showed it.
The last check of a pad's expiry followed the arithmetic. The record's fsync, the queue of a slow line and a `Resend` all came later,
so a SIGSTOP or a hung disk there carried an upload or a share past the expiry.

Each masked message now carries the expiry of its first pad. `MaskedSender` compares it with the clock wherever it checks consent
([the list of paths](update-sent-after-decision.md)), last before each write to the socket. A suspension between that comparison and
the system call remains possible, as does a delay in the network; no check in the sender can exclude either.

It costs a reconnection if the pads expire during an upload, whose round has timed out by then.
Test: `test_suspension_past_a_pads_expiry_stops_its_message`.

The new check also stops the two planted bugs that remove the checks after the arithmetic, so they now remove both. An independent check, by a model, noticed that no
test then covered the earlier checks alone; `test_pads_that_expire_during_the_arithmetic_give_no_result` does.
