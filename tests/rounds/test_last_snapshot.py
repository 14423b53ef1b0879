"""What a wrong clock must not put out of order: the last snapshot in each backup, and the runs of a node."""

from exactmerge.rounds import admin
from exactmerge.rounds.archive import backup
from exactmerge.rounds.state.facts import Member
from tests.rounds.toy import Toy


def test_a_late_note_replaces_no_later_snapshot_but_one_from_a_wrong_clock():
    toy = Toy()
    first, second = (f"{backup.stamp(at)}-0" for at in (100, 200))
    assert toy.commit(backup.note_last(toy.view(), "a", second, None, 300))
    assert backup.note_last(toy.view(), "a", first, None, 300) is None
    assert backup.note_last(toy.view(), "a", first, None, 150)
    assert backup.note_last(toy.view(), "a", first, second, 300)


def test_a_nodes_runs_are_in_order_though_its_clock_goes_back():
    toy, runs = Toy(), []
    for clock in (200.0, 100.0, 100.0, 300.0):
        assert toy.commit(admin.start_node(toy.view(), "a", Member("http://a", "a", joined_at=clock)))
        runs.append(toy.view().members["a"].joined_at)
    assert runs == sorted(set(runs)) and runs[-1] == 300
