"""Sites and exports of models whose matrices are cut into tiles or put into groups."""

import errno
import shutil
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from exactmerge import Admin, ExactMergeError, Site
from exactmerge.client import tiles, workers
from exactmerge.client.admin.lora import LoraWriter
from exactmerge.client.site.pull import rebuilding
from tests.client.federation import WEIGHTS, Federation, contents, distance, weights, with_adapter

BASES = Path(__file__).parents[1] / "fixtures" / "adapters" / "bases"
ONE_UNIT = 2.0**-7
# The matrices are 256 x 256 and 128 x 256, twice.
CUTS = {"tiles": {"tile_weights": 20_000}, "mixed": {"tile_weights": 40_000}, "group": {"group_weights": 1 << 20}}


@pytest.fixture(params=CUTS)
def federation(request, cluster, tmp_path):
    return Federation(cluster, tmp_path, width=256, max_rank=8, **CUTS[request.param])


def held(start):
    return contents(start.base), (start.adapter / WEIGHTS).read_bytes()


class Trainer:
    def __init__(self, site):
        self.site, self.version, self.bases, self.sparse, self.unchanged = site, None, {}, [], []

    def follow(self):
        self.unchanged.clear()
        self.version = self.site.fetch(since=self.version, each=self._take)

    def _take(self, matrix, change, head):
        if found := change.sparse():
            self.bases[matrix].reshape(-1)[found[0]] = found[1]
            self.sparse.append(matrix)
        elif change.changed:
            self.bases[matrix] = change.whole()
        else:
            self.unchanged.append(matrix)
        assert np.array_equal(change.whole(), self.bases[matrix])


def test_a_start_and_every_export_are_the_mean_of_what_was_pushed(federation, monkeypatch):
    site, exact = federation.site(), weights(federation.base)
    for _ in range(2):
        start = site.pull(rank=4)
        trained = federation.train(start, 5e-3)
        before, after = with_adapter(start.base, start.adapter), with_adapter(start.base, trained)
        exact = {key: exact[key] + (after[key] - before[key]) for key in exact}
        site.push(trained, 1)
        federation.close()
    assert distance(weights(federation.base), exact) > 4 * ONE_UNIT
    assert distance(weights(federation.export(dtype="float64")), exact) < 1e-6
    start, split = site.pull(rank=2), federation.export(dtype="float64", adapter=True)
    assert distance(with_adapter(start.base, start.adapter), exact) < ONE_UNIT
    assert distance(with_adapter(split / "base", split / "adapter"), exact) < 1e-6
    site.fetch().write_base(federation.folder / "written", start.stamp)
    assert contents(federation.folder / "written") == contents(start.base)
    in_memory = federation.export(lora=16)
    assert distance(with_adapter(federation.base, in_memory), exact) < 1e-6
    monkeypatch.setattr(tiles, "memory_bytes", lambda: 0)
    assert (federation.export(lora=16) / WEIGHTS).read_bytes() == (in_memory / WEIGHTS).read_bytes()


def test_sites_that_follow_miss_rounds_or_are_damaged_hold_what_a_new_one_does(federation, monkeypatch):
    monkeypatch.setattr(rebuilding, "SMALL_ENTRIES", 0)
    puller, trainer = federation.site(), Trainer(federation.site(folder="trainer"))
    for number in range(8):
        if number == 6:
            for path in federation.folder.glob("[at]*/.exactmerge/pieces/*"):
                path.write_bytes(path.read_bytes()[:-9] + b"123456789")
        if number != 3:
            start = puller.pull(rank=8)
            trainer.follow()
            found, matrices = weights(start.base), trainer.version.layout.matrices
            assert all(np.array_equal(found[spec.key], trainer.bases[at]) for at, spec in enumerate(matrices))
        if number in (2, 5, 7):
            assert start.downloaded_bytes == sum(span.size for span in trainer.version.published.update_spans())
        federation.advance(step=2e-4)
    assert set(trainer.sparse) == set(trainer.bases)
    assert held(puller.pull(rank=4)) == held(federation.site(folder="new").pull(rank=4))


def test_a_machine_too_small_for_one_tile_does_the_same_one_at_a_time(federation, monkeypatch):
    def made(name):
        trainer = Trainer(federation.site(folder=name))
        trainer.follow()
        exports = [
            contents(federation.export())["model.safetensors"],
            (federation.export(lora=4) / WEIGHTS).read_bytes(),
        ]
        return held(trainer.site.pull(rank=4)), exports, {at: base.tobytes() for at, base in trainer.bases.items()}

    federation.advance(2)
    expected = made("large")
    for module in (workers, tiles):
        monkeypatch.setattr(module, "memory_bytes", lambda: 1000)
    assert made("small") == expected


@pytest.mark.parametrize("step", ["write_tile", "end_matrix"])
def test_an_export_that_fails_in_its_last_matrix_leaves_nothing(cluster, tmp_path, monkeypatch, step):
    federation, work = Federation(cluster, tmp_path, width=256, max_rank=8, **CUTS["tiles"]), getattr(LoraWriter, step)

    def fail(writer, item, *rest):
        if (item.tile.matrix if step == "write_tile" else item) == 3:
            raise OSError(errno.ENOSPC, "full")
        work(writer, item, *rest)

    monkeypatch.setattr(LoraWriter, step, fail)
    with pytest.raises(ExactMergeError, match="no space left"):
        federation.export(lora=4)
    assert list(tmp_path.iterdir()) == [federation.base]


def test_a_groups_matrices_may_each_go_their_own_way(cluster, tmp_path):
    """One has a grid before the others do, and a rollback takes theirs away again."""
    federation = Federation(cluster, tmp_path, width=256, max_rank=8, **CUTS["group"])
    pusher, trainer = federation.site(), Trainer(federation.site(folder="trainer"))

    def train_the_first():
        start = pusher.pull(rank=0)
        pusher.push(federation.train(None, 2e-3, fresh_rank=8), 1, start)
        federation.close()

    trainer.follow()
    steps = [*[train_the_first] * 3, federation.advance, train_the_first]
    for number, step in enumerate([*steps, lambda: federation.admin.rollback(federation.model, 3), *steps[1:]]):
        step()
        trainer.follow()
        new = federation.site(folder=f"new-{number}").fetch()
        assert all(np.array_equal(new.base(matrix), base) for matrix, base in trainer.bases.items())
        if number in (2, 4):
            assert trainer.unchanged == [1, 2, 3]
    kinds = ("base", "head", "cells", "trace", "grid")
    assert {name.split(".")[1] for name in trainer.site.workspace.pieces.names() if name.startswith(kinds)} == {"0"}


@pytest.mark.parametrize("room", [0, 1 << 30])
def test_tiles_of_transposed_matrices_and_of_extras_land_in_their_places(cluster, tmp_path, monkeypatch, room):
    pytest.importorskip("transformers")
    monkeypatch.setattr(tiles, "memory_bytes", lambda: room)
    admin, base = Admin(cluster.url, cluster.admin_token), shutil.copytree(BASES / "gpt2-hub", tmp_path / "base")
    found = []
    for name, cut in ((f"whole-{room}", {}), (f"cut-{room}", {"tile_weights": 100})):
        admin.create_model(name, base=base, extras=["wpe"], **cut)
        start = Site(cluster.url, admin.add_site(name, "a"), tmp_path / name).pull(rank=4)
        exported = admin.export(name, tmp_path / f"{name}-out").folder
        lora = admin.export(name, tmp_path / f"{name}-lora", lora=2).folder
        assert contents(start.base).items() <= contents(exported).items()
        found.append([contents(start.base), load_file(start.adapter / WEIGHTS), load_file(lora / WEIGHTS)])
    assert found[0][0] == found[1][0]
    for whole, cut in zip(found[0][1:], found[1][1:], strict=True):
        assert any("wpe" in key for key in whole) and all(np.array_equal(whole[key], cut[key]) for key in whole)
