"""Elections, commits, catch-up and recovery of one replica, as a state machine without I/O."""
