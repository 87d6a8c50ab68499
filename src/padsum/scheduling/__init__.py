"""When a round opens, and with which layout. No I/O; time is an argument."""
