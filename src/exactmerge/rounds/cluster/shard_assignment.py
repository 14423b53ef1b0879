"""Which node merges which shards. Every node works out the same answer; a disagreement only costs time.

journal/dealing.md has the reasons.
"""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from heapq import heapify, heappop, heappush, heapreplace
from itertools import groupby
from typing import NamedTuple

from exactmerge.errors import Refused
from exactmerge.flow import memory
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import Shard
from exactmerge.rounds.cluster.placement import rendezvous_order
from exactmerge.rounds.state.view import View

# For each row and column of its matrix, in weights of a tile that cost as much. Most of it is for reading and decoding
# the records, which the tiles beside it share. See journal/evening-out.md.
HEAD_COST = 1456


class Work(NamedTuple):
    """A shard, as far as assignment goes."""

    part: int  # of an upload. Neighbours that read the same part cost less on one node than on several.
    cost: int
    is_head: bool = False  # of a cut matrix. It needs the next shard, a tile, to find the spill's basis in.


class Table(NamedTuple):
    """Who is assigned to."""

    members: frozenset[str]
    working: frozenset[str]
    weights: Mapping[str, float]  # where they are not 1
    aside: frozenset[str] = frozenset()  # live, and not working just now


class NodeShards(NamedTuple):
    """What one node makes of an assignment."""

    owners: Sequence[str]  # of every shard
    own: frozenset[int]
    wards: frozenset[int]  # that it would be assigned if their owner alone failed
    seat: int  # among the working nodes
    seats: int

    def place(self, shard: int) -> int:
        """How many other nodes get their chance to repeat the shard before this one does."""
        return 0 if shard in self.wards else 1 + (self.seat - shard) % self.seats


NO_SHARDS = NodeShards((), frozenset(), frozenset(), 0, 0)


class Assignment:
    """Each node's cost follows its weight.

    Shards are first assigned to all members, working or not. Then those of the dead are reassigned, and last those of
    the nodes that stand aside. So a failure moves only the shards that it must, and every other sum stays where it is.
    """

    def __init__(self, model: str, work: Sequence[Work], table: Table) -> None:
        self._work, self._weights, self._loads = work, table.weights, Counter[str]()
        order = rendezvous_order(model, table.members | table.working)
        self.working = [node for node in order if node in table.working]
        self.owners = [""] * len(work)
        self._give(self._assign(range(len(work)), order, self._rooms(order, range(len(work)))))
        for takers in (table.working | table.aside, table.working):
            if orphans := [shard for shard, node in enumerate(self.owners) if node not in takers]:
                self._give(self._reassign(orphans, [node for node in order if node in takers]))

    def heirs(self) -> dict[int, str]:
        """Who would be assigned each shard if its owner alone failed. A node that is alone has no heir."""
        owned, heirs = defaultdict(list), dict[int, str]()
        for shard, owner in enumerate(self.owners if len(self.working) > 1 else ()):
            owned[owner].append(shard)
        for owner, shards in owned.items():
            heirs.update(self._reassign(shards, [node for node in self.working if node != owner]))
        return heirs

    def _give(self, assigned: Iterator[tuple[int, str]]) -> None:
        for shard, node in assigned:
            self.owners[shard] = node
            self._loads[node] += self._work[shard].cost

    def _cost(self, shards: Collection[int]) -> int:
        return sum(self._work[shard].cost for shard in shards)

    def _rooms(self, nodes: Sequence[str], shards: Collection[int]) -> list[float]:
        """What each node lacks of its fair share, once these shards are assigned too."""
        weights, loads = [self._weights.get(node, 1.0) for node in nodes], [self._loads.get(node, 0) for node in nodes]
        level = (sum(loads) + self._cost(shards)) / sum(weights)
        return [level * weight - load for weight, load in zip(weights, loads, strict=True)]

    def _reassign(self, shards: Sequence[int], nodes: Sequence[str]) -> Iterator[tuple[int, str]]:
        """Loads count in whole shards, and ties begin elsewhere each time. Or the lightest would be heirs to all."""
        first, unit = zlib.crc32(b"%d" % shards[0]) % len(nodes), self._cost(shards) / len(shards)
        nodes = [*nodes[first:], *nodes[:first]]
        most = max(rooms := self._rooms(nodes, shards))
        return self._assign(shards, nodes, [most - unit * math.floor((most - room) / unit + 0.25) for room in rooms])

    def _assign(self, shards: Sequence[int], nodes: Sequence[str], rooms: Sequence[float]) -> Iterator[tuple[int, str]]:
        """The largest run of one part goes to the node with the most room. What does not fit there is a new run."""
        runs = [(-self._cost(run), run) for run in self._runs(shards)]
        takers = [(-room, at) for at, room in enumerate(rooms)]
        heapify(runs)
        heapify(takers)
        while runs:
            (_, run), (fullness, at) = heappop(runs), takers[0]
            for taken, shard in enumerate(run):
                may_cut = taken and not self._work[run[taken - 1]].is_head
                if may_cut and fullness + self._cost(run[taken : taken + 1 + self._work[shard].is_head]) / 2 > 0:
                    heappush(runs, (-self._cost(run[taken:]), run[taken:]))
                    break
                fullness += self._work[shard].cost
                yield shard, nodes[at]
            heapreplace(takers, (fullness, at))

    def _runs(self, shards: Sequence[int]) -> Iterator[list[int]]:
        return (list(run) for _, run in groupby(shards, lambda shard: self._work[shard].part))


def work_of(layout: Layout, shard: Shard) -> Work:
    sides = sum(layout.matrices[matrix].rows + layout.matrices[matrix].columns for matrix in shard.heads)
    return Work(shard.part, shard.weights + HEAD_COST * sides, not shard.tiles)


class Assigner:
    """For one model on one node. It assigns again only when the nodes have changed."""

    def __init__(self, model: str, layout: Layout, node: str) -> None:
        self._model, self._node, self._work = model, node, [work_of(layout, shard) for shard in layout.shards]
        self._merge_bytes = memory.merge_bytes(memory.largest_shard(layout))
        self._last: tuple[Table, NodeShards] | None = None

    def shards_in(self, view: View) -> NodeShards:
        node, small = self._node, _too_small(view, self._merge_bytes)
        if node in small:
            return NO_SHARDS
        # A node that has only lost its lease keeps its sums: it may be back in a moment.
        fit = view.fit if node in view.live or node in view.draining else view.fit | {node}
        working = fit - small or (view.live | {node}) - small
        aside = frozenset(view.live - working - small - view.draining)
        table = Table(frozenset(view.members) - small, working, view.model(self._model).round.weights, aside)
        if self._last is None or self._last[0] != table:
            self._last = table, self._shards_in(Assignment(self._model, self._work, table))
        return self._last[1]

    def _shards_in(self, assignment: Assignment) -> NodeShards:
        if self._node not in assignment.working:
            return NO_SHARDS
        own = frozenset(shard for shard, owner in enumerate(assignment.owners) if owner == self._node)
        wards = frozenset(shard for shard, heir in assignment.heirs().items() if heir == self._node)
        return NodeShards(assignment.owners, own, wards, assignment.working.index(self._node), len(assignment.working))


def _too_small(view: View, merge_bytes: int) -> set[str]:
    sizes = ((node, member.memory_bytes) for node, member in view.members.items())
    return {node for node, size in sizes if size and memory.MemoryPlan(size).largest_merge < merge_bytes}


def too_small(view: View, layout: Layout) -> set[str]:
    """The nodes whose memory cannot hold the merge of the model's largest shard."""
    return _too_small(view, memory.merge_bytes(memory.largest_shard(layout)))


def lack_of_memory(view: View, layout: Layout, node: str) -> str:
    spec = layout.matrices[(largest := memory.largest_shard(layout)).matrices.start]
    return (
        f"merging {spec.module} ({spec.rows} x {spec.columns}) takes a node with "
        f"{memory.least_memory(largest) / 1e9:.1f} GB of memory, and {node} has "
        f"{(view.members[node].memory_bytes or 0) / 1e9:.1f} GB"
    )


def check_memory(view: View, layout: Layout) -> None:
    """Any node may have to take over any shard, so a new model must fit on all."""
    if small := too_small(view, layout) - view.draining:
        advice = "leave that module out of the targets, or give the nodes more memory"
        raise Refused(f"{lack_of_memory(view, layout, min(small))}; {advice}", "too_large")
