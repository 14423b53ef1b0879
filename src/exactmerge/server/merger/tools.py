"""What all of a node's jobs share."""

import math
import resource
from collections.abc import AsyncGenerator, Sequence
from contextlib import suppress
from functools import partial
from typing import Protocol

from exactmerge.arithmetic.spills.baseline import Baseline
from exactmerge.arithmetic.sums.accumulate import Accumulator
from exactmerge.errors import Unavailable
from exactmerge.flow.constants import LANES
from exactmerge.flow.memory import MemoryPlan, sent_bytes
from exactmerge.flow.queueing import Urgency
from exactmerge.flow.sharing import Taker
from exactmerge.flow.speculation import Effort
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer
from exactmerge.formats.shards import Shard
from exactmerge.limits import MIB
from exactmerge.rounds.review.obstacles import listed
from exactmerge.rounds.state.facts import Round
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Budget
from exactmerge.server.host import Pool, Threads
from exactmerge.server.merger.cores import Cores
from exactmerge.server.merger.keeping import Kept, Loans
from exactmerge.server.merger.reserving import SumMemory
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import Catalog
from exactmerge.server.store.heads import Heads
from exactmerge.server.store.shared_heads import SharedHeads
from exactmerge.server.workers import Workers

FOLD_WRITE_BYTES = 128 * MIB  # at once, since the syncs of uploads and of the ledger queue behind them
NICENESS = 5  # Products can catch up in any idle moment, and a link that waits for a core cannot.
BACKLOG_S = 0.001  # for each job, for which their backlog is not counted again


class Summing(Protocol):
    """A job that holds memory for its sums."""

    name: str
    round: Round
    shards: set[int]
    summed: list[Receipt]
    busy_s: float
    is_repeat: bool

    def backlog_bytes(self) -> float: ...


class Giving(Protocol):
    """What other nodes may ask of a model's sums. See handovers.py."""

    round: Round

    def given(self) -> dict[int, int]: ...
    def left_s(self) -> float: ...
    def offer(self, node: str, taker: Taker) -> list[int]: ...
    def give(self, taker: str, shards: list[int], make: str) -> AsyncGenerator[Buffer, None]: ...


class Tools:
    def __init__(
        self,
        store: Store,
        catalog: Catalog,
        cores: int,
        memory: MemoryPlan,
        pool: Pool = Threads,
        workers: Workers | None = None,
    ) -> None:
        self.store, self.catalog, self.cores, self.memory = store, catalog, cores, memory
        self.workers = workers or Workers()
        self.summers, self.finishers = Cores(pool, cores, "merge", NICENESS), Cores(pool, cores, "finish", 0)
        self.sums = SumMemory(memory.sums, memory.spare)
        shared = None  # Threads then do the checks. Under `ulimit -v`, the mapping would take the room of all else.
        if self.workers.count and resource.getrlimit(resource.RLIMIT_AS)[0] == resource.RLIM_INFINITY:
            with suppress(OSError):  # as under `ulimit -f`
                shared = SharedHeads(2 * memory.total, store.disk.run)
        self.kept, self.heads = Kept(self.sums), Heads(memory.heads, partial(self.sums.lend, Urgency.HEADS), shared)
        self.kept_sums = Loans[list[Accumulator]](self.sums, Urgency.KEPT_SUMS)  # of deferred shards
        self.baselines = Loans[Sequence[Baseline]](self.sums, Urgency.BASELINES)
        self.finishing = Budget(memory.finishing, "results", spare=memory.spare)
        self.results = Budget(max(LANES, 2 * cores), "results", spare=LANES // 2)  # in flight
        self.fold_writes = Budget(FOLD_WRITE_BYTES, "writes of folds")
        self.head_reads = Budget(LANES, "reads of heads", spare=LANES // 2)
        self.summing: dict[Summing, None] = {}
        self.handovers: dict[str, Giving] = {}  # by model
        self._backlog, self._backlog_at = 0.0, -math.inf

    def has_workers_for(self, shards: Sequence[Shard]) -> bool:
        """To defer these shards of one part. Threads keep under half of the cores busy with such short calls."""
        return bool(self.workers.count) and self.cores * sent_bytes(shards) <= 2 * self.memory.finishing

    def window_bytes(self) -> int:
        """One job's share of the memory for reading uploads ahead, however many models are busy."""
        return self.memory.transfers // max(1, len(self.summing))

    def backlog_bytes(self) -> float:
        """Each idle job asks, so with many models an answer serves for a while."""
        if host.now() >= self._backlog_at + BACKLOG_S * len(self.summing):
            self._backlog, self._backlog_at = sum(job.backlog_bytes() for job in self.summing), host.now()
        return self._backlog

    def waits(self) -> dict[str, str]:
        """By model, what its awaited work lacks that other models have. For `status`."""
        lacks = ("room for results", self.results), ("memory for results", self.finishing), ("memory", self.sums)
        return {
            model: f"{what} that is in use for {listed(others, 3)}"
            for what, budget in lacks
            for model, others in budget.kept_waiting().items()
        }

    def summed(self, name: str, number: int) -> dict[int, int]:
        """For each shard that this node works on, how many of that round's uploads it has added."""
        given = giving.given() if (giving := self._giving(name, number)) else {}
        return given | {shard: len(job.summed) for job in self._jobs_of(name, number) for shard in job.shards}

    def giving(self, name: str, number: int) -> Giving:
        if giving := self._giving(name, number):
            return giving
        raise Unavailable(f"this node has no sums of round {number}", "gone")

    def _giving(self, name: str, number: int) -> Giving | None:
        giving, model = self.handovers.get(name), self.store.mirror.view.models.get(name)
        is_current = giving and model and giving.round.selection == model.round.selection
        return giving if is_current and giving and giving.round.number == number else None

    def effort(self, name: str, number: int) -> Effort:
        """Of the job that has taken longest. The others share the cores with it."""
        own = (Effort(len(job.summed), job.busy_s) for job in self._jobs_of(name, number) if not job.is_repeat)
        return max(own, key=lambda effort: effort.busy_s, default=Effort(0, 0.0))

    def _jobs_of(self, name: str, number: int) -> list[Summing]:
        return [job for job in self.summing if (job.name, job.round.number) == (name, number)]
