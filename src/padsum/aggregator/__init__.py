"""Runs an aggregator on sockets and timers: inside every coordinator, and as a node of its own."""
