"""The slots of a connection's large frames, of which larger frames leave some to smaller ones."""

from collections.abc import Iterable

# A frame's size class is the number of these that it exceeds.
_CLASS_LIMITS_BYTES = (2**19, 2**21, 2**23, 2**25, 2**27)


def _get_size_class(size_bytes: int) -> int:
    return sum(size_bytes > limit_bytes for limit_bytes in _CLASS_LIMITS_BYTES)


class SlotPool:
    """Size class k and the higher ones leave k slots free, so a frame waits only for one of at most its own class."""

    def __init__(self, slots: Iterable[int]) -> None:
        self._free_slots = list(slots)
        # By occupied slot.
        self._size_classes: dict[int, int] = {}

    def has_slot(self, size_bytes: int) -> bool:
        classes = self._size_classes.values()
        slot_count = len(self._free_slots) + len(classes)
        return not classes or all(
            sum(item >= size_class for item in classes) < slot_count - size_class
            for size_class in range(_get_size_class(size_bytes) + 1)
        )

    def acquire_slot(self, size_bytes: int) -> int:
        """This needs `has_slot`."""
        self._size_classes[slot := self._free_slots.pop()] = _get_size_class(size_bytes)
        return slot

    def release_slot(self, slot: int) -> None:
        del self._size_classes[slot]
        self._free_slots.append(slot)
