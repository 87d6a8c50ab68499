"""Moved to padsum.operations.ports."""

from padsum.operations.ports import PortAllocator as PortAllocator
