# A rotation kept a moved server from joining

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A coordinator that holds its own keys was moved, and the authority was rotated before its site ran `padsum join`. That failed with
"has roster version=2, older than the installed version=100001". Repeating the move changed nothing, so the new machine could not be set up.

**Cause.** The old machine stores a rotation's roster in its bundle, which the site copies. `join` refused every returned bundle with an older roster.

**Fix.** `join` accepts such a bundle if the installed roster has the same move and the same key. It takes only the addresses, and keeps the roster,
the trusted authorities and the rotation's certificates. The bundle of an earlier move is still refused.
A repeated move that rewrites the returned bundle was the alternative, but the site would have had to ask the authority for it.

**Test.** `tests/operations/test_moved_coordinator.py`.
