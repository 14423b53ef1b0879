"""Finds the shards of other nodes that are worth repeating here, by the rules of flow/speculation.py."""

from collections.abc import Collection, Iterable

from exactmerge.flow.constants import NEXT_IN_LINE_S
from exactmerge.flow.speculation import Effort, Other, Pace
from exactmerge.formats.layout import Layout
from exactmerge.rounds.cluster import gaps
from exactmerge.rounds.cluster.shard_assignment import NO_SHARDS, NodeShards
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.store.blobs import Store

COMPARE_S = 0.5  # of this node's own effort, between two questions about the others'. So light sums cost none.


class Lookout:
    """For one set of uploads: an exclusion needs a new one."""

    def __init__(self, store: Store, model: Model, layout: Layout) -> None:
        self.round, self.pace = model.round, Pace()
        self._store, self._name, self._layout, self._assigned = store, model.name, layout, NO_SHARDS
        self._summed: dict[str, dict[int, int]] = {}  # by owner and shard, as it last said
        self._since: dict[int, float] = {}  # by shard, if its owner has not had the whole round for it
        self._excused_until = 0.0
        self._overruns_s: dict[str, float] = {}  # of the owners whose sums are slow
        self._busy_s = self._compared_at_s = 0.0  # of this node's own sums

    def take(self, assigned: NodeShards) -> None:
        if assigned is not self._assigned:
            pairs = enumerate(zip(self._assigned.owners, assigned.owners, strict=False))
            self._since |= {shard: host.now() for shard, (before, owner) in pairs if before != owner}
            self._assigned, self._summed = assigned, {}

    def learn(self, own: Effort) -> None:
        self._busy_s = own.busy_s
        self.pace.learn(own, len(self._assigned.own))

    def excuse_all(self) -> None:
        """The time until now counts against no owner."""
        self._excused_until = host.now()

    def all_are_level(self, model: Model) -> bool:
        return all(self._summed_of(shard) >= len(model.counted) for shard in self._assigned.wards)

    async def look(self, model: Model, repeated: Collection[int]) -> tuple[list[int], set[int]]:
        """The shards to repeat, and those to give up. An owner is asked only if its last answer leaves doubt."""
        if model.round.open and self._busy_s >= self._compared_at_s + COMPARE_S:
            await self._compare_efforts()
        if not self._assigned.seats:  # as when it has stepped aside meanwhile
            return [], set()
        doubtful = {*self._behind(model, repeated), *(repeated if model.round.open else ())}
        if owners := {
            self._assigned.owners[shard] for shard in doubtful if self._summed_of(shard) < len(model.counted)
        }:
            path = f"summed/{self._name}/{self.round.number}"
            self._summed |= await self._store.peers.ask_all("GET", path, dict[int, int], owners)
        if not self._assigned.seats:
            return [], set()
        caught_up = set(filter(self._has_caught_up, repeated))
        return [shard for shard in self._behind(model, repeated) if shard in doubtful], caught_up

    async def _compare_efforts(self) -> None:
        """An owner that does not answer stays what it was."""
        self._compared_at_s, owners = self._busy_s, {self._assigned.owners[shard] for shard in self._assigned.wards}
        efforts = await self._store.peers.ask_all("GET", f"effort/{self._name}/{self.round.number}", Effort, owners)
        unheard = {node: late_s for node, late_s in self._overruns_s.items() if node in owners - efforts.keys()}
        self._overruns_s = unheard | self.pace.overruns_s(efforts, self._overruns_s)

    def _has_caught_up(self, shard: int) -> bool:
        is_slow = self._assigned.owners[shard] in self._overruns_s
        return self.pace.has_caught_up(host.now(), self._summed_of(shard), is_slow)

    def _summed_of(self, shard: int) -> int:
        return self._summed.get(self._assigned.owners[shard], {}).get(shard, 0)

    def _behind(self, model: Model, repeated: Collection[int]) -> list[int]:
        return self.pace.to_repeat(host.now(), self._others(model, repeated))

    def _others(self, model: Model, repeated: Collection[int]) -> Iterable[Other]:
        view, assigned, layout = self._store.mirror.view, self._assigned, self._layout
        is_late = self.pace.done_for_s(host.now()) > NEXT_IN_LINE_S
        watched = frozenset(range(len(assigned.owners))) - assigned.own if is_late else assigned.wards
        for number in gaps.missing(view, model, watched).difference(repeated):
            has_summed = not model.round.open and self._summed_of(number) == len(model.counted)
            if has_summed and gaps.lacks_its_head(view, model, layout, layout.shards[number]):
                self._since[number] = host.now()
            since = max(self._since.get(number, 0.0), self._excused_until)
            overrun_s = self._overruns_s.get(assigned.owners[number], 0.0)
            yield Other(number, self._summed_of(number), assigned.place(number), since, overrun_s)
