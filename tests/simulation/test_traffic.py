"""Each round's bytes and turnaround, as `status` and the dashboard give them."""

import math
import time

import pytest

from exactmerge.server.gateway.routes.dashboard import round_figures
from exactmerge.server.node.saved_traffic import FILE
from tests.drivers.folded import SHAPES
from tests.simulation.cluster import DATA
from tests.simulation.common.folds import federation
from tests.simulation.runner import simulate

ROUNDS = 12


def rounds_with_no_pause(cluster):
    """Each one's bytes, and what the nodes have sent to sites since the first."""
    model = federation(cluster, keep_versions=ROUNDS + 1)

    def sent_bytes():
        return sum(node.usage.site_bytes for node in model.admin.status().nodes)

    model.push()
    before = sent_bytes()
    model.close()
    for _ in range(ROUNDS - 1):
        model.round()
    model._kept_site().fetch()
    time.sleep(60)
    return model.status().versions[1:], sent_bytes() - before


def test_rounds_that_are_quicker_than_the_measuring_all_have_their_bytes():
    versions, sent_bytes = simulate(rounds_with_no_pause)
    assert len(versions) == ROUNDS and all(one.site_bytes and one.cross_zone_bytes for one in versions)
    assert sum(one.site_bytes for one in versions) == sent_bytes


def downloads_around_a_restart(cluster):
    """A round's bytes after each of two equal downloads, between which every node was killed."""
    model, counts = federation(cluster), []
    model.round()
    for folder in ("before", "after"):
        (site := model.site(folder=folder)).pull(rank=0)
        site.fetch_ahead()
        site.close()
        time.sleep(400)
        counts.append(model.status().versions[-1].site_bytes)
        for node in cluster.nodes:
            node.kill()
            node.start()
    assert any(model.status().id.encode() in saved(node) for node in cluster.nodes)
    model.admin.delete_model(model.name, model.status().id)
    time.sleep(30)
    assert {saved(node) for node in cluster.nodes} <= {b"[]"}
    return counts


def saved(node):
    return bytes(file.data) if (file := node.disk.folders[DATA].get(FILE)) else b"[]"


def test_a_rounds_bytes_go_on_counting_after_a_restart_and_leave_with_their_model():
    first, both = simulate(downloads_around_a_restart)
    assert both == pytest.approx(2 * first, rel=0.01) and first


def late_pulls_of_folded_versions(cluster, fetches_ahead):
    model, late_s = federation(cluster, keep_versions=4), 20
    for _ in range(3):
        model.push("a")
        site = model._kept_site()
        site.fetch_ahead() if fetches_ahead else site.close()
        model.close()
        time.sleep(late_s)
        assert site.fetch().published.manifest.deferred
        site.close()
    time.sleep(60)
    return [(point.turnaround_p99_s or 0) - late_s for point in round_figures(cluster.ledger.view(), model.name)]


@pytest.mark.parametrize("fetches_ahead", [False, True])
def test_a_folded_version_has_a_turnaround_that_ends_with_the_sites_pull(fetches_ahead):
    beyond_s = simulate(late_pulls_of_folded_versions, fetches_ahead)
    assert len(beyond_s) == 3 and all(0 < each < 5 for each in beyond_s), beyond_s


def stored_bytes_a_weight(cluster):
    """Of a folded version."""
    model = federation(cluster)
    for _ in range(3):
        model.round()
    model.check_export()
    blobs = cluster.ledger.view().blobs.items()
    size = sum(copies.size for blob, copies in blobs if (blob.round, copies.kind) == (3, "version"))
    return size / sum(map(math.prod, SHAPES.values()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each kept version has a dense residual of its own")
def test_a_pilot_fits_200_gb_with_the_default_retention():
    """By the table in docs/sizing.md, even if the room for the next version were only its size."""
    base_and_uploads, weights, versions = 26e9, 7e9, 9 + 1
    assert base_and_uploads + weights * versions * simulate(stored_bytes_a_weight) <= 200e9
