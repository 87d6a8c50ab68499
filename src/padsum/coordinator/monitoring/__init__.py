"""Builds the status of the federation and its health verdict."""
