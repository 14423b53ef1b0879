"""Who stands behind a matrix that some sites have moved without a gradient."""

import pytest

from exactmerge.rounds.review import obstacles
from tests.rounds.toy import Toy

BOTH, FIRST, SECOND = b"\xc0", b"\x80", b"\x40"


@pytest.mark.parametrize(
    ("trainers", "coasters", "exposed"),
    [("a", "bcd", "a"), ("abc", "d", ""), ("", "d", "d"), ("", "bcd", "")],
    ids=["hides no training", "is hidden by training", "alone", "among its like"],
)
def test_a_move_by_momentum_needs_cover_and_gives_none_to_training(trainers, coasters, exposed):
    toy = Toy(sites="abcd", min_sites=3)
    for site in "abcd":
        changes, coasts = BOTH if site in trainers + coasters else FIRST, SECOND if site in coasters else b""
        assert toy.commit(toy.accepting(site, site, changes=changes, coasts=coasts))
    assert [site for obstacle in obstacles.of(toy.model()) for site in obstacle.sites] == list(exposed)
