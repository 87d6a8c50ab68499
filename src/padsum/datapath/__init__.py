"""The path between the hospitals and the leader, without I/O: aggregators, routes and blobs (docs/data-path.md)."""
