"""Federated training under one-time-pad masks."""
