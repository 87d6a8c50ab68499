"""Frozen feature extractors that embed each image once."""
