"""Differential privacy: accounting, secret noise and the durable budget of a hospital."""
