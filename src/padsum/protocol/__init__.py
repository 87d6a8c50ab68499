"""Messages, policy, scheduling and round state machines. No I/O; time is an argument."""
