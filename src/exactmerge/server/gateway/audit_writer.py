"""Writes the lines of the log that come with no change: reads, refusals, and calls that found no quorum."""

import asyncio
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from itertools import islice
from operator import attrgetter

from exactmerge.errors import Unavailable
from exactmerge.flow.rationing import Rations
from exactmerge.formats.api import Action
from exactmerge.formats.chain import identity
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.review.obstacles import listed
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.audit_log import Actor
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.store.blobs import Store

UNLOGGED = "unlogged.json"
SAME_READ_S = 300.0  # An export or an audit makes thousands of requests. One line stands for its repeats this long.
NOTE_S = 2.0  # for which a refusal waits for its line
SITES_A_LINE = 100

Reading = tuple[Actor, str, str]  # with the action and its subject


def _unless_logged(view: View, lines: list[Action]) -> Transaction | None:
    """A write whose outcome was not known may have landed."""
    times = {line.time for line in lines}
    known = {identity(line) for line in view.log.values() if line.time in times}
    return audit_log.adding(erasure.without_erased(view, line) for line in lines if identity(line) not in known)


def _unless_repeated(view: View, line: Action) -> Transaction | None:
    """A read goes through many nodes, and lines are written one at a time."""
    said = attrgetter("action", "detail", "actor", "address", "forwarded_for")
    recent = (said(other) for other in view.log.values() if abs(other.time - line.time) < SAME_READ_S)
    return None if said(line) in recent else audit_log.adding([erasure.without_erased(view, line)])


class AuditWriter:
    def __init__(self, store: Store) -> None:
        self._store, self._rations = store, Rations()
        self._logged: dict[tuple[Reading, object], float] = {}  # when, oldest first
        self._wanted: dict[Reading, dict[object, str]] = {}
        self._reading, self._flushing, self._saving = asyncio.Lock(), asyncio.Lock(), asyncio.Lock()
        self._saved: list[Action] = []
        with suppress(OSError):
            self._saved = store.memory.folder.load(UNLOGGED, list[Action]) or []
        self._waiting = list(self._saved)

    def _new(self, reading: Reading, things: Mapping[object, str]) -> dict[object, str]:
        while self._logged and self._logged[oldest := next(iter(self._logged))] < host.now() - SAME_READ_S:
            del self._logged[oldest]
        return {thing: site for thing, site in things.items() if (reading, thing) not in self._logged}

    async def log_read(self, actor: Actor, action: str, subject: str, things: Mapping[object, str]) -> None:
        """Returns once the ledger has the line. Each thing comes with its site, if any. Those that wait share lines."""
        reading = actor, action, subject
        while own := self._new(reading, things):
            self._wanted.setdefault(reading, {}).update(own)
            async with self._reading:
                if not self._new(reading, own):
                    continue
                wanted = iter(self._new(reading, own | self._wanted.pop(reading, {})).items())
                batch = dict(islice(wanted, SITES_A_LINE))
                sites = listed([site for site in batch.values() if site], SITES_A_LINE)
                line = actor.sign(Action(host.wall(), action, f"{subject} {sites}".strip()))
                await self._store.mirror.transact(partial(_unless_repeated, line=line))
                self._logged.update({(reading, thing): host.now() for thing in batch})

    async def note(self, line: Action, has_quorum: bool) -> None:
        """For what must be answered in any case. Until the ledger has the line, it waits on this node's disk."""
        if self._rations.admit(line, host.now()):
            self._waiting.append(line)
            await asyncio.wait([spawn(self.flush() if has_quorum else self._save())], timeout=NOTE_S)

    async def flush(self) -> None:
        self._waiting += self._rations.counts(host.now(), host.wall())
        store = self._store
        async with self._flushing:
            with suppress(Unavailable):
                # A node that has not joined may have a ledger that is not migrated yet.
                while (
                    (lines := self._waiting[: audit_log.AT_ONCE])
                    and store.holdings.incarnation
                    and not store.mirror.problem
                ):
                    await store.mirror.transact(partial(_unless_logged, lines=lines))
                    del self._waiting[: len(lines)]
        await self._save()

    async def save_last(self) -> None:
        self._waiting += self._rations.counts(host.now(), host.wall(), is_last=True)
        await self._save()

    async def _save(self) -> None:
        async with self._saving:
            if (lines := list(self._waiting)) != self._saved:
                with suppress(Unavailable):  # The next flush tries again.
                    await self._store.disk.wait_for(partial(self._store.memory.folder.save, UNLOGGED, lines))
                    self._saved = lines
