"""Finds the shards of other nodes that are worth repeating here, by the rules of flow/repeating.py."""

from collections.abc import Collection, Iterable

from exactmerge.flow.constants import NEXT_IN_LINE_S
from exactmerge.flow.repeating import Other, Pace
from exactmerge.formats.layout import Layout
from exactmerge.rounds import gaps
from exactmerge.rounds.dealing import NO_HAND, Hand
from exactmerge.rounds.view import Model
from exactmerge.server import host
from exactmerge.server.store.blobs import Store


class Lookout:
    """For one set of uploads: an exclusion needs a new one."""

    def __init__(self, store: Store, model: Model, layout: Layout) -> None:
        self.round, self.pace = model.round, Pace()
        self._store, self._name, self._layout, self._hand = store, model.name, layout, NO_HAND
        self._summed: dict[str, dict[int, int]] = {}  # by owner and shard, as it last said
        self._since: dict[int, float] = {}  # by shard, if its owner has not had the whole round for it
        self._excused_until = 0.0

    def take(self, hand: Hand) -> None:
        if hand is not self._hand:
            pairs = enumerate(zip(self._hand.owners, hand.owners, strict=False))
            self._since |= {shard: host.now() for shard, (before, owner) in pairs if before != owner}
            self._hand, self._summed = hand, {}

    def excuse_all(self) -> None:
        """The time until now counts against no owner."""
        self._excused_until = host.now()

    def all_are_level(self, model: Model) -> bool:
        return all(self._summed_of(shard) >= len(model.counted) for shard in self._hand.wards)

    async def look(self, model: Model, repeated: Collection[int]) -> tuple[list[int], set[int]]:
        """The shards to repeat, and those to give up. An owner is asked only if its last answer leaves doubt."""
        doubtful = {*self._behind(model, repeated), *(repeated if model.round.open else ())}
        if owners := {self._hand.owners[shard] for shard in doubtful if self._summed_of(shard) < len(model.counted)}:
            path = f"summed/{self._name}/{self.round.number}"
            self._summed |= await self._store.peers.ask_all("GET", path, dict[int, int], owners)
        if not self._hand.seats:
            return [], set()
        caught_up = {shard for shard in repeated if self.pace.has_caught_up(host.now(), self._summed_of(shard))}
        return [shard for shard in self._behind(model, repeated) if shard in doubtful], caught_up

    def _summed_of(self, shard: int) -> int:
        return self._summed.get(self._hand.owners[shard], {}).get(shard, 0)

    def _behind(self, model: Model, repeated: Collection[int]) -> list[int]:
        return self.pace.to_repeat(host.now(), self._others(model, repeated))

    def _others(self, model: Model, repeated: Collection[int]) -> Iterable[Other]:
        view, hand, layout = self._store.mirror.view, self._hand, self._layout
        is_late = self.pace.done_for_s(host.now()) > NEXT_IN_LINE_S
        watched = frozenset(range(len(hand.owners))) - hand.own if is_late else hand.wards
        for number in gaps.missing(view, model, watched).difference(repeated):
            has_summed = not model.round.open and self._summed_of(number) == len(model.counted)
            if has_summed and gaps.lacks_its_head(view, model, layout, layout.shards[number]):
                self._since[number] = host.now()
            since = max(self._since.get(number, 0.0), self._excused_until)
            yield Other(number, self._summed_of(number), hand.place(number), since)
