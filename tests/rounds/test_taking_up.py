"""When a node may raise the ledger's format."""

from exactmerge.rounds import admin
from exactmerge.rounds.state.facts import Cluster
from tests.rounds.toy import Toy

NEW = Cluster("other", 1)


def older_ledger(*stopped):
    toy = Toy()
    toy.put("cluster", {"format": 2, "id": "old", "copies": 3})
    for node in stopped:
        toy.stop(node)
    return toy


def test_a_node_that_starts_raises_an_older_ledger_and_keeps_its_identity():
    toy = older_ledger("b", "c")
    assert toy.commit(admin.take_up(toy.view(), NEW, "a"))
    assert toy.view().cluster == Cluster("old", 3, format=Cluster.NEWEST)
    assert admin.take_up(toy.view(), NEW, "a") is None


def test_it_waits_while_an_older_node_runs():
    toy = older_ledger("b")
    assert admin.take_up(toy.view(), NEW, "a") is None
    assert admin.older_nodes(toy.view(), "a") == ["c"]


def test_an_older_node_that_returns_at_the_last_moment_is_not_stopped():
    toy = older_ledger("b", "c")
    raising = admin.take_up(toy.view(), NEW, "a")
    toy.start("c")
    assert not toy.commit(raising)
