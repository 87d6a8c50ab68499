"""Runs the nodes of a federation as processes on this machine."""
