import shutil
import sys
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

from exactmerge import Admin, ExactMergeError, Refused, Site, Unavailable
from exactmerge.client.admin.exporting import Export
from tests.client.federation import Federation, contents, distance, weights, with_adapter

BASES = Path(__file__).parents[1] / "fixtures" / "adapters" / "bases"


def lose_first_answer(relay, marker):
    lost = []
    relay.rule = lambda way, data: lost.append(data) if way == "down" and marker in data and not lost else data
    return lost


def test_a_lost_answer_does_not_lose_a_token(federation, link):
    relay = link(federation.urls[0])
    lost = lose_first_answer(relay, b"Klinik")
    token = Admin(relay.url, federation.cluster.admin_token).add_site(federation.model, "Klinik Süd #1?")
    assert lost
    assert Site(federation.urls, token).whoami().site == "Klinik Süd #1?"
    with pytest.raises(Refused):
        federation.admin.add_site(federation.model, "Klinik Süd #1?")


def test_a_retried_close_does_not_reach_the_next_round(federation, link):
    site = federation.site()
    site.push(federation.train(site.pull(rank=4)), examples=1)
    relay = link(federation.urls[0])
    lost = lose_first_answer(relay, b'"published"')
    closed = Admin(relay.url, federation.cluster.admin_token).close_round(federation.model, wait=True)
    assert lost and (closed.round, closed.published) == (1, True)
    assert federation.admin.close_round(federation.model, round=1, wait=True) == closed
    assert federation.admin.latest(federation.model).open


def test_the_callers_own_retry_is_the_same_request(federation, link):
    site = federation.site()
    site.push(federation.train(site.pull(rank=4)), examples=1)
    relay = link(federation.urls[0])
    relay.rule = lambda way, data: None if way == "down" and (b'"published"' in data or b"late" in data[-30:]) else data
    admin = Admin(relay.url, federation.cluster.admin_token, patience_s=0.2)
    with pytest.raises(Unavailable):
        admin.add_site(federation.model, "late")
    with pytest.raises(Unavailable, match="--round 1"):
        admin.close_round(federation.model)
    site.push(federation.train(site.pull(rank=4, wait=True)), examples=1)
    relay.rule = lambda way, data: data
    assert Site(federation.urls, admin.add_site(federation.model, "late")).whoami().site == "late"
    assert [admin.close_round(federation.model, wait=True).round for _ in range(2)] == [1, 2]


def test_tokens_are_rotated_revoked_and_capped(cluster, tmp_path):
    federation = Federation(cluster, tmp_path)
    url, model, name = federation.urls[0], federation.model, "50% + more"
    admin = Admin(url, cluster.admin_token)
    old = admin.add_site(model, name)
    new = admin.rotate_token(model, name)
    with pytest.raises(Refused):
        Site(url, old).whoami()
    site = Site(url, new, tmp_path / "work")
    admin.cap_site(model, name, 7)
    assert [(site.name, site.max_examples) for site in admin.sites(model)] == [(name, 7)]
    admin.revoke_token(model, name)
    with pytest.raises(Refused):
        site.pull()
    assert len([action for action in admin.log() if model in action.detail]) >= 4


def test_a_policy_changes_field_by_field(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, round_every="1h30m", min_sites=np.int64(2))
    policy = federation.admin.set_policy(federation.model, close_at=5)
    assert (policy.round_every_s, policy.min_sites, policy.close_at) == (5400, 2, 5)
    assert federation.admin.set_policy(federation.model, round_every=None).round_every_s is None
    for bad in ({"min_site": 1}, {"max_update": float("nan")}, {"round_every": "soon"}, {"close_at": 0}):
        with pytest.raises(Refused):
            federation.admin.set_policy(federation.model, **bad)


def test_creating_says_what_is_wrong(federation, monkeypatch, caplog):
    admin = federation.admin
    monkeypatch.setitem(sys.modules, "huggingface_hub", None)
    with pytest.raises(Refused, match="pip install huggingface_hub"):
        admin.create_model("hub", base="someone/model")
    with pytest.raises(Refused, match="no folder"):
        admin.create_model("lost", base=federation.folder / "missing")
    with pytest.raises(Refused):
        admin.create_model(federation.model, base=federation.base)
    assert admin.create_model("typo", base=federation.base, targets=["q_proj", "w_proj"]).matrices == 2
    assert "w_proj" in caplog.text


def test_a_rollback_reaches_a_site_as_a_newer_version(federation):
    federation.advance()
    good = contents(federation.site().pull(rank=4).base)
    federation.advance()
    federation.site().pull(rank=4)
    assert federation.admin.rollback(federation.model, 1).round == 3
    start = federation.site().pull(rank=4)
    assert (start.version, contents(start.base)) == (3, good)


def test_exports_agree_in_every_form(federation):
    federation.advance(2, step=5e-3)
    federation.admin.pin(federation.model, 1)
    exact = weights(federation.export(dtype="float64"))
    assert distance(weights(federation.export(version=0)), weights(federation.base)) == 0
    assert distance(weights(federation.export(version=1, dtype=np.float64)), exact) > 0.01
    assert distance(weights(federation.export(dtype="float32")), exact) < 2**-23
    assert distance(weights(federation.export()), exact) < 2**-7
    for dtype, limit in ((None, 2**-7), ("float64", 1e-12)):
        out = federation.export(adapter=True, dtype=dtype)
        assert distance(with_adapter(out / "base", out / "adapter"), exact) < limit
    for bad in ({"version": 3}, {"dtype": "int8"}):
        with pytest.raises(Refused):
            federation.export(**bad)


def test_an_export_replaces_only_an_untouched_export(federation, monkeypatch):
    out = federation.export()
    before = contents(out)
    federation.advance()

    def fail(*_):
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as patch, pytest.raises(ExactMergeError, match="no space left"):
        patch.setattr(Export, "write_tile", fail)
        federation.admin.export(federation.model, out)
    assert contents(out) == before
    assert federation.admin.export(federation.model, out).version == 1
    assert contents(out) != before
    (out / "notes.txt").write_text("mine")
    for folder in (out, federation.base, out / "notes.txt"):
        with pytest.raises(Refused, match="new folder"):
            federation.admin.export(federation.model, folder)
    assert (out / "notes.txt").read_text() == "mine"
    assert not list(federation.folder.glob(".*"))


@pytest.mark.parametrize("name", ["llama-sharded", "gpt2-hub"])
def test_pulls_and_exports_load_in_transformers(cluster, tmp_path, name):
    transformers, peft = pytest.importorskip("transformers"), pytest.importorskip("peft")
    torch = pytest.importorskip("torch")
    admin = Admin(cluster.url, cluster.admin_token)
    admin.create_model(name, base=shutil.copytree(BASES / name, tmp_path / "base"), max_update=100)
    site = Site(cluster.url, admin.add_site(name, "a"), tmp_path / "work")

    def load(folder):
        return transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float64).eval()

    start = site.pull(rank=4, alpha=32)
    model = peft.PeftModel.from_pretrained(load(start.base), start.adapter, is_trainable=True).eval()
    with torch.no_grad():
        for parameter in (parameter for parameter in model.parameters() if parameter.requires_grad):
            parameter += (0.01 * torch.randn_like(parameter)).float()
    model.float().save_pretrained(tmp_path / "trained")
    assert load_file(tmp_path / "trained" / "adapter_model.safetensors")
    site.push(tmp_path / "trained", examples=1, start=start)
    admin.close_round(name, wait=True)
    admin.export(name, tmp_path / "merged", dtype="float64")
    tokens = torch.arange(8)[None]
    expected = model.double()(tokens).logits
    torch.testing.assert_close(load(tmp_path / "merged")(tokens).logits, expected, atol=1e-5, rtol=1e-5)
    assert not torch.allclose(load(tmp_path / "base")(tokens).logits, expected, atol=1e-3)
