"""The cluster's note of the last snapshot in each backup."""

from exactmerge.rounds import backup
from tests.rounds.toy import Toy


def test_a_late_note_replaces_no_later_snapshot_but_one_from_a_wrong_clock():
    toy = Toy()
    first, second = (f"{backup.stamp(at)}-0" for at in (100, 200))
    assert toy.commit(backup.note_last(toy.view(), "a", second, None, 300))
    assert backup.note_last(toy.view(), "a", first, None, 300) is None
    assert backup.note_last(toy.view(), "a", first, None, 150)
    assert backup.note_last(toy.view(), "a", first, second, 300)
