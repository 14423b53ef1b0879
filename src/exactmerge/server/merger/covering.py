"""Watches the owners of the matrices that this node would inherit, for flow/covering.py."""

from exactmerge.flow.covering import Lags, Sums
from exactmerge.formats.layout import Layout
from exactmerge.rounds.view import Model
from exactmerge.server import host
from exactmerge.server.merger.job import Tools
from exactmerge.server.store.waiting import all_of


class Lookout:
    """For one set of uploads: an exclusion needs a new one."""

    def __init__(self, tools: Tools, model: Model, layout: Layout) -> None:
        self.round, self._tools, self._layout = model.round, tools, layout
        self._lags, self._summed = Lags(), dict[int, int]()  # by matrix, as its owner last said
        self._s_per_entry = 0.0  # that this node's own sums have taken so far
        self.behind: set[int] = set()  # the matrices that are worth summing here too
        self.covered: set[int] = set()  # or ever were

    def _entries(self, matrices: set[int]) -> int:
        return sum(self._layout.matrices[matrix].rows * self._layout.matrices[matrix].columns for matrix in matrices)

    def rest_s(self, model: Model, wards: dict[str, set[int]]) -> float | None:
        """Until a look is due, unless the round changes first. None if only a change can make it so."""
        accepted = len(model.counted)
        if not self.behind and all(self._summed.get(max(matrices), 0) >= accepted for matrices in wards.values()):
            return None
        return self._lags.rest_s(host.now(), accepted, model.round.open)

    async def look(self, model: Model, own: set[int], wards: dict[str, set[int]]) -> None:
        """An owner is asked only when it would be behind by its last answer."""
        tools, name, number, accepted = self._tools, model.name, self.round.number, len(model.counted)
        self._lags.note(host.now(), accepted, model.round.open)
        if own and (busy_s := sum(job.busy_s for job in tools.jobs_of(name, number) if job.matrices & own)):
            self._s_per_entry = busy_s / self._entries(own)

        def seems_behind(matrices: set[int]) -> bool:
            own_summed = tools.summed(name, number, max(own)) if own else accepted
            sums = Sums(own_summed, self._summed.get(max(matrices), 0), self._s_per_entry * self._entries(matrices))
            return self._lags.is_behind(host.now(), sums, model.round.open, matrices <= self.behind)

        async def ask(owner: str, matrices: set[int]) -> set[int]:
            path = f"summed/{name}/{number}/{max(matrices)}"
            for summed in (await tools.store.peers.ask_all("GET", path, int, [owner])).values():
                self._summed[max(matrices)] = summed
            return matrices if seems_behind(matrices) else set()

        # All at once, or each silent owner would put off the verdict on the others.
        found = await all_of(*(ask(owner, matrices) for owner, matrices in wards.items() if seems_behind(matrices)))
        self.behind = set[int]().union(*found)
        self.covered |= self.behind
