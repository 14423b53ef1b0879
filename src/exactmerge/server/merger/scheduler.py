"""Keeps a node's jobs in step with the matrices that the ledger's view gives it."""

import asyncio
import logging
from collections.abc import Iterator

from exactmerge.flow.constants import LOOK_S, TICK_S
from exactmerge.flow.hedging import MergeWatch
from exactmerge.flow.memory import MemoryPlan
from exactmerge.formats.layout import Layout
from exactmerge.limits import MIB
from exactmerge.rounds import placement, rules
from exactmerge.rounds.facts import Round
from exactmerge.rounds.view import Model, View
from exactmerge.server import host
from exactmerge.server.merger.covering import Lookout
from exactmerge.server.merger.job import Job, Tools
from exactmerge.server.store.waiting import all_of, forever, spawn

SLICE_BYTES = 16 * MIB  # the most of one upload that a job reads at once, unless one matrix takes more
MOST_MATRICES = 256  # of one job, whose requests list them in a URL
RESTART_S = 10.0  # for a job that gave up its memory while the round is open

log = logging.getLogger(__name__)


def _same_work(one: Round, other: Round) -> bool:
    return (one.number, one.dropped, one.restores) == (other.number, other.dropped, other.restores)


def _missing(view: View, model: Model, layout: Layout) -> set[int]:
    return {matrix for matrix in range(len(layout.matrices)) if not rules.has_result(view, model, matrix)}


def _groups(layout: Layout, matrices: set[int], memory: MemoryPlan) -> Iterator[list[int]]:
    """Each group fits in memory by itself. A matrix that does not is left to other nodes."""
    group: list[int] = []
    size = need = 0
    for matrix in sorted(matrix for matrix in matrices if memory.fits(layout, matrix)):
        spec = layout.matrices[matrix]
        record = 4 * layout.largest_rank(matrix) * (spec.rows + spec.columns)
        is_full = len(group) == MOST_MATRICES or size + record > SLICE_BYTES
        if group and (is_full or need + memory.need(layout, [matrix]) > memory.sums):
            yield group
            group, size, need = [], 0, 0
        group.append(matrix)
        size, need = size + record, need + memory.need(layout, [matrix])
    if group:
        yield group


class Scheduler:
    """For one model."""

    def __init__(self, tools: Tools, name: str) -> None:
        self._tools, self._name, self._mirror, self._node = tools, name, tools.store.mirror, tools.store.node
        self._jobs: dict[Job, asyncio.Task[None]] = {}
        self._watch: tuple[Round, MergeWatch] | None = None
        self._lookout: Lookout | None = None

    async def run(self) -> None:
        try:
            await all_of(forever(self.step, 0, "scheduling the merge"), forever(self.look, 0, "watching other mergers"))
        finally:
            for task in self._jobs.values():
                task.cancel()

    async def step(self) -> None:
        layout = await self._tools.catalog.layout(self._mirror.view.model(self._name))
        view = self._mirror.view
        model = view.model(self._name)
        missing = _missing(view, model, layout)
        dealt = placement.matrices_of(view, self._name, layout, self._node)
        is_degraded = self._tools.store.health.is_degraded()
        wanted = set() if is_degraded else dealt & missing
        lookout, others = self._lookout_for(model, layout), missing - wanted
        # An owner that has died since is no longer behind, and its matrices are among those dealt.
        caught_up = lookout.covered - lookout.behind if model.round.open else set()
        begun = [matrix for job in self._jobs for matrix in sorted(job.matrices - caught_up)]
        stood_in = [matrix for matrix in dict.fromkeys([*begun, *sorted(lookout.behind)]) if matrix in others]
        spare = 0  # how many of those go on. Without a bound, nodes that come and go would pile up work here.
        if not model.round.open:
            # A sum is too near its end to give up because its first owner has come back.
            spare = max(len(dealt), self._tools.threads.count)
        elif model.accepted and self._node in view.fit and not is_degraded:
            # A node that comes back may well be slow again, and its stand-ins would then have to start over.
            spare = 1 + len(wanted) // 2
        kept = wanted.union(stood_in[:spare])
        for job, task in list(self._jobs.items()):
            job.matrices &= kept
            if task.done() or not job.matrices or not _same_work(job.round, model.round):
                task.cancel()
                del self._jobs[job]
        overdue = self._overdue(view, model, missing)
        wanted |= set() if is_degraded else lookout.behind & kept
        if not self._jobs and not wanted:
            wanted = overdue
        for group in _groups(layout, wanted.difference(*(job.matrices for job in self._jobs)), self._tools.memory):
            job = Job(self._tools, model, layout, group)
            self._jobs[job] = spawn(job.run())
        signals = self._mirror.signals(self._name)
        if model.round.open and not model.accepted:
            await signals.changed.wait(None)  # No job has memory to give up yet, so an idle model costs nothing.
        else:
            await signals.milestone.wait(RESTART_S if model.round.open else LOOK_S)

    async def look(self) -> None:
        """Apart from `step`, since a node that is behind is slow to say so."""
        layout = await self._tools.catalog.layout(self._mirror.view.model(self._name))
        view, signals = self._mirror.view, self._mirror.signals(self._name)
        model = view.model(self._name)
        lookout = self._lookout_for(model, layout)
        missing = _missing(view, model, layout) if model.counted and model.round.restores is None else set()
        wards = placement.wards_of(view, self._name, layout, self._node, missing) if missing else {}
        if (rest_s := lookout.rest_s(model, wards)) != 0:
            await signals.changed.wait(rest_s)
        elif len(view.live) < len(view.members) and placement.unreachable_inputs(view, model):
            self._lookout = None  # No other sum would get further, and this wait must not count as anyone's lag.
            await signals.changed.wait(None)
        else:
            before = lookout.behind
            await lookout.look(model, placement.matrices_of(view, self._name, layout, self._node) & missing, wards)
            if lookout.behind - before:
                log.info("also summing matrices %s, whose owners are behind", sorted(lookout.behind - before))
            if lookout.behind != before and model.round.open:
                signals.milestone.fire()
        await asyncio.sleep(TICK_S)

    def _lookout_for(self, model: Model, layout: Layout) -> Lookout:
        if self._lookout is None or not _same_work(self._lookout.round, model.round):
            self._lookout = Lookout(self._tools, model, layout)
        return self._lookout

    def _overdue(self, view: View, model: Model, missing: set[int]) -> set[int]:
        """For a merger that holds its lease and still gets nowhere, such as one that is cut off from the blobs."""
        if model.round.open:
            return set()
        if self._watch is None or self._watch[0] != model.round:
            self._watch = (model.round, MergeWatch(host.now()))
        depth = self._watch[1].helpers(host.now(), len(model.results))
        if not depth:
            return set()
        if placement.unreachable_inputs(view, model):  # No helper would get further, and ever more would be called.
            self._watch = None
            return set()
        helped = [matrix for matrix in missing if placement.stands_in(view, self._name, matrix, self._node, depth)]
        return set(helped[: self._tools.threads.count])
