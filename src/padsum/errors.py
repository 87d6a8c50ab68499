"""Base classes of the errors whose messages are written for users, and two common checks."""


class PadsumError(Exception):
    """An operational error. The command line prints its message and exits with 1."""


class ConfigError(PadsumError):
    """A setting is invalid. The message names the key and its value; the command line exits with 2."""


def check_format_version(
    source: object, version: object, expected_version: object, error_type: type[PadsumError] = PadsumError
) -> None:
    """Refuse a stored format that this program does not read. `source` names the file or the object."""
    if version != expected_version:
        raise error_type(f"{source}: format_version={version!r} is not supported; expected {expected_version!r}")


def check_range(key: str, value: float, minimum: float, maximum: float) -> None:
    """Raise ConfigError unless `minimum <= value <= maximum`. NaN fails."""
    if not minimum <= value <= maximum:
        raise ConfigError(f"{key}={value} is not between {minimum} and {maximum}")
