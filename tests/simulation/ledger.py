"""The ledger as its contract describes it: one history, late and lost messages, leases, and watches that lag."""

import asyncio
from bisect import bisect_right
from collections.abc import AsyncGenerator, Callable, Sequence
from dataclasses import dataclass
from functools import partial

from exactmerge.errors import Unavailable
from exactmerge.formats.api import LedgerMember
from exactmerge.rounds.state.ledger import Change, Guard, Is, Put, Reached, Snapshot, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.bounds import CALL_DEADLINE_S, check_transaction
from tests.simulation.network import Network
from tests.simulation.world import Hardware, Lane, Machine, Process

COMMIT_S = 0.003  # for a quorum of members to sync
WRITES_PER_S = 5000.0
EVENTS_PER_S = 150_000.0  # to all watches together
EVENT_S = 20e-6  # for a node's loop to decode and apply one
CLIENT_TURNS = 3  # of the loop, that the client's tasks add to each call. On a busy loop they are most of its time.
STUCK_WATCH_S = 1.6  # after which a node's probes show that its watch is dead


@dataclass
class Lease:
    ttl_s: int
    ends_at: float


class Ledger:
    """The members, as one machine."""

    def __init__(self, network: Network) -> None:
        self.network, self.world, self.random = network, network.world, network.world.random_for("ledger")
        self.machine = Machine(self.world, "ledger", Hardware())
        self.revision, self.compacted = 1, 0
        self.entries: dict[str, Change] = {}
        self.history: list[Change] = []
        self.watches: dict[Watch, None] = {}
        self.writes, self.events = Lane(), Lane()
        # Faults.
        self.outages = 0  # While there is one, no quorum answers.
        self.lost_replies = 0.0  # their share
        self.lag_s: dict[Machine, float] = {}  # of a node's watch and snapshots, as at a member that is behind
        self._leases: dict[int, Lease] = {}
        self._leased: dict[str, int] = {}
        self._stalled: list[Callable[[], None]] = []
        self._view, self._viewed = View(), 0

    def view(self) -> View:
        """The truth, for a scenario."""
        if changes := self.history[self._viewed :]:
            self._view.apply(changes)
            self._viewed = len(self.history)
        return self._view

    def lose_quorum(self) -> None:
        self.outages += 1

    def regain_quorum(self) -> None:
        """A new leader gives every lease its whole time again. Writes that were under way may yet land."""
        self.outages -= 1
        for lease in self._leases.values():
            lease.ends_at = self.world.now + lease.ttl_s
        stalled, self._stalled = self._stalled, []
        for request in stalled:
            if self.random.random() < 0.5:
                self.serve(request)

    def serve(self, request: Callable[[], None]) -> None:
        if self.outages:
            self._stalled.append(request)
        else:
            request()

    def commit(self, transaction: Transaction) -> int | None:
        if not all(map(self._holds, transaction.guards)):
            return None
        if any(isinstance(write, Put) and write.lease not in (0, *self._leases) for write in transaction.writes):
            raise Unavailable("the lease has expired")
        values: dict[str, bytes | None] = {}
        for write in transaction.writes:
            if isinstance(write, Put):
                values[write.key], self._leased[write.key] = write.value, write.lease
            elif write.prefix:
                values |= {key: None for key in self.entries if key.startswith(write.key)}
            elif write.key in self.entries:
                values[write.key] = None
        self._apply(values)
        return self.revision

    def snapshot(self, lag_s: float) -> Snapshot:
        if not lag_s:
            return Snapshot(self.revision, list(self.entries.values()))
        revision = max(1, self.revision - self.random.randrange(8))
        entries = {change.key: change for change in self.history if change.revision <= revision}
        return Snapshot(revision, [change for change in entries.values() if change.value is not None])

    def excerpt(self, revision: int, prefixes: tuple[str, ...], guards: Sequence[Guard]) -> list[Change] | None:
        if not (self.compacted <= revision <= self.revision and all(map(self._holds, guards))):
            return None
        past = {each.key: each for each in self.history if each.revision <= revision and each.key.startswith(prefixes)}
        return [change for change in past.values() if change.value is not None]

    def grant(self, ttl_s: int) -> int:
        number = 1 + next(self.world.numbers)
        self._leases[number] = Lease(ttl_s, self.world.now + ttl_s)
        self._expire(number)
        return number

    def renew(self, number: int) -> int | None:
        if lease := self._leases.get(number):
            lease.ends_at = self.world.now + lease.ttl_s
        return lease and self.revision

    def compact(self, revision: int) -> None:
        self.compacted = max(self.compacted, revision)

    def _holds(self, guard: Guard) -> bool:
        if isinstance(guard, Is):
            return guard.revision == (self.entries[guard.key].revision if guard.key in self.entries else 0)
        if isinstance(guard, Reached):
            return guard.key in self.entries and self.entries[guard.key].revision >= guard.revision
        later = self.history[bisect_right(self.history, guard.after, key=lambda change: change.revision) :]
        return not any(change.key.startswith(guard.prefix) and change.key in self.entries for change in later)

    def _apply(self, values: dict[str, bytes | None]) -> None:
        self.revision += bool(values)
        for key, value in values.items():
            self.history.append(change := Change(key, value, self.revision))
            self.entries[key] = change
            if value is None:
                del self.entries[key], self._leased[key]
        for watch in list(self.watches):
            watch.wake()

    def _expire(self, number: int) -> None:
        if self.outages or self.world.now < self._leases[number].ends_at:
            # etcd looks for expired leases twice a second.
            self.world.at(
                max(self.world.now, self._leases[number].ends_at) + self.random.random() / 2, self._expire, number
            )
        else:
            del self._leases[number]
            self._apply({key: None for key, lease in self._leased.items() if lease == number})


class Watch:
    def __init__(self, ledger: Ledger, process: Process, after: int) -> None:
        self._ledger, self._process, self._after = ledger, process, after
        self._position = bisect_right(ledger.history, after, key=lambda change: change.revision)
        self._is_due = False
        self.batches: asyncio.Queue[list[Change] | Unavailable] = asyncio.Queue()
        ledger.watches[self] = None
        self.wake()

    def wake(self) -> None:
        ledger, machine = self._ledger, self._process.machine
        if self._process.is_dead:
            del ledger.watches[self]
        elif not self._is_due and self._position < len(ledger.history):
            self._is_due = True
            sent_at = max(ledger.world.now, ledger.events.free_at) + ledger.lag_s.get(machine, 0.0)
            ledger.world.at(sent_at + ledger.network.delay_s(ledger.machine, machine), self._deliver, ledger.world.now)

    def _deliver(self, since: float) -> None:
        ledger, process, now = self._ledger, self._process, self._ledger.world.now
        if not ledger.network.joins(ledger.machine, process.machine):
            if now < since + STUCK_WATCH_S:
                ledger.world.after(STUCK_WATCH_S / 4, self._deliver, since)
            else:
                process.tell(self.batches.put_nowait, Unavailable("the ledger's watch is stuck", "no_quorum"))
        elif self._after + 1 < ledger.compacted:
            process.tell(self.batches.put_nowait, Unavailable("the ledger's history was compacted"))
        else:
            changes = ledger.history[self._position :]
            self._position, self._after, self._is_due = len(ledger.history), ledger.revision, False
            ledger.events.take(now, len(changes), EVENTS_PER_S)
            process.spend(EVENT_S * len(changes))
            process.tell(self.batches.put_nowait, changes)


class Connection:
    """One node's way to the ledger. A call that has timed out may still land."""

    def __init__(self, ledger: Ledger, process: Process) -> None:
        self._ledger, self._process = ledger, process

    async def commit(self, transaction: Transaction) -> int | None:
        check_transaction(transaction)
        return await self._call(self._ledger.commit, transaction, is_write=True)

    async def snapshot(self) -> Snapshot:
        return await self._call(self._ledger.snapshot, self._ledger.lag_s.get(self._process.machine, 0.0))

    async def excerpt(self, revision: int, prefixes: Sequence[str], guards: Sequence[Guard]) -> list[Change] | None:
        return await self._call(partial(self._ledger.excerpt, revision, tuple(prefixes)), guards)

    async def watch(self, after: int) -> AsyncGenerator[list[Change], None]:
        watch = Watch(self._ledger, self._process, after)
        try:
            changes = []
            while not isinstance(batch := await watch.batches.get(), Unavailable):
                changes += batch
                if watch.batches.empty():  # As from a socket, all that has come is read at once.
                    yield changes
                    changes = []
            raise batch
        finally:
            self._ledger.watches.pop(watch, None)

    async def grant(self, ttl_s: int) -> int:
        return await self._call(self._ledger.grant, ttl_s, is_write=True)

    async def renew(self, lease: int) -> int | None:
        return await self._call(self._ledger.renew, lease)

    async def compact(self, revision: int) -> None:
        await self._call(self._ledger.compact, revision, is_write=True)

    async def members(self) -> list[LedgerMember]:
        return []

    def suspect(self) -> None:
        self._ledger.lag_s.pop(self._process.machine, None)

    async def close(self) -> None:
        """There is nothing to close."""

    async def _call(self, operation: Callable, argument: object, is_write: bool = False):
        ledger, process, world, network = self._ledger, self._process, self._ledger.world, self._ledger.network
        here, there, answer = process.machine, ledger.machine, process.create_future()

        def send() -> None:
            arrives_at = world.now + network.delay_s(here, there)
            if is_write:
                arrives_at = ledger.writes.take(arrives_at, 1, WRITES_PER_S) + COMMIT_S * (0.5 + ledger.random.random())
            if not process.is_dead:
                world.at(arrives_at, ledger.serve, perform)

        def perform() -> None:
            try:
                outcome = operation(argument)
            except Unavailable as error:
                outcome = error
            if ledger.lost_replies and ledger.random.random() < ledger.lost_replies:
                outcome = Unavailable("the connection to the ledger was cut")
            network.when_passing(there, here, lambda: world.after(network.delay_s(there, here), reply, outcome))

        def reply(outcome: object) -> None:
            process.tell(lambda: answer.done() or answer.set_result(outcome))

        process.call_soon(network.when_passing, here, there, send)
        timer = process.call_later(CALL_DEADLINE_S, reply, Unavailable("no ledger quorum answers", "no_quorum"))
        try:
            outcome = await answer
            process.spend(here.hardware.request_s)
            for _ in range(CLIENT_TURNS):
                await asyncio.sleep(0)
        finally:
            timer.cancel()
        if isinstance(outcome, Unavailable):
            raise outcome
        return outcome
