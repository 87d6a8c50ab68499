# A paused site sent updates while its bundle was unavailable

An independent test, by a model, emptied the bundle's directory for 10 s, as an unmounted volume does, with `data/` elsewhere. The paused
site sent 21 updates, because a missing `consent.json` meant "active". A missing `site.toml` lost `require_approval` in the same way.

A running site now pauses when `node.toml`, both files of its decisions, or a `site.toml` that required approval have vanished, and
says so in its status. The [second copy](damaged-consent-file.md) of the decisions and of `require_approval` covers the loss of one
file, also across a restart. A read that fails is now repeated; before, it paused the site until the file changed.

Two more cases were leads of a later test by a model, and both reproduced in unit tests.

- **Both copies were deleted while the daemon was stopped,** and the site looked like one that had never decided anything. Each
  decision now also writes the empty file `has-decisions`. With only that left, the daemon does not start, and the next decision
  starts from a pause. The data directory was no place for it, because a decision needs no daemon.
- **`site.toml` lost its `require_approval` line,** and the default turned it off. A missing key now has the value of the copy.
  A running daemon updates the copy within 2 s of an edit; before, only its next start did.

The cost is that an active site also sends nothing while its bundle is away, and that deleting the line no longer turns the setting
off. A bundle that is restored as a whole has the decisions of its backup. Tests: `tests/hospital/test_decisions.py`,
`test_approval_setting_that_is_edited_while_the_daemon_runs_is_copied`.
