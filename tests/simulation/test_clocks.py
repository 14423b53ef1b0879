"""Rounds that close by time, while a node's time of day is wrong."""

import errno
import time

import pytest

from exactmerge import Site
from tests.drivers.programs import wait_until
from tests.simulation.cluster import DATA
from tests.simulation.common.disks import create, push
from tests.simulation.runner import simulate

EVERY_S = 120.0


def round_through_restarts(cluster, restarted, skew_s):
    nodes = cluster.add_nodes(3)
    began = time.monotonic()
    _, (site,) = create(cluster, round_every_s=EVERY_S)
    push(site)
    time.sleep(40)
    for node in nodes[:restarted]:
        node.kill()
        node.machine.skew_s = skew_s
        node.start()
        time.sleep(10)
    wait_until(lambda: any(model.version for model in cluster.ledger.view().models.values()), 3 * EVERY_S, 1.0)
    return time.monotonic() - began


@pytest.mark.parametrize(("restarted", "skew_s"), [(1, 3600), (2, 3600), (1, -3600), (3, 0), (3, 3600), (3, -3600)])
def test_a_round_lasts_its_time_through_restarts(restarted, skew_s):
    assert EVERY_S <= simulate(round_through_restarts, restarted, skew_s) < EVERY_S + 10


def seconds_left_around_a_jump(cluster, skew_s):
    node, *_ = cluster.add_nodes(1, copies=1)
    load, _ = create(cluster, round_every_s=EVERY_S)
    first = cluster.admin().latest(load.shape.model)
    node.machine.skew_s = skew_s
    time.sleep(40)
    return [latest.deadline - latest.now for latest in (first, cluster.admin().latest(load.shape.model))]


@pytest.mark.parametrize("skew_s", [3600, -3600])
def test_a_site_is_told_the_time_that_its_round_has_left(skew_s):
    before_s, after_s = simulate(seconds_left_around_a_jump, skew_s)
    assert 40 < before_s <= EVERY_S and after_s == pytest.approx(before_s - 40, abs=1)


def round_through_an_outage(cluster, before_s, after_s):
    """Each node's clock is off by so much, before and after all were down. They start in their order."""
    nodes = cluster.add_nodes(len(before_s), copies=len(before_s))
    for node, skew_s in zip(nodes, before_s, strict=True):
        node.machine.skew_s = skew_s
    began = time.monotonic()
    _, (site,) = create(cluster, round_every_s=EVERY_S)
    push(site)
    for node in nodes:
        node.kill()
    time.sleep(40)
    for node, skew_s in zip(nodes, after_s, strict=True):
        node.machine.skew_s = skew_s
        node.start()
        time.sleep(10)
    wait_until(lambda: any(model.version for model in cluster.ledger.view().models.values()), 3 * EVERY_S, 1.0)
    return time.monotonic() - began


RIGHT = (0, 0, 0)
ONE_WRONG = [tuple(skew_s * (node == wrong) for node in range(3)) for skew_s in (3600, -3600) for wrong in range(3)]


@pytest.mark.parametrize(
    ("before_s", "after_s"),
    [
        ((0,), (0,)),
        (RIGHT, RIGHT),
        *((RIGHT, skews_s) for skews_s in ONE_WRONG),
        *((skews_s, RIGHT) for skews_s in ONE_WRONG),
        *((skews_s, skews_s) for skews_s in ONE_WRONG),
        pytest.param((0,), (3600,), marks=pytest.mark.xfail(strict=True, reason="it is just like an hour's outage")),
    ],
    ids=str,
)
def test_a_round_lasts_its_time_through_an_outage_of_every_node(before_s, after_s):
    assert EVERY_S <= simulate(round_through_an_outage, before_s, after_s) < EVERY_S + 10


def note_fails_once(cluster):
    def fail_once(path, data):
        if path.name == "openings.json" and not failed:
            failed.append(path)
            raise OSError(errno.EIO, "a hiccup")
        write(path, data)

    (node,), failed = cluster.add_nodes(1, copies=1), []
    write, node.disk.write_reserved = node.disk.write_reserved, fail_once
    create(cluster, round_every_s=EVERY_S)
    return len(failed), "openings.json" in node.disk.folders[DATA]


def test_a_note_of_an_opening_that_could_not_be_saved_is_saved_later():
    assert simulate(note_fails_once) == (1, True)


def time_left_by_a_slow_clock(cluster):
    node, *_ = cluster.add_nodes(3)
    load, _ = create(cluster, round_every_s=EVERY_S)
    node.machine.skew_s = -3600
    latest = Site(node.url, cluster.admin().add_site(load.shape.model, "late"), cluster.folder / "late").latest()
    return latest.deadline - latest.now


def test_a_slow_clock_promises_a_site_no_more_time_than_is_left():
    assert EVERY_S - 20 < simulate(time_left_by_a_slow_clock) <= EVERY_S - 10


def first_round(cluster, skews_s):
    nodes = cluster.add_nodes(3)
    for node, skew_s in zip(nodes, skews_s, strict=True):
        node.kill()
        node.machine.skew_s = skew_s
        node.start()
        time.sleep(10)
    began = time.monotonic()
    _, (site,) = create(cluster, round_every_s=EVERY_S)
    push(site)
    wait_until(lambda: any(model.version for model in cluster.ledger.view().models.values()), 3 * EVERY_S, 1.0)
    return time.monotonic() - began


def test_a_new_models_first_round_lasts_its_time_though_the_oldest_nodes_clock_is_fast():
    assert EVERY_S <= simulate(first_round, (3600, 0, 0)) < EVERY_S + 10


def others_are_paused(cluster):
    fast, *others = cluster.add_nodes(3)
    began = time.monotonic()
    _, (site,) = create(cluster, round_every_s=EVERY_S)
    push(site)
    fast.kill()
    fast.machine.skew_s = 3600
    fast.start()
    time.sleep(10)
    for node in others:
        node.pause()
    time.sleep(15)
    for node in others:
        node.resume()
    wait_until(lambda: any(model.version for model in cluster.ledger.view().models.values()), 3 * EVERY_S, 1.0)
    return time.monotonic() - began


def test_a_fast_clock_closes_no_round_while_its_node_is_left_alone():
    assert EVERY_S <= simulate(others_are_paused) < EVERY_S + 10
