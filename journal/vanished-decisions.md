# A paused site sent updates while its bundle was unavailable

An independent test, by a model, emptied the bundle's directory for 10 s, as an unmounted volume does, with `data/` elsewhere. The paused
site sent 21 updates, because a missing `consent.json` meant "active". A missing `site.toml` lost `require_approval` in the same way.

A running site now pauses when `node.toml`, both files of its decisions, or a `site.toml` that required approval have vanished, and
says so in its status. The [second copy](damaged-consent-file.md) of the decisions and of `require_approval` covers the loss of one
file, also across a restart. A read that fails is now repeated; before, it paused the site until the file changed.

If both copies are deleted while the daemon is stopped, the site looks like one that has never decided anything. The cost is that an
active site also sends nothing while its bundle is away. Tests: `tests/hospital/test_decisions.py`.
