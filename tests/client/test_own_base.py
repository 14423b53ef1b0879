import json
import os
import shutil
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, Refused, Site
from exactmerge.cli.main import run
from exactmerge.client.files import listing
from exactmerge.client.site.pull.own_base import OwnBase
from tests.client.federation import Federation, contents, make_base

BASES = Path(__file__).parents[1] / "fixtures" / "adapters" / "bases"
Q = "model.layers.1.self_attn.q_proj.weight"


def rest_bytes(site):
    """What no copy of the base has."""
    return sum(result.head.size + result.grid.size for result in site.fetch().published.manifest.shards)


@pytest.mark.parametrize("cut", [{}, {"tile_weights": 2000}, {"group_weights": 1 << 20}])
def test_a_site_with_the_base_fetches_only_what_was_learnt(cluster, tmp_path, cut, caplog):
    federation = Federation(cluster, tmp_path, max_rank=8, **cut)
    federation.advance(2)
    before, site = listing(federation.base), federation.site(base=federation.base)
    caplog.clear()
    start = site.pull(rank=4)
    assert start.downloaded_bytes == rest_bytes(site) and not caplog.text
    assert contents(start.base) == contents(federation.site(folder="new").pull(rank=4).base)
    assert listing(federation.base) == before and {path.stat().st_nlink for path in federation.base.iterdir()} == {1}
    shutil.rmtree(federation.base)
    next(site.workspace.pieces.folder.glob("fixed.*")).unlink()
    assert contents(site.pull(rank=2).base) == contents(federation.site(folder="new").pull(rank=2).base)
    assert "neither a folder" in caplog.text


def test_what_does_not_match_is_fetched_and_named(federation, tmp_path, caplog):
    tensors, own = load_file(federation.base / "model.safetensors"), tmp_path / "own"
    own.mkdir()
    tensors[Q][-1, -1] *= -1
    save_file({"lm_head.weight": (head := tensors.pop("lm_head.weight"))}, own / "cut-short.safetensors")
    os.truncate(own / "cut-short.safetensors", 200)
    save_file({key: value.astype(np.float32) for key, value in tensors.items()}, own / "widened.safetensors")
    shutil.copy(federation.base / "config.json", own)
    os.mkfifo(own / "tokenizer.json")
    site = federation.site(base=own)
    start = site.pull(rank=4)
    assert start.downloaded_bytes == rest_bytes(site) + tensors[Q].nbytes + head.nbytes + len("{}")
    assert contents(start.base) == contents(federation.site(folder="new").pull(rank=4).base)
    assert Q in caplog.text and "cut-short.safetensors is truncated" in caplog.text


def test_a_base_that_is_not_there_is_refused_before_the_download(federation, tmp_path):
    (tmp_path / "clone").mkdir()
    (tmp_path / "clone" / "model.safetensors").write_text("version https://git-lfs.github.com/spec/v1")
    for base, cause in (("no/such-model", "neither a folder"), (tmp_path / "clone", "LFS"), (tmp_path, "no weights")):
        with pytest.raises(Refused, match=cause):
            federation.site(base=base).pull(rank=4)
    assert not list(federation.site().workspace.pieces.folder.glob("base.*"))


def test_the_hubs_cache_is_found_by_name_or_by_the_models_source(federation, tmp_path, monkeypatch, capsys):
    monkeypatch.setenv("HF_HUB_CACHE", str(tmp_path / "hub"))
    cached = make_base(tmp_path / "hub" / "models--some--model" / "snapshots" / ("a" * 40))
    site = federation.site()
    login = ["--url", federation.urls[0], "--token", federation.tokens["a"], "--json"]
    assert not run(["pull", "--out", str(site.workspace.folder), "--base", "some/model", *login])
    assert json.loads(capsys.readouterr().out)["downloaded_bytes"] == rest_bytes(site)
    federation.admin.create_model("from-the-hub", base=cached)
    cached.rename(cached.with_name("b" * 40))
    site = Site(federation.urls, federation.admin.add_site("from-the-hub", "a"), tmp_path / "unasked")
    assert site.pull(rank=4).downloaded_bytes == rest_bytes(site)


@pytest.mark.parametrize("cut", [{}, {"tile_weights": 100}])
def test_a_copy_that_transformers_saved_under_other_keys_serves(cluster, tmp_path, cut):
    transformers = pytest.importorskip("transformers")
    admin, name = Admin(cluster.url, cluster.admin_token), f"saved-{len(cut)}"
    admin.create_model(name, base=BASES / "gpt2-hub", **cut)
    transformers.AutoModelForCausalLM.from_pretrained(BASES / "gpt2-hub").save_pretrained(tmp_path / "own")
    assert not load_file(tmp_path / "own/model.safetensors").keys() & load_file(BASES / "gpt2-hub/model.safetensors")
    token = admin.add_site(name, "a")
    site, plain = Site(cluster.url, token, tmp_path / "a", base=tmp_path / "own"), Site(cluster.url, token, tmp_path)
    start, expected = site.pull(rank=4), plain.pull(rank=4)
    assert contents(start.base) == contents(expected.base)
    assert expected.downloaded_bytes - start.downloaded_bytes > sum(spec.size for spec in site.fetch().layout.matrices)


def test_a_copy_that_is_cut_short_during_the_pull_is_fetched_instead(cluster, tmp_path, monkeypatch):
    pytest.importorskip("transformers")
    admin, own = Admin(cluster.url, cluster.admin_token), shutil.copytree(BASES / "gpt2-hub", tmp_path / "own")
    admin.create_model("cut-short", base=own)
    token = admin.add_site("cut-short", "a")
    expected = contents(Site(cluster.url, token, tmp_path / "plain").pull(rank=4).base)
    monkeypatch.setattr(OwnBase, "check_found", lambda *_: os.truncate(own / "model.safetensors", 100))
    assert contents(Site(cluster.url, token, tmp_path / "work", base=own).pull(rank=4).base) == expected
