"""Errors of the masking layer. Messages never contain key material or update values."""

from padsum.errors import PadsumError


class MaskingError(PadsumError, ValueError):
    """Base class of every refusal by the masking layer."""


class FieldError(MaskingError):
    """No supported field fits the parameters, or a value lies outside the field."""


class PadError(MaskingError):
    """A pad cannot be used."""


class PadConsumedError(PadError):
    """The pad has already been consumed or destroyed."""


class PadExpiredError(PadError):
    """The pad's lifetime has ended."""


class PadRejectedError(PadError):
    """The pad is one of the few bit strings that rejection sampling discards."""


class TagError(MaskingError):
    """An upload or a response has wrong symbols."""


class SelfCheckError(MaskingError):
    """Two computations from the same input differ, so this machine is faulty."""


class ChecksumError(MaskingError):
    """A decoded sum does not match the checksum that it carries."""


class MaskedSumError(ChecksumError):
    """A decoded sum fails its tags. Every upload and response has passed its own, so a coordinator is faulty."""


class SchemeError(MaskingError):
    """A layout, a skip list or an array shape is invalid for the scheme."""


class UnsafeParticipantsError(SchemeError):
    """Unmasking this participant list would reveal more than its sum."""
