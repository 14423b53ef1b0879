from collections import Counter

import pytest

from exactmerge.bench.load.links import deal_links
from exactmerge.bench.load.pacing import BUFFERED_S, Direction
from tests.bench.commands import report


def test_each_kind_of_link_has_its_share():
    dealt = Counter((link.down_mbit, link.up_mbit) for link in deal_links("mixed", 2000, seed=3))
    assert dealt == {(100, 20): 1000, (300, 100): 600, (1000, 1000): 200, (25, 5): 200}


def test_connections_share_a_link_and_an_idle_link_saves_nothing_up():
    link = Direction(100.0)
    assert [link.book(100, asked_at=10.0, now=10.0) for _ in range(2)] == [11.0, 12.0]
    assert link.book(100, asked_at=50.0, now=50.0) == 51.0
    assert link.book(100, asked_at=50.0, now=60.0) == pytest.approx(61.0 - BUFFERED_S)


def test_no_round_beats_its_links():
    (one,) = report("--links", "mixed", "--width", 512, "--rounds", 1, "--pulls", 1)["rounds"]
    assert one["links"]["to_publish_s"] > 0.1
    assert one["trained_to_publish_s"] > one["links"]["to_publish_s"]
    assert one["publish_to_held_p99_s"] > one["links"]["download_p99_s"]
