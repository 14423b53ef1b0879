"""Decides how each shard gets from what a workspace has to a version's heads and grids. No I/O."""

from collections.abc import Callable, Container, Sequence, Set
from typing import NamedTuple

from exactmerge.client.http.download import Span
from exactmerge.client.http.versions import Version
from exactmerge.client.site.pull.pieces import cells_name, counts_name, heads_name, name_of, trace_of
from exactmerge.formats.manifest import Kind
from exactmerge.formats.shards import Shard

# From which a site that takes turns gives up its history. It has to buy that back if its turns come one after another.
PATCHES_FOR_A_TURN = 4
LEAST_BITS = 1  # a weight, of the other way. Below that, a link of 30 Mbit/s is done before a syndrome is decoded.


class Way(NamedTuple):
    source: Span | str  # a piece as it is served whole, or the name of one that the workspace has rebuilt
    patches: tuple[Span, ...] = ()  # oldest first

    @property
    def spans(self) -> tuple[Span, ...]:
        return self.patches if isinstance(self.source, str) else (self.source, *self.patches)

    @property
    def names(self) -> list[str]:
        return [self.source if isinstance(self.source, str) else name_of(self.source), *map(name_of, self.patches)]


class CatchUp(NamedTuple):
    """What makes the source of a way out of an older version's grids."""

    since: Version
    way: Way  # to that version's grids, from pieces that are all here
    instead: Way  # to the wanted grids, if this fails or would take more bytes
    for_history: bool = False  # The source is the older grids with their history, and not the wanted counts.


class Ways(NamedTuple):
    """Each is None if the shard has no such piece."""

    base: Span | None
    head: Way | None
    grid: Way | None
    spill: Span | None
    catch_up: CatchUp | None = None

    @property
    def spans(self) -> tuple[Span, ...]:
        whole = filter(None, (self.base, self.spill))
        return *whole, *(span for way in (self.head, self.grid) if way for span in way.spans)


class Plan(NamedTuple):
    ways: list[Ways]
    look_further: bool  # whether an older manifest might show a cheaper way


def plan(chain: Sequence[Version], have: Set[str], served: Set[int]) -> Plan:
    """`chain` is the wanted version, then its parent, and so on. Only versions in `served` can still be fetched."""
    held = {_series(name) for name in have}
    found = [ways_of(shard, chain, have, served) for shard in range(len(chain[0].manifest.shards))]
    return Plan([ways for ways, _ in found], any(held & open_ended for _, open_ended in found))


def ways_of(shard: int, chain: Sequence[Version], have: Container[str], served: Set[int]) -> tuple[Ways, set[str]]:
    """And the series of pieces in which an older one than the chain shows would be a cheaper source."""
    open_ended: set[str] = set()

    def cheapest(kind: Kind, patch_kind: Kind, states: list[str]) -> Way:
        """Each version's patch leads to its state from the state before it."""
        whole, steps, cost = chain[0].spans(kind)[shard], list[Span](), 0
        price = 0 if name_of(whole) in have else whole.size
        for age, state in enumerate(states):
            if state in have:
                return Way(state, tuple(reversed(steps)))
            if name_of(served_whole := chain[age].spans(kind)[shard]) in have:
                return Way(served_whole, tuple(reversed(steps)))
            if states[age + 1 : age + 2] != [state]:
                patch = chain[age].spans(patch_kind)[shard]
                if not patch.size and age + 1 == len(states):  # Its parent may have the same state.
                    break
                steps.append(patch := trace_of(patch) if name_of(trace_of(patch)) in have else patch)
                if name_of(patch) not in have:
                    cost += patch.size if patch.size and chain[age].number in served else price + 1
                if cost > price:
                    return Way(whole)
        open_ended.update(map(_series, (states[0], name_of(whole))))
        return Way(whole)

    results = [version.manifest.shards[shard] for version in chain]
    heads, cells = [heads_name(shard, each) for each in results], [cells_name(shard, each) for each in results]
    base = chain[0].spans("base")[shard] if results[0].base.size else None
    head = cheapest("head", "head_patch", heads) if results[0].head.size else None
    counts = counts_name(shard, results[0])
    grid = Way(counts) if counts in have else cheapest("grid", "patch", cells) if results[0].grid.size else None
    spill = chain[0].spans("spill")[shard] if results[0].spill.size else None
    return Ways(base, head, grid, spill), open_ended


def with_catch_up(
    own: Shard, ways: Ways, version: Version, held: Callable[[], list[list[Version]]], have: set[str], takes_turns: bool
) -> Ways:
    """`held` gives the chain of each version that the workspace may have grids of, the newest first."""
    result = version.manifest.shards[shard := own.number]
    lacking = [span for span in (ways.grid.spans if ways.grid else ()) if name_of(span) not in have]
    is_far = any(span.kind == "grid" for span in lacking) or (takes_turns and len(lacking) >= PATCHES_FOR_A_TURN)
    if not (ways.grid and is_far):
        return ways
    for chain in held():
        since, way = chain[0], ways_of(shard, chain, have, set())[0].grid
        if not (way and have.issuperset(way.names)):
            continue
        if since.digest != version.manifest.parent:
            if 8 * sum(span.size for span in lacking) < LEAST_BITS * own.weights:
                break
            return ways._replace(grid=Way(counts_name(shard, result)), catch_up=CatchUp(since, way, ways.grid))
        # The site follows the rounds again, and patches are the cheaper way for that.
        last = since.manifest.shards[shard]
        if way.source == counts_name(shard, last) and result.patch.size:
            patched = Way(cells_name(shard, last), (version.spans("patch")[shard],))
            return ways._replace(grid=patched, catch_up=CatchUp(since, way, ways.grid, for_history=True))
        break
    return ways


def _series(name: str) -> str:
    return name.rpartition(".")[0]
