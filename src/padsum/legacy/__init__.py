"""Readers of what earlier releases have stored.

They return plain values in the current format and import no live type, so a change of the live code cannot alter them.
"""
