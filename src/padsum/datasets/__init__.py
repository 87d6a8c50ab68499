"""Embedded data sets: the stored format, import from image files, checks and synthetic data."""
