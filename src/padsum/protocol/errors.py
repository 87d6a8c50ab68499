"""Errors of the round protocol."""

from padsum.errors import PadsumError


class ProtocolError(PadsumError):
    """A message is malformed, unauthorized or against this node's policy. It is refused and changes nothing."""


class LogError(PadsumError):
    """An entry cannot follow the log's current state."""
