"""A node's copy of the ledger, and the one way in which it writes to the ledger."""

import asyncio
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import aclosing, suppress
from contextvars import ContextVar
from dataclasses import dataclass, field

from msgspec.structs import replace

from exactmerge import failpoints
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.flow.constants import BATCH_WAIT_S, RETURN_S
from exactmerge.rounds.ages import Age, Which, is_reopened
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state import audit_log, key_of, lineage
from exactmerge.rounds.state.checksums import DamagedFact, with_checksums
from exactmerge.rounds.state.facts import BlobId, Member
from exactmerge.rounds.state.ledger import Change, Ledger, Put, Transaction
from exactmerge.rounds.state.lineage import NOWHERE, STRETCH, Position
from exactmerge.rounds.state.tables import check_declared
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Signal, spawn
from exactmerge.server.replica import resuming
from exactmerge.server.replica.commits import Committer

LAG_S = 3.0  # A watch that does not move for this long, while it is known to be behind, is started afresh.
RETRY_S = 0.2  # after a return to the ledger that failed or did not last
CONFIRM_EVERY_S = 1.0
AWAY_S = 3.0  # without a write to the ledger, after which the node asks the others what it has missed
CURRENT_FOR_S = 30.0  # A node that has been out of touch for longer may have missed a revoked token.
ATTEMPTS, SHARED_ATTEMPTS = 20, 3  # After those that are shared, a write goes alone, and no other can fail it.
MILESTONES = {"model", "policy", "held", "asked", "version"}
# A wake-up costs more than a dozen changes. So in a rush of uploads the watch is left to gather some, unless it is
# behind or a caller waits for it.
RUSH_TABLES, RUSH_CHANGES = {"entry", "blob", "training", "beat", "alive", STRETCH}, 256
NEW_LEDGER = "new_ledger"  # the code with which a node stops, to start afresh
ACTOR = ContextVar("actor", default=lambda: audit_log.Actor(audit_log.NODE))  # whose request the task serves

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Signals:
    """For one model, so that an idle one costs nothing however busy the others are. Both fire when the nodes change."""

    changed: Signal = field(default_factory=Signal)  # any of its keys, but not its blobs' holders
    milestone: Signal = field(default_factory=Signal)  # its round or policy: thousands of long polls wait on it


class _Behind(Unavailable):
    """The witness objects to the ledger, or to the member that it was read from."""


class Mirror:
    def __init__(self, ledger: Ledger, node: str, witness: Witness) -> None:
        self.ledger = ledger
        self.view = View()
        self.problem: str | None = "the node has not read the ledger yet"
        self.detail = ""  # of the problem. It may name models and sites, so it is for the admin and the log.
        self.is_refusing = False  # from when it finds the ledger behind, until it has read one that is not
        self.confirmed_at = 0.0  # monotonic time at which a write last showed the view to be current
        self.members: dict[str, Member] = {}  # of the last ledger that it read, even one that it refuses
        self.returns = 0  # how often it has begun a watch, or reached the ledger after being away
        self.is_alone = True  # from its start or a long absence, until enough other nodes have said what they saw
        self.ask_others: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)  # if it has returned
        self.changed = Signal()
        self.milestone = Signal()  # only for changes of any model's round, and of the nodes
        self.milestones = 0  # how often that has fired
        self._signals: dict[str, Signals] = {}
        self._ages: dict[str, Age] = {}
        self.openings: dict[Which, float] = {}  # of rounds, by this node's own time of day, as its last run noted them
        self._node, self._witness = node, replace(witness, node=node)
        self._stretch, self._written = host.token(6), NOWHERE  # its last write, until the view shows it
        self._committer = Committer(self._send, lambda key: self.view.revision_of(key))
        self._absent_since: dict[str, float] = {}
        self._awaited: Counter[str] = Counter()  # the hashes of blobs that work is waiting for a holder of
        self._holders_changed = Signal()  # of those blobs, or the nodes
        self._rush = 0  # changes that uploads and their copies have made since anything else happened
        self._touched: dict[str, None] = {}
        self._reaching, self._wanted = 0, Signal()  # callers that wait for a revision
        self._following: asyncio.Task[None] | None = None
        self._may_resume, self._watched_from = False, 0
        self._next_sync: asyncio.Task[None] | None = None
        self._syncing, self._logging = asyncio.Lock(), asyncio.Lock()
        self.syncs_begun = self._last_synced = 0

    @property
    def witness(self) -> Witness:
        view, written = self.view, self._written
        if view.position == written == NOWHERE or not view.raw:  # A position means nothing without its ledger's id.
            return self._witness
        retired = tuple(sorted({*self._witness.retired, *view.founding.replaces}))
        return replace(Witness.of(view), retired=retired, written=written, node=self._node, heard=self.heard)

    @property
    def position(self) -> Position:
        """The last write that this node knows of."""
        return self.view.position if self._written == NOWHERE else self._written

    @property
    def heard(self) -> tuple[Witness, ...]:
        return self._witness.heard

    def hear(self, others: Iterable[Witness]) -> None:
        """From now on, only a ledger that has what these nodes last saw is used."""
        last = {each.node: replace(each, heard=()) for each in (*self.heard, *others)}
        self._witness = replace(self._witness, heard=tuple(last.values()))
        self._read_afresh()

    def retire(self, ledgers: Iterable[str]) -> None:
        """From now on, nothing is written to these ledgers."""
        self._witness = replace(self._witness, retired=tuple(sorted({*self._witness.retired, *ledgers})))
        if self.view.founding.id in self._witness.retired:
            self._read_afresh()

    @property
    def writes_waiting(self) -> int:
        return self._committer.waiting

    @property
    def is_in_a_rush(self) -> bool:
        return self._rush > RUSH_CHANGES

    @property
    def whole_problem(self) -> str | None:
        return f"{self.problem} ({self.detail})" if self.problem and self.detail else self.problem

    async def run(self) -> None:
        while True:
            self._following, began, returns = asyncio.create_task(self._follow()), host.now(), self.returns
            try:
                await asyncio.wait([self._following])
            finally:
                self._following.cancel()
            error = None if self._following.cancelled() else self._following.exception()
            problem = str(error or "the ledger's watch fell out of step")
            detail = error.detail if isinstance(error, DamagedFact) else ""
            is_news, self.problem, self.detail = (problem, detail) != (self.problem, self.detail), problem, detail
            self.is_refusing |= isinstance(error, _Behind)
            if is_news:
                log.warning("returning to the ledger: %s", self.whole_problem)
            if isinstance(error, _Behind | DamagedFact):
                self.ledger.suspect()
            if error and not isinstance(error, Unavailable):
                raise error
            # What else has ended a watch would end it again, and so would whatever has kept one from ever moving.
            has_moved = self.view.revision > self._watched_from
            self._may_resume &= error.code == "no_quorum" if isinstance(error, Unavailable) else has_moved
            await asyncio.sleep(0 if self.returns > returns and host.now() > began + RETRY_S else RETRY_S)

    async def _can_resume(self) -> bool:
        """Whether a member shows that it was in the view's very state, and has this node's last write."""
        view, witness = self.view, self.witness
        if not self._may_resume or view.position == NOWHERE:
            return False
        if witness.heard or replace(witness, written=NOWHERE).objection(view):
            return False
        found = await self.ledger.excerpt(view.revision, resuming.PREFIXES, lineage.reached(self._written))
        if found is None or not resuming.is_of(view, found):
            return False
        return witness == self.witness or await self._can_resume()  # It may have learned more meanwhile.

    async def _read(self) -> View:
        view = View.of(await self.ledger.snapshot())
        self.members = view.members
        if objection := self.witness.objection(view):
            raise _Behind(objection)
        if self.view.revision and view.founding.replaces and view.founding.id != self.view.founding.id:
            raise Refused("a recovery has founded a new ledger", NEW_LEDGER)  # Its revisions mean other things.
        if view.revision < self.view.revision:
            raise _Behind("the ledger's revision went back. If that lasts, run `exactmerge recover`")
        self._note_absent(self.view.live - view.live)
        self.view, self._written, self._may_resume = view, NOWHERE, True
        return view

    async def _follow(self) -> None:
        view = self.view if await self._can_resume() else await self._read()
        self.problem, self.is_refusing, self._watched_from = None, False, view.revision
        self._witness, self.returns = replace(self._witness, heard=()), self.returns + 1
        self.wake_all()
        async with aclosing(self.ledger.watch(view.revision)) as batches:
            async for changes in batches:
                if any(change.key == "founding" for change in changes):
                    raise Unavailable("a recovery has taken the empty ledger")
                self._apply(view, changes)
                if self.is_in_a_rush and len(changes) < RUSH_CHANGES and not self._reaching:
                    await self._wanted.wait(BATCH_WAIT_S)

    def _apply(self, view: View, changes: list[Change]) -> None:
        live, fit, cut_off = view.live, view.fit, view.cut_off
        tables = view.apply(changes)
        self._rush = self._rush + len(changes) * ("blob" in tables) if tables <= RUSH_TABLES else 0
        if view.lineage.includes(self._written):
            self._written = NOWHERE
        if tables & {"node", "drain"} or (live, fit, cut_off) != (view.live, view.fit, view.cut_off):
            self._note_absent(live - view.live)
            self.wake_all()
        self._touched.update(dict.fromkeys(change.key for change in changes))
        for table, name in dict.fromkeys(tuple(f"{change.key}/".split("/", 2)[:2]) for change in changes):
            if table not in ("beat", "alive") and (signals := self._signals.get(name)):
                signals.changed.fire()
                if table in MILESTONES:
                    signals.milestone.fire()
        for name in self._signals.keys() - view.models.keys() if "deleted" in tables else ():
            del self._signals[name]
        if self._awaited and any(change.key.rpartition("/")[2] in self._awaited for change in changes):
            self._holders_changed.fire()
        if tables & MILESTONES:
            self.milestones += 1
            self.milestone.fire()
        self.changed.fire()

    def take_touched(self) -> list[str]:
        """The keys that the watch has changed since the last call."""
        touched, self._touched = self._touched, {}
        return list(touched)

    def signals(self, model: str) -> Signals:
        if model not in self._signals:
            self._signals[model] = Signals()
        return self._signals[model]

    def age(self, model: str) -> Age:
        """Of its round under way. Ask only once this node has joined."""
        view, which = self.view, Which.of(self.view.model(model).round)
        if model not in self._ages or self._ages[model].which != which:
            saw_it_open = view.revision_of(key_of.model(model)) > view.incarnation(self._node)
            opened_at = host.wall() if is_reopened(view, model) else which.opened_at
            by_clock_s = host.wall() - self.openings.get(which, opened_at)
            self._ages[model] = Age(which, host.now(), saw_it_open, by_clock_s)
        return self._ages[model]

    def seen_open_s(self, model: str) -> float:
        """How long the model's round under way has been open for certain."""
        return self.age(model).at_least_s(host.now())

    def wake_all(self) -> None:
        self.milestones += 1
        self._holders_changed.fire()
        for signals in (Signals(self.changed, self.milestone), *self._signals.values()):
            signals.changed.fire()
            signals.milestone.fire()

    def _note_absent(self, nodes: Iterable[str]) -> None:
        self._absent_since.update(dict.fromkeys(nodes, host.now()))

    def just_left(self, nodes: Iterable[str], within_s: float) -> bool:
        """Whether one of these nodes has only just lost its lease. After a stall many do, and are back at once."""
        recently = host.now() - within_s
        return any(node not in self.view.live and self._absent_since.get(node, recently) > recently for node in nodes)

    async def wait_for_a_holder(self, blobs: Sequence[BlobId]) -> None:
        """Until one of these blobs has a live holder, or for so long that a try costs nothing."""
        hashes = Counter(blob.hash for blob in blobs)
        self._awaited += hashes
        try:
            await self._holders_changed.until(lambda: any(map(self.view.live_holders, blobs)), RETURN_S)
        finally:
            self._awaited -= hashes

    async def reach(self, revision: int) -> None:
        """Wait until the view includes this revision."""
        self._reaching += 1
        self._wanted.fire()
        try:
            await self._reach(revision)
        finally:
            self._reaching -= 1

    async def comes_to_include(self, position: Position) -> bool:
        """Whether this ledger has a write that another node has seen, which may be ahead of the view."""
        if position.revision > self.view.revision and not self.view.lineage.includes(position):
            with suppress(Unavailable):
                await self.reach(position.revision)
        return self.view.lineage.includes(position)

    async def catch_up(self, timeout_s: float) -> None:
        """Wait until the view shows this node's last write, if the watch works."""
        await self.changed.until(lambda: self._written == NOWHERE or bool(self.problem), timeout_s)

    async def _reach(self, revision: int) -> None:
        for _ in range(5):
            before = self.view.revision
            if await self.changed.until(lambda: self.view.revision >= revision, LAG_S):
                return
            if self.view.revision == before:
                self._read_afresh()
                break
        raise Unavailable("this node's view of the ledger is behind", "behind")

    def _read_afresh(self) -> None:
        if self._following and not self.problem:
            self.problem, self.detail = "this node's view is out of step with the ledger", ""
            self.ledger.suspect()
            self._following.cancel()

    async def commit(self, transaction: Transaction, is_alone: bool = True) -> int | None:
        """One try, which the view may not show yet. A heartbeat waits for no other write."""
        check_declared(transaction)
        if lineage.changes_facts(transaction):
            return await self._committer.commit(transaction, is_alone)
        return await self._send(transaction)

    async def _send(self, transaction: Transaction) -> int | None:
        # While the watch is broken the ledger may have been swapped, and guards would mean nothing.
        if self.problem and not await self.changed.until(lambda: not self.problem, 1.0):
            raise Unavailable(f"no ledger quorum: {self.problem}", "no_quorum")
        least = self.view.revision + any(isinstance(write, Put) for write in transaction.writes)
        if any(write.key == f"{STRETCH}/{self._stretch}" for write in transaction.writes):  # It is being trimmed.
            self._stretch = host.token(6)
        stretch = self._stretch
        guarded = lineage.following(self.view.position, stretch, transaction, self._written)
        try:
            revision = await self.ledger.commit(with_checksums(guarded))
        except BaseException:
            if lineage.changes_facts(transaction):  # It may have landed, and no later write could be guarded by it.
                self._stretch = host.token(6)
            raise
        if revision is None and transaction.guards:
            return None
        if revision is None or revision < least:  # The view is of another history, and would never show it.
            self._read_afresh()
            raise Unavailable("the ledger's revision went back", "no_quorum")
        if lineage.changes_facts(transaction) and not self.view.lineage.includes(Position(stretch, revision)):
            self._written = Position(stretch, revision)
        return revision

    async def confirm(self) -> None:
        """Keeps `confirmed_at` recent. A member whose disk hangs still answers reads and renews leases, so it takes a
        write. One that changes nothing passes through the member's log too, and wakes no other node.
        """
        await asyncio.sleep(max(0.0, self.confirmed_at + CONFIRM_EVERY_S - host.now()))
        if (started := host.now()) < self.confirmed_at + CONFIRM_EVERY_S / 2:
            return
        revision = await self.commit(Transaction((), ())) or 0
        if await self.changed.until(lambda: self.view.revision >= revision, CONFIRM_EVERY_S):
            self._note_confirmed(started)
        else:  # The watch is stuck, or the revision was taken by a key outside the ledger's.
            await self.sync()

    def _note_confirmed(self, at: float) -> None:
        self.returns += at - self.confirmed_at > AWAY_S
        self.is_alone |= at - self.confirmed_at > CURRENT_FOR_S
        self.confirmed_at = max(self.confirmed_at, at)

    async def sync(self) -> None:
        """Make the view include everything that was committed before this call.

        It takes a write, since some releases of etcd can answer a read with stale data. Callers share it.
        """
        await asyncio.shield(self.sync_soon())
        await self.ask_others()

    async def sync_since(self, syncs_begun: int) -> None:
        """The same for everything that was committed before `syncs_begun` was read. Any later write will do."""
        if self._last_synced <= syncs_begun:
            await asyncio.shield(self.sync_soon())
        await self.ask_others()

    def sync_soon(self) -> "asyncio.Task[None]":
        if self._next_sync is None:
            self._next_sync = spawn(self._sync())
        return self._next_sync

    async def _sync(self) -> None:
        async with self._syncing:
            self._next_sync = None
            started, self.syncs_begun = host.now(), self.syncs_begun + 1
            revision = await self.commit(Transaction((), (Put(key_of.beat(self._node), b"1"),)))
            await self.reach(revision or 0)
            self._note_confirmed(started)
            self._last_synced = self.syncs_begun

    async def transact(self, decide: Callable[[View], Transaction | None], step: str = "", wait: bool = True) -> None:
        """Try a rule until its write lands or it has nothing to do. With `wait`, the view then shows the write.

        A rule is believed to refuse, or to have nothing to do, only on a view that is current.
        """
        await self._transact(decide, step, wait, has_turn=False)

    async def _transact(
        self, decide: Callable[[View], Transaction | None], step: str, wait: bool, has_turn: bool
    ) -> None:
        """Writes to the log take turns, since each names the line before it."""
        current = False
        for attempt in range(ATTEMPTS):
            try:
                transaction = decide(self.view)
            except ExactMergeError:
                if current:
                    raise
                transaction = None
            if transaction is None and current:
                return
            if transaction is not None:
                if any(map(audit_log.line_in, transaction.writes)):
                    if not has_turn:
                        async with self._logging:
                            return await self._transact(decide, step, wait, has_turn=True)
                    transaction = audit_log.chained(self.view, transaction, ACTOR.get()(), host.token)
                failpoints.reach(f"before_{step}")
                if (revision := await self.commit(transaction, attempt >= SHARED_ATTEMPTS)) is not None:
                    failpoints.reach(f"after_{step}")
                    if wait:
                        await self.reach(revision)
                    return
            await self.sync()
            current = True
        raise Unavailable("the ledger kept changing under this request", "busy")

    async def check(self, test: Callable[[View], object]) -> None:
        """Run a test that may refuse, and believe its refusal only on a current view."""
        try:
            test(self.view)
        except ExactMergeError:
            await self.sync()
            test(self.view)
