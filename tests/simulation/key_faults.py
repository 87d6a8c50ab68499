"""One hospital's failed calls to the key servers, as the product's client reports them."""

import asyncio

from padsum.keys.endpoint import MAX_PROBE_TIMEOUT_S
from tests.simulation.keys import KeyClient


class FaultyKeyClient(KeyClient):
    """The first hung call takes the client's timeout. From then on its links count as failed, like refused ones."""

    _is_unresponsive = False

    def _can_reach(self, link):
        return not (self._process.machine.refused_call or self._is_unresponsive) and super()._can_reach(link)

    async def _wait_for_network(self):
        if self._process.machine.has_hung_key_calls and not self._is_unresponsive:
            await asyncio.sleep(MAX_PROBE_TIMEOUT_S)
        self._is_unresponsive = self._process.machine.has_hung_key_calls
        await super()._wait_for_network()

    def list_problems(self):
        return []
