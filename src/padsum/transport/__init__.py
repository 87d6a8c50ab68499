"""Mutual TLS, framed connections and request/reply calls."""
