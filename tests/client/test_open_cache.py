"""Open bugs of the cache that a fetch ahead writes. Each site's disk is enough without it."""

import contextlib
import shutil
from types import SimpleNamespace

import pytest

from exactmerge import ExactMergeError
from exactmerge.client.site.pull import space
from tests.client.common.fetching_ahead import Trainer
from tests.drivers.folded import Folded
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster


@pytest.fixture
def model(tmp_path):
    (tmp_path / "cluster").mkdir()
    with Cluster(tmp_path / "cluster", nodes=1, patch="fold_small_matrices") as cluster:
        model = Folded(cluster.urls, cluster.token, tmp_path)
        for _ in range(3):
            model.round(2e-2)  # so long that a grid's cells take two bytes
        assert wait_until(lambda: not model.is_folding(), 120)
        yield model


def idle_site(model):
    """It fetches ahead only when it is asked to."""
    (site := model.site(folder="small"))._ahead.begin = lambda *_: None
    return site


def fetch_ahead_with_room(site, room_bytes, monkeypatch):
    """From now on, the site's disk has that much free, less what its workspace grows by."""

    def used():
        return sum(path.stat().st_size for path in site.workspace.pieces.folder.iterdir())

    def disk_usage(path, real=shutil.disk_usage):
        return SimpleNamespace(free=size - used()) if str(site.workspace.folder) in str(path) else real(path)

    size = used() + room_bytes
    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    with monkeypatch.context() as patched, contextlib.suppress(ExactMergeError):  # It may leave the cache out.
        patched.delattr(site._ahead, "begin")
        site.fetch_ahead()


@pytest.mark.xfail(strict=True, raises=ExactMergeError, reason="the load asks for room that the fetch did not keep")
def test_a_trainers_fetch_ahead_leaves_the_room_that_its_next_load_asks_for(model, monkeypatch):
    (trainer := Trainer(idle_site(model))).take()
    layout = trainer.version.layout
    fetch_ahead_with_room(trainer.site, space.pull_bytes(layout, False) + space.grid_bytes(layout) // 2, monkeypatch)
    model.round()
    trainer.take()
    trainer.check(model)


@pytest.mark.xfail(
    strict=True, raises=ExactMergeError, reason="the cache is sized at a byte a cell, and never given up"
)
def test_a_cache_of_wide_cells_leaves_the_room_that_the_next_pull_needs(model, monkeypatch):
    (site := idle_site(model)).pull(rank=4)
    layout = model.site().fetch().layout
    fetch_ahead_with_room(site, space.pull_bytes(layout, False) + space.grid_bytes(layout) * 3 // 2, monkeypatch)
    model.round()
    assert site.pull(rank=4).version == 4
