# The status blamed the links for a key server's unencrypted replies

**Found by** an [independent check](../decisions/check-of-reply-encryption.md), by a model.

**How it showed.** A key server of 0.5.0 was started after the commit of cluster version 2. Like a proxy that removes `Padsum-Reply-Secret`, it left the replies unencrypted, and the hospitals rightly took no key.
The status said that 66 links generate no key, and to check the fibres. In one run it did not name the server. In another, 4 of 12 hospitals named it.

**Cause.** Such a reply counted only as an unreachable server, and the next reply to a probe ended that problem. A test had failed now and then for that reason, and had been made to await the probe.

**Fix.** It also counts as an error reply, until a reply on a socket is valid or the hospital no longer asks for encryption. The rerun named the server in all eight samples, and no dead link.

The first attempt ended the problem only at a valid reply. After a return to 0.5.0 before the commit it remained, since a hospital that reports no stock then uses no socket.

**Test.** `test_unencrypted_replies_remain_a_problem_until_a_call_succeeds`. `test_unencrypted_reply_gives_no_pad` no longer awaits the probe.
