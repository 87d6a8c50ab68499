"""The leader's state machine. `machine.Leader` is the entry point."""
