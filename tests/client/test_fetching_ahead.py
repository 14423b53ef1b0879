"""What a site fetches and decodes while it trains saves it time, and never changes what it starts from."""

import asyncio
import gc
import io
import os
import secrets
import shutil
import subprocess
import sys
import tarfile
import threading
import weakref
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from exactmerge import ExactMergeError, Site, machine
from exactmerge.client.http.versions import wait_for_fold
from exactmerge.client.site.pull import pulling, ready, rebuilding, space
from tests.client.common.fetching_ahead import Trainer
from tests.client.federation import contents
from tests.drivers.folded import USUAL, VIOLENT, Folded
from tests.drivers.programs import wait_until
from tests.faults.cluster import Cluster
from tests.ops.tools import request

SLIGHT = USUAL / 10  # moves so few weights that a trainer gets them one by one


@pytest.fixture(scope="module")
def folding_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), nodes=1, patch="fold_small_matrices") as cluster:
        yield cluster


@pytest.fixture
def model(folding_cluster, tmp_path):
    with mock.patch.object(Folded, "name", f"m{secrets.token_hex(4)}"):
        model = Folded(folding_cluster.urls, folding_cluster.token, tmp_path)
        model.round()
        model.round()
        assert wait_until(lambda: not model.is_folding(), 120)
        yield model
    folding_cluster.nodes[0].order("trap", None)


def idle(site):
    """One whose process ends after each call."""
    site._ahead.begin = lambda *_: None
    return site


def another_site(model, folder):
    """As a new process has. The model keeps its own."""
    return Site(model.urls, model.tokens["a"], model.folder / folder, progress=False)


def newcomers_start(model):
    with model.site(folder=secrets.token_hex(4)) as site:
        start = site.pull(rank=4)
    return contents(start.base), contents(start.adapter)["adapter_model.safetensors"]


def start_of(site):
    start = site.pull(rank=4)
    return contents(start.base), contents(start.adapter)["adapter_model.safetensors"]


def bytes_of(manifest, *kinds):
    return sum(result.piece(kind).size for result in manifest.shards for kind in result.wanted if kind in kinds)


def test_a_start_has_the_same_bytes_before_and_after_its_fold_and_by_every_way(model, folding_cluster):
    ahead, plain, away = model.site(folder="ahead"), idle(model.site(folder="plain")), idle(model.site(folder="away"))
    for site in (ahead, plain, away):
        site.pull(rank=4)
    assert ahead.fetch_ahead()
    folding_cluster.nodes[0].order("trap", "before_fold 1 stall")
    model.round()
    manifest = model.manifest()
    assert bytes_of(manifest, "spill") and bytes_of(manifest, "patch") and model.is_folding()
    assert ahead.pull(rank=4).downloaded_bytes == bytes_of(manifest, "head", "head_patch", "spill")
    assert plain.pull(rank=4).downloaded_bytes == sum(result.update_bytes for result in manifest.shards)
    before = newcomers_start(model)
    path = f"/v1/models/{model.name}/versions/3/pull.tar?rank=4"
    with tarfile.open(fileobj=io.BytesIO(request(model.urls[0], "GET", path, model.tokens["a"]).body)) as archive:
        assert archive.extractfile("base/model.safetensors").read() == before[0]["model.safetensors"]
    assert start_of(ahead) == start_of(plain) == before  # A pull does not wait for the task that waits for the fold.
    folding_cluster.nodes[0].order("trap", None)
    assert ahead.fetch_ahead() and not model.is_folding()
    assert start_of(ahead) == newcomers_start(model) == before
    model.round()
    assert ahead.pull(rank=4).downloaded_bytes == bytes_of(model.manifest(), "head", "head_patch", "spill")
    assert start_of(ahead) == start_of(plain) == start_of(away) == newcomers_start(model)
    assert contents(ahead.pull(rank=4, version=3).base) == before[0]


@pytest.mark.parametrize("memory_bytes", [1 << 30, 40_000, 0])
@pytest.mark.parametrize("size", [SLIGHT, USUAL])
def test_a_trainer_decodes_no_patch_after_the_publish(model, size, memory_bytes, monkeypatch):
    """With memory enough and no spill, it reads no grid either."""
    is_ready = memory_bytes > 1 << 20 and size == SLIGHT
    slow = (rebuilding.Rebuilder, "grids") if is_ready else (rebuilding, "follow_patch")
    monkeypatch.setattr(ready, "memory_bytes", lambda: memory_bytes)
    monkeypatch.setattr(ready.machine, "spare_memory", lambda: 1 << 40)
    model.round(size)
    trainer = Trainer(model.site(folder="trainer"))
    trainer.take()
    for _ in range(3):
        assert trainer.site.fetch_ahead()
        model.round(size)
        with mock.patch.object(*slow, side_effect=AssertionError), mock.patch.object(trainer.site._ahead, "begin"):
            trainer.take()
        trainer.check(model)
    assert all(trainer.were_sparse) or not is_ready
    assert bool(bytes_of(model.manifest(), "spill")) == (size == USUAL)


def test_a_trainer_follows_rounds_with_and_without_spills(model):
    trainer = Trainer(model.site(folder="trainer"))
    for size in (SLIGHT, SLIGHT, USUAL, USUAL, SLIGHT, SLIGHT):
        trainer.take()
        trainer.check(model)
        trainer.site.fetch_ahead()
        model.round(size)


def test_changes_are_worked_out_after_one_spill_but_not_after_two(model, monkeypatch):
    monkeypatch.setattr(ready.machine, "spare_memory", lambda: 1 << 40)
    model.round(SLIGHT)
    trainer, were_kept = Trainer(model.site(folder="trainer")), []
    trainer.take()
    for size in (USUAL, USUAL):
        model.round(size)
        assert all(result.spill.size for result in model.manifest().shards)
        trainer.take()
        trainer.check(model)
        assert trainer.site.fetch_ahead()
        were_kept.append(bool(trainer.site._ahead.ready._kept))
    assert were_kept == [True, False]


def test_no_change_is_held_while_memory_is_short(model, monkeypatch):
    monkeypatch.setattr(ready.machine, "spare_memory", lambda: 1 << 20)
    model.round(SLIGHT)
    trainer = Trainer(model.site(folder="trainer"))
    trainer.take()
    assert trainer.site.fetch_ahead() and not trainer.site._ahead.ready._kept


@pytest.mark.parametrize(
    ("controller", "file", "taken"), [("", "memory.max", "anon"), ("memory", "memory.limit_in_bytes", "total_rss")]
)
def test_what_other_trainers_in_the_container_have_taken_is_not_spare(controller, file, taken, tmp_path, monkeypatch):
    (tmp_path / "cgroup").write_text(f"0:{controller}:/\n")
    (tmp_path / file).write_text(f"{1 << 40}\n")
    (tmp_path / "memory.stat").write_text(f"{taken} {(1 << 40) - 1000}\nfile 700\ntotal_cache 700\n")
    monkeypatch.setattr(machine, "CGROUPS", tmp_path / "cgroup")
    monkeypatch.setitem(machine.CGROUP_LIMITS, controller, f"{tmp_path}{{}}/{file}")
    assert machine.spare_memory() == 1000


def test_a_first_grid_that_comes_whole_is_decoded_only_ahead(folding_cluster, tmp_path):
    model = Folded(folding_cluster.urls, folding_cluster.token, tmp_path)
    trainer = Trainer(model.site(folder="trainer"))
    model.round(SLIGHT / 4)
    trainer.take()
    assert trainer.site.fetch_ahead()
    model.round(SLIGHT / 4)
    assert bytes_of(model.manifest(), "grid")
    with (
        mock.patch.object(rebuilding, "grids_in", side_effect=AssertionError),
        mock.patch.object(trainer.site._ahead, "begin"),
    ):
        trainer.take()
    trainer.check(model)


def test_a_site_whose_fetch_was_stopped_is_freed(model, folding_cluster):
    folding_cluster.nodes[0].order("trap", "before_fold 1 stall")
    model.round()
    (site := another_site(model, "dropped")).pull(rank=4)
    site.close()
    watched = weakref.ref(site)
    del site
    assert wait_until(lambda: gc.collect() >= 0 and watched() is None, 30)


@pytest.mark.parametrize("surprise", ["dense round", "rollback", "two rounds"])
def test_a_wrong_guess_changes_no_start(model, surprise):
    site, trainer = model.site(folder="folders"), Trainer(model.site(folder="trainer"))
    before = start_of(site)
    trainer.take()
    assert site.fetch_ahead() and trainer.site.fetch_ahead()
    old = trainer.version
    assert old.folded(0, old.stamp(0)).tobytes() == model.site().fetch().folded(0, old.stamp(0)).tobytes()
    if surprise == "rollback":
        model.admin.rollback(model.name, 1)
        model.exact[site.wait(timeout=120)] = model.exact[1]
    for size in {"dense round": [VIOLENT], "rollback": [], "two rounds": [USUAL, USUAL]}[surprise]:
        model.round(size)
    assert model.manifest().deferred == (surprise == "two rounds")
    for _ in range(2):
        trainer.take()
        trainer.check(model)
        assert start_of(site) == newcomers_start(model) != before
        model.round(SLIGHT)


def test_a_site_that_missed_a_dense_round_catches_up_by_patches(model):
    """The version after that round has the same grid, and so no patch."""
    site = idle(model.site(folder="away"))
    model.round(SLIGHT)
    site.pull(rank=4)
    model.admin.rollback(model.name, 2)
    model.exact[site.wait(timeout=120)] = model.exact[2]
    model.round(SLIGHT)
    manifest = model.manifest()
    assert manifest.deferred and not bytes_of(manifest, "patch", "grid")
    with mock.patch.object(rebuilding, "grids_in", side_effect=AssertionError):
        found = start_of(site)
    assert found == newcomers_start(model)


@pytest.mark.parametrize("harm", ["flipped", "cut", "deleted"])
@pytest.mark.parametrize("size", [SLIGHT, USUAL])
def test_damage_to_what_was_fetched_ahead_is_mended(model, harm, size):
    model.round(size)
    site, trainer = idle(model.site(folder="folders")), Trainer(idle(model.site(folder="trainer")))
    site.pull(rank=4)
    trainer.take()
    for each in (site, trainer.site):
        pieces = each.workspace.pieces
        before = pieces.names()
        del each._ahead.begin
        each.fetch_ahead()
        paths = [pieces.folder / name for name in pieces.names() - before]
        assert paths
        for path in paths:
            data = bytearray(path.read_bytes())
            data[len(data) // 2] ^= 16
            path.unlink() if harm == "deleted" else path.write_bytes(data[: -1 if harm == "cut" else None])
    model.round(size)
    trainer.take()
    trainer.check(model)
    assert start_of(site) == newcomers_start(model)
    for matrix, weights in trainer.weights.items():
        assert trainer.version.base(matrix).tobytes() == weights.tobytes()


def test_one_pull_mends_a_workspace_whose_every_piece_is_damaged(model):
    site = model.site(folder="folders")
    site.pull(rank=4)
    assert site.fetch_ahead()
    for path in site.workspace.pieces.folder.iterdir():
        path.write_bytes(path.read_bytes()[:-1])
    model.round()
    assert start_of(site) == newcomers_start(model)


def test_nothing_is_fetched_ahead_into_the_room_that_the_next_pull_needs(model):
    site = idle(model.site(folder="small"))
    site.pull(rank=4)
    names = site.workspace.pieces.names()
    del site._ahead.begin
    with (
        mock.patch.object(shutil, "disk_usage", lambda _: SimpleNamespace(free=200_000)),
        pytest.raises(ExactMergeError, match="free some space"),
    ):
        site.fetch_ahead()
    assert site.workspace.pieces.names() == names


def test_a_trainer_keeps_no_room_for_folders(model):
    trainer = Trainer(idle(model.site(folder="trainer")))
    trainer.take()
    del trainer.site._ahead.begin
    free = space.pull_bytes(layout := trainer.version.layout, is_first=False) + space.grid_bytes(layout)
    with mock.patch.object(shutil, "disk_usage", lambda _: SimpleNamespace(free=free)):
        assert trainer.site.fetch_ahead()


@pytest.fixture
def slow_fetch(model, monkeypatch):
    """A site that is in the middle of fetching ahead, on a link that has stalled."""
    (site := idle(model.site(folder="work"))).pull(rank=4)
    del site._ahead.begin
    real, has_begun = pulling.download, threading.Event()

    async def download(transport, *arguments):
        if transport is site.transport:
            has_begun.set()
            await asyncio.Event().wait()
        await real(transport, *arguments)

    monkeypatch.setattr(pulling, "download", download)
    with site:
        site._begin_ahead()
        assert has_begun.wait(120)
        yield site


def test_a_fetch_ahead_gives_way_to_another_process_that_pulls(model, slow_fetch):
    model.round()
    assert slow_fetch._ahead._task and ends_well(command(model, "pull", "--rank", "4"))
    assert wait_until(lambda: not slow_fetch._ahead._task, 120)
    assert contents(slow_fetch.workspace.base) == newcomers_start(model)[0]


def test_a_fetch_ahead_whose_process_is_stopped_holds_up_no_pull(model):
    (site := idle(model.site(folder="work"))).pull(rank=4)
    model.round()
    with site.workspace.fetching_ahead():
        assert ends_well(command(model, "pull", "--rank", "4"))
    assert contents(site.workspace.base) == newcomers_start(model)[0]


def test_the_wait_for_a_fold_does_not_spin_while_the_cluster_wants_an_upload_again(model):
    """A node holds no poll of such a site."""
    latest = replace(model.site().latest(), fold=None, resend=True)
    transport = mock.Mock(get=mock.AsyncMock(side_effect=[latest, latest]), replaced_ledgers=frozenset())
    with pytest.raises(TimeoutError):
        Site.run(asyncio.wait_for(wait_for_fold(transport, model.name, latest.version), 0.1))
    assert transport.get.call_count == 1


def ends_well(process):
    with process:
        try:
            return process.wait(120) == 0
        finally:
            process.kill()


def command(model, *words):
    settings = {"EXACTMERGE_URL": model.urls[0], "EXACTMERGE_TOKEN": model.tokens["a"]}
    return subprocess.Popen([sys.executable, "-m", "exactmerge", *words], env=os.environ | settings, cwd=model.folder)


@pytest.mark.parametrize("words", [["wait"], ["pull", "--wait"], ["run", "--", "sleep", "600"]], ids=" ".join)
def test_a_command_that_waits_or_trains_fetches_ahead(model, words):
    site, twin = idle(model.site(folder="work")), model.site(folder="twin")
    site.pull(rank=4)
    twin.pull(rank=4)
    assert twin.fetch_ahead()
    with command(model, *words) as running:
        try:
            assert wait_until(lambda: site.workspace.pieces.names() == twin.workspace.pieces.names(), 120)
        finally:
            running.kill()
    model.round()
    assert site.pull(rank=4).downloaded_bytes == bytes_of(model.manifest(), "head", "head_patch", "spill")


def test_a_push_fetches_ahead_beside_its_upload(model):
    idle(model.site(folder="work")).pull(rank=4)
    site, twin = another_site(model, "work"), model.site(folder="twin")
    start = twin.pull(rank=4)
    assert twin.fetch_ahead()
    site.push(start.adapter, 10, assume_start=True)
    assert wait_until(lambda: site.workspace.pieces.names() == twin.workspace.pieces.names(), 120)


def test_no_command_outlasts_its_job_to_wait_for_a_fold(model, folding_cluster):
    folding_cluster.nodes[0].order("trap", "before_fold 1 stall")
    model.round()
    assert command(model, "pull", "--rank", "4").wait(120) == 0
    assert command(model, "run", "--", "sleep", "1").wait(120) == 0
    assert command(model, "push", "work/adapter", "--examples", "9", "--assume-start").wait(120) == 0
    assert model.is_folding()
