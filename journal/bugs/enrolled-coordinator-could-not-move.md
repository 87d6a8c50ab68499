# A coordinator that holds its own keys could not be moved

**Found** by an independent test of the operators' tools, by a model. After the printed steps, the coordinator listened on its old
port and stayed unreachable.

**Cause.** The steps assumed that the authority has the whole bundle. Without the private key, the start advised `padsum join`,
which kept the site's `node.toml` with the old addresses.

**Fix.** `join` replaces each address that the received roster lists as a coordinator's former one, and for the moved coordinator
its listen addresses. Copying the whole file was rejected, since it drops the site's settings. The steps name `join`.

**Cost.** Such a `join` writes `node.toml` anew, without its comments.

**Test.** `test_join_gives_enrolled_coordinators_the_new_addresses_and_keeps_their_settings`.
