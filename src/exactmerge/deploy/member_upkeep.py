"""The care of a running ledger member: its promotion, its space, and a check of its data against the others'."""

import asyncio
import logging
import time
from contextlib import suppress

from msgspec import Struct, field

from exactmerge import failpoints
from exactmerge.deploy.member_calls import SLOW_CALL_S, Calls
from exactmerge.deploy.member_config import MemberConfig
from exactmerge.errors import Unavailable
from exactmerge.rounds.ledger import Snapshot
from exactmerge.server.ledger import etcd_wire as wire
from exactmerge.server.ledger.etcd import EtcdLedger
from exactmerge.server.ledger.etcd_gateway import CallFailed

UPKEEP_S = 2.0
COMPARE_S = 300.0
CROWDED = 0.75  # of the quota

log = logging.getLogger(__name__)


class Status(wire.Reply):
    db_bytes: int = field(default=0, name="dbSize")
    is_learner: bool = field(default=False, name="isLearner")
    errors: list[str] = field(default_factory=list)


class Alarm(Struct):
    member_id: int = field(default=0, name="memberID")
    alarm: str = ""


class Alarms(Struct):
    alarms: list[Alarm] = field(default_factory=list)


class Upkeep:
    def __init__(self, config: MemberConfig, calls: Calls) -> None:
        self._config = config
        self._calls = calls
        self._url = config.seat.client_url

    async def until_damaged(self) -> None:
        """Returns only if this member's data differs from what the others agree on."""
        await self._become_voter()
        compare_at_s = 0.0
        while True:
            with suppress(Unavailable):
                status = await self._status()
                if status.db_bytes > CROWDED * self._config.quota_bytes or "NOSPACE" in "".join(status.errors):
                    await self._make_room(status.header.revision)
                if time.monotonic() > compare_at_s:
                    if await self._outvoted():
                        return
                    compare_at_s = time.monotonic() + COMPARE_S
            await asyncio.sleep(UPKEEP_S)

    async def _status(self) -> Status:
        return await self._calls.call(self._url, "maintenance/status", {}, Status)

    async def _become_voter(self) -> None:
        while True:
            with suppress(CallFailed):
                status = await self._status()
                if not status.is_learner:
                    log.info("serving as voter %x", status.header.member_id)
                    return
                if quorum := await self._calls.quorum(self._config.others):
                    failpoints.reach("before_member_promoted")
                    # etcd refuses until the learner has caught up.
                    learner = {"ID": str(status.header.member_id)}
                    await self._calls.call(quorum.url, "cluster/member/promote", learner, wire.Reply)
            await asyncio.sleep(0.1)

    async def _make_room(self, revision: int) -> None:
        """Compaction frees pages for reuse, so this is needed only after a burst that nears the quota."""
        log.warning("the data is near its quota, so it is compacted and defragmented")
        with suppress(CallFailed):  # Another member may have compacted first.
            compaction = {"revision": str(revision), "physical": True}
            await self._calls.call(self._url, "kv/compaction", compaction, wire.Reply, SLOW_CALL_S)
        await self._calls.call(self._url, "maintenance/defragment", {}, wire.Reply, SLOW_CALL_S)
        if (await self._status()).db_bytes > CROWDED * self._config.quota_bytes:
            log.error("the live data is near the quota; raise quota_bytes in every member's ledger.toml")
            await asyncio.sleep(SLOW_CALL_S)
            return
        # Also the alarms of other members, which may be gone. One that is still full raises its alarm again.
        for raised in (await self._calls.call(self._url, "maintenance/alarm", {}, Alarms)).alarms:
            if raised.alarm == "NOSPACE":
                disarm = {"action": "DEACTIVATE", "memberID": str(raised.member_id), "alarm": raised.alarm}
                await self._calls.call(self._url, "maintenance/alarm", disarm, wire.Reply)

    async def _outvoted(self) -> bool:
        """Compares the keys themselves, since the gateway of older releases cannot reach etcd's hash of them."""
        mine = await self._keys(self._url, 0)
        others: list[Snapshot] = []
        for seat in self._config.others:
            with suppress(Unavailable):
                others.append(await self._keys(seat.client_url, mine.revision))
            if mine in others:
                return False
        return any(others.count(other) > len(self._config.members) // 2 for other in others)

    async def _keys(self, url: str, revision: int) -> Snapshot:
        member = EtcdLedger([url], self._config.tls.client_context() if self._config.tls else None)
        try:
            return await member.snapshot(revision)
        finally:
            await member.close()
