from collections import Counter, defaultdict

import pytest

from exactmerge.formats.layout import Layout, Matrix
from exactmerge.rounds.cluster import shard_assignment
from exactmerge.rounds.cluster.shard_assignment import Assigner, Assignment, Table, Work, work_of
from tests.rounds.toy import LAYOUT, Toy

GEMMA_27B = [(4096, 5376), (2048, 5376), (2048, 5376), (5376, 4096), (21504, 5376), (21504, 5376), (5376, 21504)]


def nodes(count):
    return frozenset(f"node{number}" for number in range(count))


def apart(costs):
    return [Work(part, cost) for part, cost in enumerate(costs)]


def tiled(shapes):
    layout = Layout((), (), tuple(Matrix("key", "module", "linear", "BF16", *shape) for shape in shapes)).sharded()
    return [work_of(layout, shard) for shard in layout.shards]


def assignment(work, members, absent=(), **weights):
    return Assignment("m", work, Table(members, members.difference(absent), weights))


def loads(work, owners):
    load = Counter()
    for one, owner in zip(work, owners, strict=True):
        load[owner] += one.cost
    return list(load.values())


def decodings(work, owners):
    return len({(one.part, owner) for one, owner in zip(work, owners, strict=True)})


def test_shards_are_dealt_evenly_by_cost():
    work = apart((1, 1, 1, 4, 4, 4, 16) * 32)
    load = loads(work, assignment(work, nodes(5)).owners)
    assert max(load) - min(load) <= 1


def test_a_failure_moves_only_the_dead_nodes_shards_each_to_a_different_node():
    work = apart((1,) * 224)
    before = assignment(work, nodes(64)).owners
    after = assignment(work, nodes(64), before[:1]).owners
    moved = [shard for shard in range(224) if before[shard] != after[shard]]
    assert moved == [shard for shard in range(224) if before[shard] == before[0]]
    assert len({after[shard] for shard in moved}) == len(moved)
    assert max(Counter(after).values()) == 4


def test_shards_follow_the_nodes_weights():
    assigned = Counter(assignment(apart((1,) * 224), nodes(64), node0=0.5, node1=2.0).owners)
    assert assigned.pop("node0") in (1, 2) and assigned.pop("node1") in (7, 8) and set(assigned.values()) == {3, 4}


@pytest.mark.parametrize(("layers", "count"), [(2, 3), (10, 16), (62, 96)])
def test_nearly_every_matrix_stays_on_one_node_and_the_loads_are_even(layers, count):
    work = tiled(GEMMA_27B * layers)
    owners = assignment(work, nodes(count)).owners
    assert decodings(work, owners) <= 1.15 * 7 * layers
    assert max(loads(work, owners)) < 1.04 * sum(loads(work, owners)) / count


def test_a_matrix_that_is_larger_than_a_share_is_spread():
    work = tiled([(128256, 4096)])
    load = loads(work, assignment(work, nodes(3)).owners)
    assert len(load) == 3 and max(load) < 1.1 * min(load)


def test_a_lost_nodes_tiles_go_to_many_nodes_and_no_node_is_heir_to_most():
    work = tiled(GEMMA_27B * 62)
    healthy, inherited = assignment(work, nodes(96)), defaultdict(Counter)
    for shard, heir in healthy.heirs().items():
        inherited[heir][healthy.owners[shard]] += work[shard].cost
    assert max(max(costs.values()) for costs in inherited.values()) <= 1.5 * max(one.cost for one in work)
    assert max(map(len, inherited.values())) < 2 / 3 * 96


@pytest.mark.parametrize("work", [apart((1, 1, 4) * 70), tiled(GEMMA_27B * 10)])
def test_a_shard_is_watched_by_the_node_that_would_inherit_it(work):
    healthy = assignment(work, nodes(64), node3=0.5)
    after = {owner: assignment(work, nodes(64), [owner], node3=0.5).owners for owner in set(healthy.owners)}
    assert healthy.heirs() == {shard: after[owner][shard] for shard, owner in enumerate(healthy.owners)}
    assert not assignment(work, nodes(1)).heirs()


def test_every_other_node_has_a_place_of_its_own_in_a_shards_line():
    view = Toy("abcdef", "123456").view()
    hands = [Assigner("m", LAYOUT, node).shards_in(view) for node in "abcdef"]
    places = [assigned.place(0) for assigned in hands if 0 not in assigned.own]
    assert len(set(places)) == 5 and min(places) == 0


def test_a_node_deals_again_only_when_the_nodes_change(monkeypatch):
    toy, assigner, deals = Toy(), Assigner("m", LAYOUT, "a"), []
    monkeypatch.setattr(shard_assignment, "Assignment", lambda *arguments: deals.append(1) or Assignment(*arguments))
    for step in (int, lambda: toy.commit(toy.accepting("x", "upload")), lambda: toy.stop("b"), int):
        step()
        assigner.shards_in(toy.view())
    assert len(deals) == 2


def test_a_node_that_steps_aside_in_an_outage_moves_only_its_own_shards():
    work, members, live = apart([1] * 36), nodes(18), nodes(12)
    before = Assignment("m", work, Table(members, live, {})).owners
    for node in live:
        after = Assignment("m", work, Table(members, live - {node}, {}, frozenset({node}))).owners
        assert {old for old, new in zip(before, after, strict=True) if old != new} == {node}


@pytest.mark.parametrize("lost", [(), ("node3",), ("node3", "node7")])
def test_the_head_of_a_cut_matrix_goes_with_its_first_tile(lost):
    """The spill's basis is found in a tile's sums."""
    layout = Layout((), (), tuple(Matrix("key", "module", "linear", "BF16", *shape) for shape in GEMMA_27B * 10))
    owners = assignment(tiled(GEMMA_27B * 10), nodes(16), lost).owners
    heads = [shard.number for shard in layout.sharded().shards if not shard.tiles]
    assert heads and [head for head in heads if owners[head] != owners[head + 1]] == []
