"""Finite-field arithmetic, one-time pads and the two masking schemes. No I/O."""
