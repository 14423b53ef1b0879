"""Open bugs: what a node holds for each caller or site is in no budget. Each is shown far below the size that kills."""

import gc
import time
import tracemalloc
from collections import Counter

import numpy as np
import pytest

from exactmerge import Refused, Site
from exactmerge.arithmetic.types import Factors
from exactmerge.checkpoints import writer
from exactmerge.flow.constants import READS_EACH
from exactmerge.flow.files import CONNECTION_BYTES
from exactmerge.flow.memory import LEAST_BYTES, MemoryPlan
from exactmerge.rounds.state import books, receipts
from tests.drivers.programs import wait_until
from tests.simulation.common.callers import add_small_node, create, fetch, outcome
from tests.simulation.runner import simulate

CALLERS, SEARCHERS = 100, 10
ALLOWED_BYTES = CALLERS * CONNECTION_BYTES + MemoryPlan(LEAST_BYTES).transfers  # their connections, and a whole budget
UP = 500e3  # so that the callers' answers are under way for a minute or more


def bytes_left_by(action):
    """Without the simulated sockets' own copies, where real ones keep only views."""
    tracemalloc.start()
    action()
    gc.collect()
    files = tracemalloc.take_snapshot().statistics("filename")
    tracemalloc.stop()
    return sum(file.size for file in files if "tests/simulation/" not in file.traceback[0].filename)


def run_rounds(cluster, tokens, width, rounds):
    sites = [Site(cluster.urls, token, cluster.folder / f"site{n}", progress=False) for n, token in enumerate(tokens)]
    random = np.random.default_rng(0)
    for _ in range(rounds):
        for site in sites:
            factors = (random.normal(0, 0.01, shape).astype("f4") for shape in ((width, 4), (4, width)))
            site.push_factors([Factors(*factors, 1.0, 0)], 10, site.fetch().stamp(0), assume_start=True)
        cluster.admin().close_round("m", wait=True)


def held_for_a_crowd(cluster, path, shape, matrices):
    """The first caller fills the caches."""
    add_small_node(cluster, UP)
    tokens = create(cluster, "m", shape, matrices, CALLERS)
    if (status := outcome(fetch(cluster, path, tokens[0]))) != 200:
        raise RuntimeError(f"a lone caller got {status}")
    return bytes_left_by(lambda: ([fetch(cluster, path, token) for token in tokens], time.sleep(3)))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each request gets its own copy of the origin")
def test_first_pulls_of_many_matrices_stay_within_the_plan():
    assert simulate(held_for_a_crowd, "m/origin", (8, 8), 2048) < ALLOWED_BYTES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each request gets its own copy of a large piece's range")
def test_a_crowd_that_reads_ranges_stays_within_the_plan():
    assert simulate(held_for_a_crowd, "m/versions/0/base?range=0-749999", (2048, 1280), 1) < ALLOWED_BYTES


def plans_of_waiting_archives(cluster):
    """The node has the memory for one archive at a time. A plan has an entry for each tensor."""
    add_small_node(cluster, UP)
    for token in create(cluster, "m", (2048, 1280), sites=CALLERS):
        fetch(cluster, "m/versions/0/pull.tar?rank=4", token)
    time.sleep(3)
    gc.collect()
    return sum(type(each) is writer.Plan for each in gc.get_objects())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each request plans its archive before it claims memory")
def test_archives_that_wait_hold_no_plans_of_their_own():
    assert simulate(plans_of_waiting_archives) < CALLERS / 10


def volumes_read_by_searches(cluster):
    books.LOOSE_ROWS = 2
    add_small_node(cluster)
    tokens = create(cluster, "m", (16, 16), sites=SEARCHERS, keep_versions=1)
    run_rounds(cluster, tokens, 16, 6)
    if not wait_until(lambda: books.volumes(cluster.ledger.view(), books.Title("m", receipts.BOOK)), 120):
        raise RuntimeError("no receipt has moved into a volume")
    time.sleep(30)  # until no more of them move
    rows_in, read = books.rows_in, Counter()
    books.rows_in = lambda data: read.update([bytes(data)]) or rows_in(data)
    searches = [fetch(cluster, "m/receipts?examples=10&values=0123456789abcdef", token) for token in tokens]
    if (statuses := set(map(outcome, searches))) != {200}:
        raise RuntimeError(f"the searches got {statuses}")
    return max(read.values(), default=0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each search reads and decodes the volumes for itself")
def test_searches_for_receipts_that_come_together_share_their_reads():
    assert simulate(volumes_read_by_searches) < SEARCHERS / 2


def view_of_many_sites(cluster):
    """What a node that joins takes for the enrolled sites, beyond what one took before they came."""
    add_small_node(cluster)
    create(cluster, "m", (16, 16))

    def joining_bytes():
        return bytes_left_by(lambda: add_small_node(cluster))

    before = joining_bytes()
    try:
        cluster.admin().add_sites("m", [f"clinic{number}" for number in range(2000)])
    except Refused as refusal:
        if "memory" not in str(refusal):
            raise
    return joining_bytes() - before


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the plan has a fixed sum for a view of any size")
def test_a_node_has_room_for_its_view_of_the_ledger_or_refuses_more_sites():
    scale = 256
    assert simulate(view_of_many_sites, scale=scale) < LEAST_BYTES // scale


def connections_to_a_maker(cluster):
    """The most that one node opens to its peers, while each of two gets this many requests for one syndrome."""
    nodes = cluster.add_nodes(2, zone="a", copies=2)
    tokens = create(cluster, "m", (256, 256), sites=2 * CALLERS)
    run_rounds(cluster, tokens[:1], 256, 2)
    path = "m/versions/2/syndrome-0"
    if (status := outcome(fetch(cluster, path, tokens[0]))) != 200:
        raise RuntimeError(f"a lone caller got {status}")
    before = [node.machine.connections for node in nodes]
    list(map(outcome, [fetch(cluster, path, token, node=number % 2) for number, token in enumerate(tokens)]))
    return max(node.machine.connections - had for node, had in zip(nodes, before, strict=True))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reads of a syndrome from its maker take no lane")
def test_sites_that_catch_up_open_few_connections_between_nodes():
    assert simulate(connections_to_a_maker) <= 2 * READS_EACH
