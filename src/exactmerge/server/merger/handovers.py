"""Moves sums from a node that is behind to one that is idle, by the rules of flow/sharing.py.

The idle node asks for an offer, and begins a job for those shards. That fetches the sums once it has memory for them.
Until then their owner goes on, so a lost message costs nothing.
"""

import asyncio
import logging
import math
from collections.abc import AsyncGenerator, Callable, Collection, Iterable
from functools import partial
from itertools import groupby
from urllib.parse import urlencode

from exactmerge import limits
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow import sharing
from exactmerge.flow.sharing import Lot, Speed, Taker
from exactmerge.flow.speculation import LEAST_OVERRUN_S
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer
from exactmerge.rounds.cluster import gaps
from exactmerge.rounds.cluster.shard_assignment import NO_SHARDS, NodeShards
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.merger import moving
from exactmerge.server.merger.job import Job, Resume, components_of
from exactmerge.server.merger.summing import Sums
from exactmerge.server.merger.tools import Tools
from exactmerge.server.store.intake import Source, body_chunks

ASK_EVERY_S = 1.0
ASKED_WHILE_OPEN, ASKED = 4, 16  # owners, for the work that they have left
ANSWER_GRACE_S = 0.5  # for the last half of those, who may be the ones that need help
OFFER_S = 5.0  # for which offered shards go to no other node

log = logging.getLogger(__name__)


class Handovers:
    """Both ends, for one set of uploads. `rearrange` makes the node's jobs follow, and begins some more."""

    def __init__(
        self,
        tools: Tools,
        model: Model,
        layout: Layout,
        jobs: Collection[Job],
        rearrange: Callable[[list[int]], object],
    ) -> None:
        self.round, self.speed = model.round, Speed()
        self._tools, self._store, self._name, self._layout = tools, tools.store, model.name, layout
        self._jobs, self._rearrange = jobs, rearrange
        self._taken, self._given = set[int](), dict[int, str]()  # The second has each shard's taker.
        self._promised: dict[int, tuple[str, float]] = {}  # to whom, and until when
        self._offered: dict[int, str] = {}  # to this node, whose jobs have yet to begin. Each has its owner.
        self._dealt = self._assigned = NO_SHARDS  # before and after the handovers
        self._counted = self._components = 0  # of the uploads so far
        self._ask_at = 0.0

    @property
    def _model(self) -> Model:
        return self._store.mirror.view.model(self._name)

    def apply(self, dealt: NodeShards) -> NodeShards:
        """A node watches the shards that it has given away like an heir, and has them back if the taker fails."""
        self._given = {shard: node for shard, node in self._given.items() if node in self._store.mirror.view.fit}
        moved = dict.fromkeys(self._taken, self._store.node) | self._given if dealt.seats else {}
        owners = [moved.get(shard, owner) for shard, owner in enumerate(dealt.owners)] if moved else dealt.owners
        if dealt is not self._dealt or (owners is not self._assigned.owners and owners != self._assigned.owners):
            own = dealt.own.union(moved).difference(self._given)
            wards = dealt.wards.union(moved) - own
            self._dealt, self._assigned = dealt, dealt._replace(owners=owners, own=own, wards=wards)
        return self._assigned

    def given(self) -> dict[int, int]:
        """As if they had all the uploads, so that their heirs leave them to the takers."""
        return dict.fromkeys(self._given, len(self._model.counted))

    def _all_components(self) -> int:
        counted = self._model.counted
        self._components += components_of(self._model, self._layout, counted[self._counted :])
        self._counted = len(counted)
        return self._components

    def _settled_jobs(self) -> list[Job]:
        """One whose sums are on their way seems to have all its work left, and has nothing to pass on."""
        return [job for job in self._jobs if not job.resume]

    def left_s(self) -> float:
        """Until this node has added all the uploads so far."""
        left = sum((self._all_components() - job.components) * job.cost_of(job.shards) for job in self._settled_jobs())
        return left / self.speed.per_s if self.speed.per_s else 0.0

    def _size(self, shards: Iterable[int]) -> int:
        return sum(8 * self._layout.shards[shard].weights for shard in shards)

    def _lots(self, job: Job) -> Iterable[Lot]:
        """The last first, since sums that do not all fit in memory are made in order."""
        components = self._all_components() - job.components
        for _, part in groupby(sorted(job.shards, reverse=True), lambda shard: self._layout.shards[shard].part):
            shards = sorted(part)
            yield Lot(shards, components * job.cost_of(shards), self._size(shards) if job.summed else 0)

    def _is_promised(self, lot: Lot) -> bool:
        return any(host.now() < self._promised[shard][1] for shard in lot.shards if shard in self._promised)

    def offer(self, node: str, taker: Taker) -> list[int]:
        """Shards of one job."""
        is_open = self._model.round.open
        if not (taker.speed > 0 and sharing.is_worth_asking(self.left_s(), is_open)):
            return []
        kept = [[lot for lot in self._lots(job) if not self._is_promised(lot)] for job in self._settled_jobs()[::-1]]
        left = sum(lot.left for lots in kept for lot in lots)
        for lots in sorted(kept, key=lambda lots: -sum(lot.left for lot in lots)):
            own = [lot for lot in lots if self._assigned.own.issuperset(lot.shards)]
            if shards := sharing.to_hand_over(own, left, self.speed.per_s, taker, is_open):
                self._promised |= dict.fromkeys(shards, (node, host.now() + OFFER_S))
                return shards
        return []

    async def give(self, taker: str, shards: list[int], make: str) -> AsyncGenerator[Buffer, None]:
        """If the caller does not get all the bytes out, the shards are this node's again."""
        job = next((job for job in self._jobs if job.shards.issuperset(shards)), None)
        if job is None or any(self._promised.get(shard, ("", 0))[0] != taker for shard in shards):
            raise Unavailable("those sums are no longer on offer", "gone")
        summed, totals = await job.give_up(shards)
        summed, totals = (summed, totals) if make == moving.MAKE else ([], [])
        self._given |= dict.fromkeys(shards, taker)
        try:
            self._rearrange([])
            async for data in moving.pack(totals, len(summed), self._model.inputs_of(summed), self._store.disk.run):
                yield data
        except BaseException:
            self._given = {shard: node for shard, node in self._given.items() if shard not in shards}
            raise

    def wants_work(self) -> bool:
        """Light sums are not worth a question."""
        is_due = host.now() >= self._ask_at and self.speed.busy_s > LEAST_OVERRUN_S and self._assigned.seats > 1
        return is_due and not any(job.resume for job in self._jobs) and self.left_s() < sharing.IDLE_S

    async def find_work(self, most: int) -> None:
        """From the latest of some owners."""
        self._ask_at, peers, number = math.inf, self._store.peers, self.round.number
        try:
            view, owners, is_open = self._store.mirror.view, self._assigned.owners, self._model.round.open
            awaited = {owners[shard] for shard in gaps.missing(view, self._model, set(range(len(owners))))}
            others = sorted(awaited - {self._store.node})
            asked = host.random().sample(others, min(len(others), ASKED_WHILE_OPEN if is_open else ASKED))
            left_s = await peers.ask_all(
                "GET",
                f"left/{self._name}/{number}",
                float,
                asked,
                lambda some: 2 * len(some) >= len(asked),
                ANSWER_GRACE_S,
            )
            room = math.ceil(len(owners) / max(1, self._assigned.seats)) - len(self._assigned.own)
            query = urlencode({"taker": self._store.node, **Taker(self.speed.per_s, most, room)._asdict()})
            path = f"offer/{self._name}/{number}?{query}"
            for owner in sorted(left_s, key=left_s.__getitem__, reverse=True):
                if not sharing.is_worth_asking(left_s[owner], is_open):
                    return
                if shards := (await peers.ask_all("POST", path, list[int], [owner])).get(owner):
                    self._offered = dict.fromkeys(shards, owner)
                    self._rearrange(shards)
                    return
        finally:
            self._ask_at, self._offered = host.now() + ASK_EVERY_S, {}

    def resume_for(self, shards: Collection[int]) -> Resume | None:
        """For a new job, if its shards are on offer."""
        is_offered = all(shard in self._offered for shard in shards)
        return partial(self._take, self._offered[min(shards)]) if is_offered else None

    async def _take(self, owner: str, shards: set[int], sums: Sums) -> list[Receipt]:
        store, wanted = self._store, sorted(shards)
        query = urlencode({"taker": store.node, "make": moving.MAKE, "shards": ",".join(map(str, wanted))})
        try:
            async with (
                asyncio.timeout(sharing.patience_s(self._size(wanted))),
                store.peers.call(owner, "POST", f"sums/{self._name}/{self.round.number}?{query}") as response,
            ):
                lead = await moving.read_lead(
                    source := Source(body_chunks(response, limits.IDLE_S, store.meters.received))
                )
                self._taken.update(wanted)
                self._given = {shard: node for shard, node in self._given.items() if shard not in wanted}
                self._rearrange([])
                summed = self._model.counted[: lead.summed]
                if self._model.inputs_of(summed) != lead.made_of:
                    raise Unavailable("they are made of other uploads than this node knows")
                await moving.unpack(lead, source, sums.of(wanted) if summed else [], store.disk.run)
        except (ExactMergeError, TimeoutError) as error:
            if isinstance(error, Unavailable) and error.code == "gone":
                shards.clear()
            else:
                log.warning(
                    "shards %s of model %s are begun again, since their sums did not come: %r",
                    wanted,
                    self._name,
                    error,
                )
            return []
        log.info("took shards %s of model %s from %s, after %d uploads", wanted, self._name, owner, len(summed))
        return summed
