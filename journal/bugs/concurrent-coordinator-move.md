# `move-coordinator` undid a concurrent change

**Found by** an independent test of the admitted weaknesses, by a model. While one move waited for the status, another
command committed. Both exited with 0, and the other one's address was lost, or the move ended in an `IndexError`.

**Cause.** The command read `federation.toml` before it took the lock, and rewrote every endpoint of the roster from it.

**Fix.** Each command that writes a bundle or the federation file reads that file again under the lock. It changes only
the endpoint that it is about.

**Test.** `test_move_keeps_a_change_made_after_the_authority_was_loaded`.
