"""The replicated round log and blob store of the coordinators. See docs/replication.md."""
