"""Example trainers to copy and adapt."""
