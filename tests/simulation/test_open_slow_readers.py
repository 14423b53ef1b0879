"""Open bugs: one site's slow link keeps other sites from their downloads."""

import time

import pytest

from exactmerge.limits import MIB
from tests.simulation.common.callers import add_small_node, create, fetch, outcome
from tests.simulation.runner import simulate
from tests.simulation.world import Hardware

SLOW = Hardware(down=20e3, callback_s=0.0)
SHAPE = (2048, 1280)  # 5 MiB, and a piece of its own
BASE, ARCHIVE = "large/versions/0/base", "large/versions/0/pull.tar?rank=4"


def beside_a_slow_reader(cluster, slow_path, path, **settings):
    add_small_node(cluster, **settings)
    slow, quick = create(cluster, "large", SHAPE, 2, sites=2, frozen=(1024, 1024), group_weights=0)
    (other,) = create(cluster, "small", (16, 16))
    fetch(cluster, slow_path, slow, SLOW)
    time.sleep(5)
    return outcome(fetch(cluster, path, other if path.startswith("small") else quick))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an archive keeps its whole claim until its last byte")
def test_a_slow_archive_leaves_room_for_another_models_tiny_one():
    assert simulate(beside_a_slow_reader, ARCHIVE, "small/versions/0/pull.tar?rank=4") == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it waits for room in the cache after its headers")
def test_a_slow_first_pull_does_not_cut_another_sites_archive():
    """The cache of bases has 6 MiB."""
    assert simulate(beside_a_slow_reader, BASE, ARCHIVE, cache_bytes=12 * MIB) == 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a piece keeps its room in the cache while it is sent")
def test_a_slow_first_pull_does_not_hold_up_a_quick_one():
    second_piece = f"{BASE}?range={6 * MIB}-{7 * MIB}"
    assert simulate(beside_a_slow_reader, BASE, second_piece, cache_bytes=12 * MIB) == 200
