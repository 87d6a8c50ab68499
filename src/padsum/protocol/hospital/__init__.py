"""A hospital's state machine. `machine.Hospital` is the entry point."""
