"""Keeps a node's jobs in step with the shards that it is assigned, and with those that it repeats."""

import asyncio
import logging
from collections.abc import Collection, Iterator, Sequence
from itertools import groupby

from exactmerge.flow.constants import LOOK_S, TICK_S
from exactmerge.flow.memory import MemoryPlan
from exactmerge.flow.speculation import Progress, most_repeats
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.limits import MIB
from exactmerge.rounds.cluster import gaps, placement
from exactmerge.rounds.cluster.shard_assignment import NO_SHARDS, Assigner
from exactmerge.rounds.state.facts import Round
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of, forever, spawn
from exactmerge.server.merger.handovers import Handovers
from exactmerge.server.merger.job import Job
from exactmerge.server.merger.lookout import Lookout
from exactmerge.server.merger.tools import Tools

SLICE_BYTES = 16 * MIB  # the most of one upload that a job reads at once, unless one part takes more
MOST_PARTS = 256  # of one job, whose requests list them in a URL
RESTART_S = 10.0  # for a job that gave up its memory while the round is open

log = logging.getLogger(__name__)


def _same_work(one: Round, other: Round) -> bool:
    return one.selection == other.selection


def _runs(layout: Layout, numbers: Collection[int], memory: MemoryPlan) -> Iterator[list[Shard]]:
    """Shards that read the same part stay together as far as the memory allows, so that it is decoded once."""
    for _, shards in groupby((layout.shards[number] for number in sorted(numbers)), lambda shard: shard.part):
        run: list[Shard] = []
        for shard in shards:
            if run and memory.need([*run, shard]) > memory.sums:
                yield run
                run = []
            run.append(shard)
        yield run


def groups(layout: Layout, numbers: Collection[int], memory: MemoryPlan) -> Iterator[list[int]]:
    """Each group fits in memory by itself. A shard that does not is left to other nodes."""
    group: list[int] = []
    parts = size = need = 0
    for run in _runs(layout, numbers, memory):
        if (run_need := memory.need(run)) > memory.sums:
            continue
        specs = ((layout.largest_rank(matrix), layout.matrices[matrix]) for matrix in run[0].matrices)
        run_size = sum(4 * rank * (spec.rows + spec.columns) for rank, spec in specs)
        if group and (parts == MOST_PARTS or size + run_size > SLICE_BYTES or need + run_need > memory.sums):
            yield group
            group, parts, size, need = [], 0, 0, 0
        group += (shard.number for shard in run)
        parts, size, need = parts + 1, size + run_size, need + run_need
    if group:
        yield group


async def schedule(tools: Tools, name: str) -> None:
    """Until it is cancelled, unless the model's layout cannot be read."""
    layout = await tools.catalog.layout(tools.store.mirror.view.model(name))
    await Scheduler(tools, name, layout).run()


class Scheduler:
    """For one model."""

    def __init__(self, tools: Tools, name: str, layout: Layout) -> None:
        self._tools, self._name, self._layout, self._mirror = tools, name, layout, tools.store.mirror
        self._assigner, self._assigned = Assigner(name, layout, tools.store.node), NO_SHARDS
        self._jobs: dict[Job, asyncio.Task[None]] = {}
        self._gave_way = set[int]()  # the shards whose sums of this round have done so
        self._lookout = Lookout(tools.store, self._model, layout)
        self._handovers = self._new_handovers()

    def _new_handovers(self) -> Handovers:
        def rearrange(offered: list[int]) -> None:
            if _same_work(handovers.round, self._model.round) and self._tools.handovers.get(self._name) is handovers:
                self._arrange(offered)

        handovers = self._tools.handovers[self._name] = Handovers(
            self._tools, self._model, self._layout, self._jobs, rearrange
        )
        return handovers

    @property
    def _model(self) -> Model:
        return self._mirror.view.model(self._name)

    async def run(self) -> None:
        try:
            await all_of(forever(self.step, 0, "scheduling the merge"), forever(self.look, 0, "watching other mergers"))
        finally:
            for kept in (self._tools.kept, self._tools.kept_sums, self._tools.baselines):
                kept.forget(self._name)
            if self._tools.handovers.get(self._name) is self._handovers:
                del self._tools.handovers[self._name]
            for task in self._jobs.values():
                task.cancel()

    async def step(self) -> None:
        self._arrange()
        model, signals = self._model, self._mirror.signals(self._name)
        if model.round.open and not model.accepted:
            await signals.changed.wait(None)  # No job has memory to give up yet, so an idle model costs nothing.
        else:
            await signals.milestone.wait(RESTART_S if model.round.open else LOOK_S)

    async def look(self) -> None:
        """Apart from `step`, since a node that is behind is slow to say so."""
        self._arrange()
        model, lookout, signals = self._model, self._lookout, self._mirror.signals(self._name)
        lookout.pace.note(host.now(), self._progress(model))
        lookout.learn(self._tools.effort(self._name, model.round.number))
        if self._handovers.wants_work() and not placement.unreachable_inputs(self._mirror.view, model):
            spawn(self._handovers.find_work(most_repeats(len(self._assigned.own), self._tools.cores, model.round.open)))
        if self._assigned.seats < 2 or (model.round.open and not self._repeated() and lookout.all_are_level(model)):
            await signals.changed.wait(None)
        elif placement.unreachable_inputs(self._mirror.view, model):  # No other node would get further.
            await signals.changed.wait(RESTART_S)
            lookout.excuse_all()
        else:
            behind, caught_up = await lookout.look(model, self._repeated())
            if _same_work(lookout.round, self._model.round):
                self._arrange(behind, caught_up)
            if rest_s := lookout.pace.rest_s(host.now()):
                await signals.changed.wait(rest_s)
        await asyncio.sleep(TICK_S if model.round.open else LOOK_S)

    def _repeated(self) -> list[int]:
        """In the order in which they were begun. A sum whose owner has come back is a repeat like any other."""
        return [shard for job in self._jobs for shard in sorted(job.shards - self._assigned.own)]

    def _progress(self, model: Model) -> Progress:
        """Tiles that lack both memory and their heads do not count, or the node would never repeat those heads."""
        accepted, summing = len(model.counted), self._tools.summing
        jobs = [job for job in self._jobs if model.round.open or job in summing or not job.lacks_heads()]
        own = min((len(job.summed) for job in jobs if not job.is_repeat), default=accepted)
        repeated = min((len(job.summed) for job in jobs if job.is_repeat), default=accepted)
        is_done = all(len(job.summed) == accepted and job.lacks_heads() for job in jobs)
        return Progress(accepted, model.round.open, own, repeated, is_done)

    def _arrange(self, behind: Sequence[int] = (), caught_up: Collection[int] = ()) -> None:
        tools, view, model = self._tools, self._mirror.view, self._model
        is_degraded = tools.store.health.is_degraded()
        if not _same_work(self._lookout.round, model.round):
            self._lookout, self._handovers = Lookout(tools.store, model, self._layout), self._new_handovers()
            self._keep(set())
            self._gave_way.clear()
            if not model.is_folding:  # A fold wants the sums, and the version before.
                tools.kept.forget(self._name, but_for=model.version)
                tools.kept_sums.forget(self._name)
        assigned = self._assigned = self._handovers.apply(NO_SHARDS if is_degraded else self._assigner.shards_in(view))
        self._lookout.take(assigned)
        if is_degraded:  # Its sums rest. It may be back before the close, or finish before others have made them again.
            return self._keep(
                gaps.missing(view, model, {shard for job in self._jobs if job.summed for shard in job.shards})
            )
        own = gaps.missing(view, model, assigned.own)
        behind = self._with_first_tiles(behind)
        repeats = [*self._repeated(), *behind] if not model.round.open or (assigned.seats and model.accepted) else []
        needed = gaps.missing(view, model, set(repeats)).difference(own, caught_up)
        repeats = self._within_bounds([shard for shard in repeats if shard in needed])
        self._keep(own.union(repeats))
        self._begin(own)
        if (begun := self._begin(set(repeats).intersection(behind))) and not self._handovers.resume_for(begun):
            log.info("repeating shards %s of model %s, whose owners are behind", sorted(begun), self._name)
        for job in self._jobs:
            job.is_repeat = job.shards.isdisjoint(own)

    def _within_bounds(self, repeats: list[int]) -> list[int]:
        """Heads have a bound of their own, or tiles that wait for one could keep it out."""
        most = most_repeats(len(self._assigned.own), self._tools.cores, self._model.round.open)
        heads = [shard for shard in repeats if not self._layout.shards[shard].tiles]
        tiles = [shard for shard in repeats if self._layout.shards[shard].tiles]
        return [shard for shard in self._with_first_tiles(heads[:most]) if shard in repeats] + tiles[:most]

    def _with_first_tiles(self, shards: Sequence[int]) -> list[int]:
        """A head that is summed without a tile has no spill, so sites would wait for its matrix's dense part."""
        pairs = (range(shard, shard + 1 + (not self._layout.shards[shard].tiles)) for shard in shards)
        return list(dict.fromkeys(shard for pair in pairs for shard in pair))

    def _keep(self, shards: set[int]) -> None:
        for job, task in list(self._jobs.items()):
            if job.work.has_given_way:
                self._gave_way |= job.shards
            job.shards &= shards
            if task.done() or not job.shards:
                task.cancel()
                del self._jobs[job]

    def _begin(self, shards: set[int]) -> set[int]:
        """Returns those that no job had, and the tiles that begin again beside their heads."""
        held = set[int]().union(*(job.shards for job in self._jobs))
        fresh = shards.intersection(self._with_first_tiles([*shards - held]))
        self._keep(held - fresh)
        for group in groups(self._layout, fresh, self._tools.memory):
            job = Job(self._tools, self._model, self._layout, group)
            job.work.has_given_way = not self._gave_way.isdisjoint(group)
            job.speed, job.resume = self._handovers.speed, self._handovers.resume_for(group)
            self._jobs[job] = spawn(job.run())
        return fresh
