"""Base classes of the errors whose messages are written for users."""


class PadsumError(Exception):
    """An operational error. The command line prints its message and exits with 1."""


class ConfigError(PadsumError):
    """A setting is invalid. The message names the key and its value; the command line exits with 2."""
