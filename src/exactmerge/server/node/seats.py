"""What a node learns from the members' supervisors, when the ledger itself cannot tell it."""

import asyncio
import os
import ssl
from collections.abc import Sequence

from exactmerge.errors import Refused
from exactmerge.server.ledger import supervisors
from exactmerge.server.ledger.etcd_gateway import Gateway
from exactmerge.server.replica.mirror import NEW_LEDGER, Mirror

MOVED_TO = "_EXACTMERGE_LEDGER_MOVED_TO"  # the variable in which a node that starts afresh keeps the new URLs
LOOK_S = 2.0


class Seats:
    def __init__(self, configured: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self.urls = [*configured, *os.environ.get(MOVED_TO, "").split()]
        self._gateway = Gateway(tls)

    async def await_a_recovery(self) -> bool:
        """Whether their ledger, which is empty, is to get an earlier one's facts."""
        return await supervisors.is_recovered(self._gateway, self.urls)

    async def follow(self, mirror: Mirror) -> None:
        """A replaced host gets no new settings. It may have the only copies, and needs the ledger to hand them on."""
        while True:
            await asyncio.sleep(LOOK_S)
            if mirror.problem and (urls := await supervisors.moved_to(self._gateway, self.urls)):
                os.environ[MOVED_TO] = " ".join([*os.environ.get(MOVED_TO, "").split(), *urls])
                raise Refused(f"the ledger has moved to {', '.join(urls)}", NEW_LEDGER)

    async def close(self) -> None:
        await self._gateway.close()
