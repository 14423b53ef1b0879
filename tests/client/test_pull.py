import mmap
import multiprocessing
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest

from exactmerge import ExactMergeError, Refused, Site, Unavailable
from exactmerge.client.site.history import History
from exactmerge.client.site.pull import rebuilding
from exactmerge.client.site.pull.rebuilding import WRITE_EVERY_FOLDING
from tests.client.federation import WEIGHTS, Federation, contents, distance, pull_until_killed, weights, with_adapter
from tests.simulation.runner import forking

ONE_UNIT = 2.0**-7  # in the last place of bfloat16


def held(start):
    return contents(start.base), (start.adapter / WEIGHTS).read_bytes()


def sizes(federation, version, kind):
    with federation.site("sizes") as site:
        manifest = site.fetch().published.manifest
    assert manifest.version == version
    return sum(result.piece(kind).size for result in manifest.shards)


@pytest.mark.parametrize(
    "options",
    [{"rank": 0}, {"rank": 4}, {"rank": 16, "alpha": 7, "rslora": True}, {"rank": 8, "targets": ["v_proj"]}],
)
def test_every_rank_starts_from_the_whole_merged_model(federation, options):
    federation.advance(2, step=5e-3)
    start = federation.site().pull(**options)
    exact = weights(federation.export(dtype="float64"))
    assert start.version == 2
    assert (start.adapter is None) == (options["rank"] == 0)
    assert distance(with_adapter(start.base, start.adapter), exact) < ONE_UNIT
    assert distance(weights(federation.base), exact) > 10 * ONE_UNIT
    assert contents(start.base).keys() == contents(federation.base).keys()


def test_patches_end_in_the_bytes_of_a_first_pull(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=256, max_rank=8, keep_versions=3)
    site = federation.site()
    whole = site.pull(rank=4).downloaded_bytes
    for behind, by_patches in ((1, True), (2, True), (6, False)):
        federation.advance(behind, step=1e-4)
        start = site.pull(rank=4)
        assert held(start) == held(federation.site(folder=f"new-{behind}").pull(rank=4))
        if by_patches:
            assert start.downloaded_bytes < whole / 4
    assert len(site.workspace.pieces.names()) == len(federation.site(folder="new-6").workspace.pieces.names())


@pytest.mark.parametrize("are_small", [False, True])
def test_a_site_that_follows_fetches_patches_and_seldom_writes_a_large_grid(cluster, tmp_path, monkeypatch, are_small):
    if not are_small:
        monkeypatch.setattr(rebuilding, "SMALL_ENTRIES", 0)
    federation = Federation(cluster, tmp_path, width=256, max_rank=8, keep_versions=2, keep_uploads=0)
    site, written, bases, sparse = federation.site(), set(), {}, []

    def each(matrix, change, head):
        if found := change.sparse():
            bases[matrix].reshape(-1)[found[0]] = found[1]
            sparse.append(matrix)
        elif change.changed:
            bases[matrix] = change.whole()

    version, rounds = site.fetch(each=each), 2 * WRITE_EVERY_FOLDING + 1
    for number in range(1, rounds + 1):
        federation.advance(step=2e-4)
        if number % 2:
            version = site.fetch(since=version, each=each)
        start, manifest = site.pull(rank=8), site.fetch().published.manifest
        if not number % 2:
            assert start.downloaded_bytes == sum(result.update_bytes for result in manifest.shards)
            assert {result.update for result in manifest.shards} == {("head_patch", "patch")}
            version = site.fetch(since=version, each=each)
        found = weights(start.base)
        assert all(np.array_equal(found[spec.key], bases[at]) for at, spec in enumerate(version.layout.matrices))
        written |= {name for name in site.workspace.pieces.names() if name.startswith("cells.0.")}
        assert sum(name.startswith("manifest") for name in site.workspace.pieces.names()) <= WRITE_EVERY_FOLDING
    assert len(written) == (rounds if are_small else 3) and len(sparse) >= rounds
    assert held(start) == held(federation.site(folder="new").pull(rank=8))


def test_a_trainer_writes_each_grid_in_its_turn_from_the_first_version_on(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=256, max_rank=8, keep_versions=2, keep_uploads=0)
    site, bases, kept = federation.site(), {}, set()
    version = site.fetch()
    for number in (1, 2, 3, 5):  # It misses one, late enough for two patches to be shorter than the grid.
        federation.advance(number - version.version, step=2e-4)
        version = site.fetch(since=version, each=lambda matrix, change, _: bases.update({matrix: change.whole()}))
        names = site.workspace.pieces.names()
        written = {int(name.split(".")[1]) for name in names if name.startswith("cells")}
        assert written <= {matrix for matrix in bases if -matrix % rebuilding.WRITE_EVERY in range(2, number + 1)}
        kept |= {name for name in names if name.startswith("grid")}
    assert len(kept) == len(bases)  # No grid came whole a second time.
    with federation.site(folder="new") as new:
        fresh = new.fetch()
        assert all(np.array_equal(fresh.base(matrix), base) for matrix, base in bases.items())


def test_a_pull_of_small_matrices_makes_two_files_for_each(cluster, tmp_path, monkeypatch):
    federation = Federation(cluster, tmp_path, width=256, max_rank=8)
    site, written = federation.site(), []
    federation.advance(2, step=2e-4)
    site.pull(rank=4)
    federation.advance(step=2e-4)
    write = site.workspace.pieces.write
    monkeypatch.setattr(site.workspace.pieces, "write", lambda name, data: (written.append(name), write(name, data)))
    site.pull(rank=4)
    assert {name.split(".")[0] for name in written} == {"manifest", "factors", "cells"}
    assert site.workspace.pieces.names() == set(os.listdir(site.workspace.pieces.folder))


def test_a_workspace_with_every_piece_damaged_is_mended_by_one_pull(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=256, max_rank=8)
    for _ in range(3):
        federation.advance(step=2e-4)
        federation.site().pull(rank=4)
    federation.advance(step=2e-4)
    for path in federation.site().workspace.pieces.folder.iterdir():
        path.write_bytes(path.read_bytes()[:-9] + b"123456789")
    assert held(federation.site().pull(rank=4)) == held(federation.site(folder="new").pull(rank=4))


def test_a_rollback_gives_the_start_that_it_repeats(federation):
    federation.advance(2, step=5e-3)
    start = federation.site().pull(rank=4)
    base, acting = contents(start.base), with_adapter(start.base, start.adapter)
    federation.advance(step=5e-3)
    federation.site().pull(rank=4)
    federation.admin.rollback(federation.model, 2)
    start = federation.site().pull(rank=4, wait=True, timeout=60)
    assert contents(start.base) == base
    assert distance(with_adapter(start.base, start.adapter), acting) == 0


def test_one_new_version_costs_its_head_and_patch_and_another_rank_nothing(federation):
    site = federation.site()
    site.pull(rank=4)
    federation.advance()
    assert site.pull(rank=4).downloaded_bytes <= sizes(federation, 1, "head") + sizes(federation, 1, "grid")
    assert site.pull(rank=16).downloaded_bytes == 0
    assert site.pull(rank=0).downloaded_bytes == 0
    assert not os.path.lexists(site.workspace.adapter)


@pytest.mark.parametrize("new_version", [False, True])
@pytest.mark.parametrize("harm", ["flip", "empty", "delete"])
def test_a_pull_repairs_every_file_of_the_workspace(federation, harm, new_version):
    site = federation.site()
    site.pull(rank=4)
    for path in [path for path in site.workspace.folder.glob(".exactmerge/**/*") if path.is_file()]:
        data = bytearray(path.read_bytes() or b"x")
        data[len(data) // 2] ^= 0x40
        path.unlink() if harm == "delete" else path.write_bytes(data if harm == "flip" else b"")
    federation.advance(int(new_version))
    assert held(site.pull(rank=4))[0] == held(federation.site(folder="new").pull(rank=4))[0]


def test_a_kill_at_any_step_leaves_one_whole_version(federation):
    old = held(federation.site(folder="template").pull(rank=4))
    federation.advance()
    new = held(federation.site(folder="new").pull(rank=4))
    found = []
    processes = forking()

    def pull_with_kill(step):
        folder = federation.folder / f"killed-{step}"
        shutil.copytree(federation.folder / "template", folder, symlinks=True)
        child = processes.Process(
            target=pull_until_killed, args=(federation.urls, federation.tokens["a"], folder, step)
        )
        child.start()
        child.join(120)
        code = child.exitcode
        assert code in (0, -signal.SIGKILL)
        site = federation.site(folder=folder.name)
        found.append((held(site.workspace), site.workspace.stamp().version))
        assert found[-1] in ((old, 0), (new, 1))
        assert held(site.pull(rank=4)) == new
        assert len(list(folder.glob(".exactmerge/starts/*"))) == 1
        assert not (folder / "set-aside").exists()
        return code

    step = 0
    while pull_with_kill(step):
        step += 1
    assert {version for _, version in found[:-1]} == {0, 1}


def test_a_cut_pull_keeps_what_had_arrived(cluster, tmp_path, link):
    federation = Federation(cluster, tmp_path, width=2048, max_rank=4)
    relay = link(federation.urls[0])
    relay.rule = lambda direction, data: data if relay.bytes["down"] < 22e6 else None
    with pytest.raises(Unavailable):
        federation.site(urls=relay.url, patience_s=1).pull(rank=4)
    assert not (tmp_path / "a" / "base").exists()
    resumed, fresh = federation.site().pull(rank=4), federation.site(folder="new").pull(rank=4)
    assert resumed.downloaded_bytes < 0.9 * fresh.downloaded_bytes
    assert held(resumed) == held(fresh)


def test_a_pull_leaves_mapped_files_as_they_are(federation):
    site = federation.site()
    with open(site.pull(rank=4).base / "model.safetensors", "rb") as file:
        mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    before = bytes(mapped)
    federation.advance()
    assert (site.pull(rank=4).base / "model.safetensors").read_bytes() != before
    assert bytes(mapped) == before


def test_no_process_keeps_the_last_start(federation):
    site = federation.site()
    site.pull(rank=4)
    federation.advance()
    before = set(psutil.Process().children())
    site.pull(rank=4)
    assert not psutil.wait_procs(set(psutil.Process().children()) - before, timeout=60)[1]
    held_open = map(os.path.realpath, Path("/proc/self/fd").iterdir())
    assert not [path for path in held_open if path.startswith(str(site.workspace.folder))]


def test_a_users_files_survive(federation):
    site = federation.site()
    (site.workspace.folder / "base").mkdir(parents=True)
    with pytest.raises(Refused, match="not made by a pull"):
        site.pull(rank=4)
    (site.workspace.folder / "base").rmdir()
    start = site.pull(rank=4)
    trained = federation.train(start)
    shutil.copyfile(trained / WEIGHTS, start.adapter / WEIGHTS)
    (start.base / "notes.txt").write_text("mine")
    site.pull(rank=4)
    aside = {path.name: path.read_bytes() for path in site.workspace.folder.glob("set-aside/*/*/*")}
    assert aside == {WEIGHTS: (trained / WEIGHTS).read_bytes(), "notes.txt": b"mine"}


@pytest.mark.parametrize("symlinks", [True, False])
def test_a_copied_workspace_works(federation, symlinks):
    federation.site().pull(rank=4)
    shutil.copytree(federation.folder / "a", federation.folder / "copy", symlinks=symlinks)
    federation.advance()
    assert held(federation.site(folder="copy").pull(rank=4)) == held(federation.site().pull(rank=4))


def test_pulls_into_one_folder_take_turns(federation):
    federation.advance()
    site = federation.site()
    with ThreadPoolExecutor(4) as pool:
        starts = list(pool.map(site.pull, [4] * 4))
    assert sorted(start.downloaded_bytes > 0 for start in starts) == [False, False, False, True]
    assert held(starts[0]) == held(federation.site(folder="new").pull(rank=4))


def test_a_small_disk_is_an_error_that_changes_nothing(federation, monkeypatch):
    site = federation.site()
    before = held(site.pull(rank=4))
    federation.advance()
    usage = shutil.disk_usage(federation.folder)._replace(free=20_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(ExactMergeError, match=r"needs .* has 20 kB free"):
        site.pull(rank=4)
    assert held(site.workspace) == before


def test_deleting_the_last_starts_weights_makes_room_and_costs_no_download(federation):
    small, large = federation.site(folder="small"), federation.site(folder="large")
    large.pull(rank=4)
    for path in small.pull(rank=4).base.glob("*.safetensors"):
        path.unlink()
    federation.advance()
    one, other = small.pull(rank=4), large.pull(rank=4)
    assert (held(one), one.downloaded_bytes) == (held(other), other.downloaded_bytes)
    assert not (small.workspace.folder / "set-aside").exists()


@pytest.mark.parametrize(
    "options", [{"rank": -1}, {"rank": 17}, {"rank": 2.5}, {"alpha": 0}, {"alpha": np.nan}, {"targets": ["nothing"]}]
)
def test_bad_settings_are_refused(federation, options):
    with pytest.raises(Refused):
        federation.site().pull(**options)


def test_versions_only_go_forward(federation):
    site = federation.site(patience_s=0.2)
    site.pull(rank=4)
    site.workspace.remember(lambda history: History.saw(history, 5))
    with pytest.raises(Unavailable):
        site.pull(rank=4)


def test_a_workspace_can_move_to_another_model(federation, cluster):
    federation.advance()
    federation.site().pull(rank=4)
    other = Federation(cluster, federation.folder)
    start = other.site().pull(rank=0)
    assert start.version == 0
    assert distance(weights(start.base), weights(other.base)) == 0


def test_waiting_ends_with_the_next_version(federation):
    site = federation.site()
    site.push(federation.train(site.pull(rank=4, wait=True)), examples=1)
    with pytest.raises(Unavailable, match="not published"):
        site.wait(timeout=0.1)
    threading.Timer(0.2, federation.close).start()
    assert site.pull(rank=4, wait=True, timeout=60).version == 1
    assert site.wait(after=0) == 1


def test_waiting_outlasts_an_outage(federation, link):
    relay, cuts = link(federation.urls[0]), []

    def cut_the_first_polls(direction, data):
        if b"after=" not in data or len(cuts) == 5:
            return data
        cuts.append(data)
        if len(cuts) == 5:
            federation.advance()

    relay.rule = cut_the_first_polls
    assert federation.site(urls=relay.url, patience_s=0.1).wait(after=0, timeout=60) == 1


def test_an_unfolded_version_is_the_same_model(federation):
    site = federation.site()
    first = site.fetch()
    site.push(federation.train(None, step=0.02, fresh_rank=4), 1, site.pull(rank=0))
    federation.close()
    second, exact = site.fetch(), weights(federation.export(dtype="float64"))
    assert set(second.changed_since(first)) <= {0}
    assert len(second.changed_since(None)) == 4
    for matrix, spec in enumerate(second.layout.matrices):
        head = second.head(matrix)
        total = second.base(matrix).astype(np.float64) + head.b.astype(np.float64) @ head.a.astype(np.float64)
        assert distance({spec.key: total}, {spec.key: exact[spec.key]}) < ONE_UNIT
    first.write_base(federation.folder / "first")
    assert distance(weights(federation.folder / "first"), weights(federation.base)) == 0


def test_a_site_works_after_a_fork(federation):
    site = federation.site()
    site.pull(rank=4)
    child = multiprocessing.get_context("fork").Process(target=site.latest)
    child.start()
    child.join(60)
    assert child.exitcode == 0
    assert site.latest().version == 0


async def test_a_site_works_inside_a_running_loop(federation):
    assert federation.site().pull(rank=4).version == 0


def test_the_admin_token_cannot_pull(cluster, tmp_path):
    with pytest.raises(Refused, match="site's token"):
        Site(cluster.url, cluster.admin_token, tmp_path).pull()


def test_no_flipped_bit_gives_a_workspace_another_history(federation):
    site = federation.site()
    site.pull(rank=4)
    path, history = site.workspace.folder / ".exactmerge/history.json", site.workspace.history()
    whole = path.read_bytes()
    assert history.seen_manifest
    for at, byte in enumerate(whole):
        path.write_bytes(whole[:at] + bytes([byte ^ 1]) + whole[at + 1 :])
        assert site.workspace.history() in (history, type(history)())
