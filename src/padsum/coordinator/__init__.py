"""The coordinator daemon: hospital sessions, leadership, replication and operator calls."""
