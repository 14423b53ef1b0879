"""Keeps a node's jobs in step with the matrices that the ledger's view gives it."""

import asyncio
from collections.abc import Iterator

from exactmerge.flow.memory import MemoryPlan
from exactmerge.formats.layout import Layout
from exactmerge.limits import MIB
from exactmerge.rounds import placement, rules
from exactmerge.rounds.facts import Round
from exactmerge.rounds.view import Model, View
from exactmerge.server import host
from exactmerge.server.merger.job import Job, Tools
from exactmerge.server.store.waiting import forever, spawn

SLICE_BYTES = 16 * MIB  # the most of one upload that a job reads at once, unless one matrix takes more
OVERDUE_S = 6.0  # with no new result in a closed round, after which idle nodes repeat the missing work
FIRST_OVERDUE_S = 15.0  # the same while there is no result at all, and so no sign of how long one takes


def _same_work(one: Round, other: Round) -> bool:
    return (one.number, one.dropped, one.restores) == (other.number, other.dropped, other.restores)


def _groups(layout: Layout, matrices: set[int], memory: MemoryPlan) -> Iterator[list[int]]:
    """Each group fits in memory by itself. A matrix that does not is left to other nodes."""
    group: list[int] = []
    size = need = 0
    for matrix in sorted(matrix for matrix in matrices if memory.fits(layout.matrices[matrix])):
        spec = layout.matrices[matrix]
        record = 4 * layout.largest_rank(matrix) * (spec.rows + spec.columns)
        if group and (size + record > SLICE_BYTES or need + memory.need([spec]) > memory.sums):
            yield group
            group, size, need = [], 0, 0
        group.append(matrix)
        size, need = size + record, need + memory.need([spec])
    if group:
        yield group


class Scheduler:
    """For one model."""

    def __init__(self, tools: Tools, name: str) -> None:
        self._tools, self._name, self._mirror, self._node = tools, name, tools.store.mirror, tools.store.node
        self._jobs: dict[Job, asyncio.Task[None]] = {}
        self._progress: tuple[Round | None, int] = (None, 0)
        self._overdue_at = 0.0

    async def run(self) -> None:
        try:
            await forever(self.step, 0, "scheduling the merge")
        finally:
            for task in self._jobs.values():
                task.cancel()

    async def step(self) -> None:
        layout = await self._tools.catalog.layout(self._mirror.view.model(self._name))
        view = self._mirror.view
        model = view.model(self._name)
        missing = {matrix for matrix in range(len(layout.matrices)) if not rules.has_result(view, model, matrix)}
        wanted = placement.matrices_of(view, self._name, layout, self._node) & missing
        if self._tools.store.is_aside():
            wanted = set()
        elif model.accepted and self._node in view.fit:
            # A node that comes back may well be slow again, and its stand-ins would then have to start over.
            stood_in = sorted({matrix for job in self._jobs for matrix in job.matrices} & missing - wanted)
            wanted |= set(stood_in[: 1 + len(wanted) // 2])
        for job, task in list(self._jobs.items()):
            # After the close a sum is too near its end to give up because its first owner has come back.
            job.matrices &= wanted if model.round.open else missing
            if task.done() or not job.matrices or not _same_work(job.round, model.round):
                task.cancel()
                del self._jobs[job]
        overdue = self._overdue(view, model, missing)
        if not self._jobs and not wanted:
            wanted = overdue
        for group in _groups(layout, wanted.difference(*(job.matrices for job in self._jobs)), self._tools.memory):
            job = Job(self._tools, model, layout, group)
            self._jobs[job] = spawn(job.run())
        await self._mirror.milestone.wait(0.25 if not model.round.open else 1.0)

    def _overdue(self, view: View, model: Model, missing: set[int]) -> set[int]:
        """For a merger that holds its lease and still gets nowhere, such as one that is cut off from the blobs."""
        now = host.now()
        # Once it is overdue, results that the stand-ins record do not start the wait afresh.
        if self._progress[0] != model.round or (self._progress[1] != len(missing) and now < self._overdue_at):
            self._progress = (model.round, len(missing))
            self._overdue_at = now + (OVERDUE_S if model.results else FIRST_OVERDUE_S)
        if model.round.open or now < self._overdue_at:
            return set()
        depth = 1 + int((now - self._overdue_at) / OVERDUE_S)
        helped = [matrix for matrix in missing if placement.stands_in(view, self._name, matrix, self._node, depth)]
        return set(helped[: self._tools.threads.count])
