"""An event loop whose clock jumps to the next timer."""

import asyncio


class VirtualLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__()
        self.now, self._selector.select = 0.0, self._advance_time

    def time(self):
        return self.now

    def _advance_time(self, timeout_s):
        self.now += timeout_s
        return []
