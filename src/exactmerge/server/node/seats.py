"""What a node learns from the members' supervisors: where the ledger's seats are now, and whether it is recovered."""

import asyncio
import logging
import os
import ssl
from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from pathlib import Path
from weakref import WeakSet

from exactmerge.durable import write_private
from exactmerge.errors import Refused
from exactmerge.server.ledger import supervisors
from exactmerge.server.ledger.etcd import EtcdLedger
from exactmerge.server.ledger.etcd_gateway import Gateway
from exactmerge.server.replica.mirror import NEW_LEDGER, Mirror

MOVED_TO = "_EXACTMERGE_LEDGER_MOVED_TO"  # the variable in which a node that starts afresh keeps the new URLs
LEARNT = "ledger-hosts.txt"  # in its data folder, for a start with settings that are behind the seats, or ahead
LOOK_S = 2.0
LOOKS_WHILE_WELL = 5  # between two questions, once the charter has changed. A supervisor may hear of that later.

log = logging.getLogger(__name__)


class Seats:
    def __init__(self, configured: Sequence[str], tls: ssl.SSLContext | None, data: Path) -> None:
        self._given = [*configured, *os.environ.get(MOVED_TO, "").split()]
        self._file, self._learnt = data / LEARNT, list[str]()
        with suppress(OSError, ValueError):
            self._learnt = self._file.read_text().split() if configured else []
        self._tls, self._gateway, self._ledgers = tls, Gateway(tls), WeakSet[EtcdLedger]()

    @property
    def urls(self) -> list[str]:
        return list(dict.fromkeys([*self._given, *self._learnt]))

    def ledger(self) -> EtcdLedger:
        """A client that follows the seats."""
        self._ledgers.add(ledger := EtcdLedger(self.urls, self._tls))
        return ledger

    async def await_a_recovery(self) -> bool:
        """Whether their ledger, which is empty, is to get an earlier one's facts."""
        return await supervisors.is_recovered(self._gateway, self.urls)

    async def follow(self, mirror: Mirror) -> None:
        """A replaced host gets no new settings. It may have the only copies, and needs the ledger to hand them on."""
        seen, looks, has_learnt = None, count(), False
        while True:
            await asyncio.sleep(LOOK_S)
            if mirror.problem and (urls := await supervisors.moved_to(self._gateway, self.urls)):
                os.environ[MOVED_TO] = " ".join([*os.environ.get(MOVED_TO, "").split(), *urls])
                raise Refused(f"the ledger has moved to {', '.join(urls)}", NEW_LEDGER)
            charter = mirror.view.raw.get(supervisors.CHARTER)
            is_due = charter != seen or (charter and not next(looks) % LOOKS_WHILE_WELL)
            if self._given and (is_due or mirror.problem or not has_learnt):
                seen, looks = charter, looks if charter == seen else count()
                has_learnt = await self._follow_moves()

    async def _follow_moves(self) -> bool:
        """Returns whether a voting member has answered."""
        found = await supervisors.members(self._gateway, self._given, self._learnt)
        can_move = len(found) > 1  # Only a recovery moves an only member's seat.
        if (learnt := sorted(each.url for each in found if can_move or each.url not in self._given)) != self._learnt:
            self._learnt = learnt
            try:
                await asyncio.to_thread(write_private, self._file, "\n".join(learnt))
            except OSError as error:
                log.warning("it cannot note the ledger's new hosts, so give it its current node.toml: %s", error)
        for ledger in list(self._ledgers):
            ledger.use([each.url for each in found if not each.is_standby], [each.url for each in found])
        return any(each.state == "voting" for each in found)

    async def close(self) -> None:
        await self._gateway.close()
