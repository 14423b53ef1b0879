"""An adapter for the original base, judged as PEFT loads it against a full SVD of the whole export."""

import json
import math
import re
import shutil

import peft
import pytest
import torch
import transformers
from huggingface_hub import ModelCard

from exactmerge import Refused, Site
from exactmerge.cli.main import run
from exactmerge.client.admin import lora_rounding
from tests.train.architectures import apart, nudge, outputs, tiny
from tests.train.federation import Federation

pytestmark = [pytest.mark.filterwarnings("ignore", "error:Found missing adapter keys"), pytest.mark.made_up_adapters]
TASK = {"task": "text-classification", "labels": ["urgent", "routine", "unclear"]}
COMMIT = "0123456789" * 4


def federate(cluster, folder, base, rounds=2, **options):
    """Fresh adapters of rank 4 give a flat spectrum, most of which is outside the head."""
    federation = Federation(cluster, folder, base, max_rank=4, **options)
    sites = [Site(federation.url, federation.token(name), folder / name) for name in "ab"]
    for _ in range(rounds):
        for site in sites:
            config = peft.LoraConfig.from_pretrained(site.pull(rank=4).adapter)
            config.revision = None
            nudge(peft.get_peft_model(load(site.pull(rank=0).base, "auto"), config)).save_pretrained(folder / "trained")
            site.push(folder / "trained", examples=5)
        federation.close()
    return federation


def load(folder, dtype=torch.float64):
    kind = getattr(transformers, transformers.AutoConfig.from_pretrained(folder).architectures[0])
    return kind.from_pretrained(folder, dtype=dtype)


def whole(federation, **which):
    return load(federation.admin.export(federation.model, federation.folder / "whole", dtype="float64", **which).folder)


def as_the_card_says(base, adapter):
    names = {"BASE": str(base), "ADAPTER": str(adapter)}
    code = re.search(r"```python\n(.*)```", (adapter / "README.md").read_text(), re.DOTALL)[1]
    exec(code.replace("config=config", "config=config, dtype='float64'"), names)
    return names["model"]


def change_by(base, adapter):
    merged = as_the_card_says(base, adapter).merge_and_unload().state_dict()
    return torch.cat([(merged[name] - first).flatten() for name, first in load(base).state_dict().items()])


def judge(federation, base, rank, best=True, version=None, **options):
    """Returns the model with the adapter, and the share that was said to be left out."""
    first, exact = whole(federation, version=0).state_dict(), whole(federation, version=version).state_dict()
    done = federation.admin.export(federation.model, federation.folder / "lora", version, lora=rank, **options)
    model = as_the_card_says(base, done.folder)
    adapted = {f"{name}.weight" for name in model.base_model.targeted_module_names}
    errors, changes = [], []
    for name, found in as_the_card_says(base, done.folder).merge_and_unload().state_dict().items():
        change, error = exact[name] - first[name], (found - exact[name]).norm()
        if best and name in adapted:
            assert error <= 1.01 * torch.linalg.svdvals(change)[rank:].norm() + 1e-6 * change.norm(), name
        elif best:
            assert error <= 1e-7 * exact[name].norm(), name
        errors.append(error), changes.append(change.norm())
    assert done.left_out == pytest.approx(float(torch.tensor(errors).norm() / torch.tensor(changes).norm()), 1e-4, 2e-7)
    return model, done.left_out


@pytest.mark.parametrize(
    ("dtype", "options"), [("float32", {"tile_weights": 4096, "extras": ["norm"]}), ("bfloat16", {})]
)
def test_a_site_exports_nearly_the_same_adapter_from_what_it_may_pull(
    cluster, tmp_path, tiny_model, monkeypatch, dtype, options
):
    monkeypatch.setattr(lora_rounding, "MOST_SHARE", math.inf)
    federation = federate(cluster, tmp_path, base := tiny_model(dtype=dtype), **options)
    site = Site(federation.url, token := federation.token("a"), tmp_path / "a")
    own, admins = (
        site.export_lora(tmp_path / "own", 16),
        federation.admin.export(site.model, tmp_path / "lora", lora=16),
    )
    weights = torch.cat([each.flatten() for each in whole(federation).state_dict().values()])
    allowed, exact = torch.finfo(getattr(torch, dtype)).eps * weights.norm(), change_by(base, admins.folder)
    assert own.manifest == admins.manifest
    assert (change_by(base, own.folder) - exact).norm() <= allowed <= exact.norm() / 5
    words = ["export", site.model, "--lora", 16, "--version", 1, "--out", own.folder, "--url", federation.url]
    assert run([*map(str, words), "--token", token]) == 0
    assert (change_by(base, own.folder) - exact).norm() > allowed


@pytest.mark.parametrize("rank", [4, 16])
@pytest.mark.parametrize(
    ("stored", "dtype", "is_refused"),
    [
        ("bfloat16", "bfloat16", True),
        ("float32", "bfloat16", True),
        ("float16", "float16", False),
        ("bfloat16", "float32", False),
    ],
)
def test_a_site_is_refused_an_adapter_that_the_rounding_could_spoil(
    cluster, tmp_path, tiny_model, monkeypatch, stored, dtype, is_refused, rank
):
    federation = federate(cluster, tmp_path, base := tiny_model(dtype=stored), site_dtype=dtype)
    site, most = Site(federation.url, federation.token("a"), tmp_path / "a"), 0.01
    assert site.export_lora(tmp_path / "first", rank, version=0).left_out == 0
    if is_refused:
        most = refused_share(site, tmp_path / "own", rank)
        monkeypatch.setattr(lora_rounding, "MOST_SHARE", math.inf)
    assert from_the_admins(federation, site, base, rank) <= most


def refused_share(site, out, rank):
    with pytest.raises(Refused, match="rounded") as refusal:
        site.export_lora(out, rank)
    assert not list(out.parent.glob(f"*{out.name}*"))
    return float(re.search(r"off by ([\d.]+)%", str(refusal.value))[1]) / 100


def from_the_admins(federation, site, base, rank):
    admins = federation.admin.export(site.model, federation.folder / "lora", lora=rank).folder
    return apart(change_by(base, site.export_lora(federation.folder / "own", rank).folder), change_by(base, admins))


@pytest.mark.parametrize("large", ["row", "column"])
def test_the_bound_holds_where_a_few_lines_have_much_of_the_rounding(cluster, tmp_path, monkeypatch, large):
    model, base = tiny("LlamaForCausalLM", hidden_size=2048, head_dim=512, num_hidden_layers=1), tmp_path / "base"
    weight = model.model.layers[0].self_attn.q_proj.weight.data
    (weight if large == "row" else weight.T)[100::256] *= 8
    model.bfloat16().save_pretrained(base)
    federation = federate(cluster, tmp_path, base, rounds=1, targets=["q_proj"])
    site = Site(federation.url, federation.token("a"), tmp_path / "a")
    most = refused_share(site, tmp_path / "own", 16)
    monkeypatch.setattr(lora_rounding, "MOST_SHARE", math.inf)
    assert from_the_admins(federation, site, base, 16) <= most


@pytest.mark.parametrize(
    ("saved", "config", "options"),
    [
        ("Qwen2ForCausalLM", {"tie_word_embeddings": True}, {"extras": ["bias", "norm"]}),
        ("GPT2LMHeadModel", {}, {"targets": ["all-linear", "wpe"], "extras": ["bias"]}),
        ("LlamaForCausalLM", {}, {"targets": ["q_proj", "embed_tokens", "lm_head"], "site_dtype": "bfloat16"}),
        ("LlamaForCausalLM", {}, TASK),
        ("DistilBertForMaskedLM", {}, TASK | {"extras": ["bias"]}),
        ("BertForSequenceClassification", {}, TASK),
    ],
)
def test_the_adapter_is_the_best_of_its_rank_and_says_what_it_lacks(cluster, tmp_path_factory, saved, config, options):
    folder = tmp_path_factory.mktemp("lora")
    tiny(saved, **config).save_pretrained(folder / "base")
    federation = federate(cluster, folder, folder / "base", **options)
    assert judge(federation, folder / "base", 6)[1] > 0.1
    model, left_out = judge(federation, folder / "base", 200)  # above every matrix's size
    assert left_out < 1e-6 and apart(outputs(model), outputs(whole(federation))) < 1e-5


def test_versions_dtypes_cards_and_bad_input(cluster, tmp_path, capsys):
    base, out = tmp_path / f"hub/models--lab--tiny/snapshots/{COMMIT}", tmp_path / "out"
    tiny("LlamaForCausalLM").save_pretrained(base)
    federation = federate(cluster, tmp_path, base, keep_versions=9)
    admin, name = federation.admin, federation.model
    assert 1e-3 < judge(federation, base, 32, best=False, dtype="bfloat16")[1] < 1e-2
    assert admin.export(name, out, version=0, lora=2).left_out == 0
    left_out = judge(federation, base, 3, version=1)[1]
    admin.rollback(name, 1)

    connection = ["--url", cluster.url, "--token", cluster.admin_token]
    assert not run(["export", name, "--out", str(out), "--lora", "3", *connection])
    assert f"leaves out {100 * left_out:.3g}%" in capsys.readouterr().out
    config = json.loads((out / "adapter_config.json").read_text())
    assert (config["base_model_name_or_path"], config["revision"], config["r"]) == ("lab/tiny", COMMIT, 3)
    for options in ({"lora": 3}, {"adapter": True}, {}):
        manifest = admin.export(name, out, **options).manifest
        card = ModelCard.load(out / "README.md")
        assert card.data.base_model == "lab/tiny"
        assert all(fact in card.text for fact in (manifest, COMMIT, "3, which restores 1", "| 2 in round 1 |"))

    for options in (*({"lora": rank} for rank in (0, -1, 2.5, True, "8", 10**9)), {"lora": 2, "adapter": True}):
        with pytest.raises(Refused, match="--lora"):
            admin.export(name, out, **options)
    assert (out / "model.safetensors").exists()

    admin.create_model("from-a-folder", shutil.copytree(base, tmp_path / "gpt2"))
    admin.export("from-a-folder", out, lora=1)
    assert "`gpt2`" in (card := (out / "README.md").read_text()) and str(tmp_path) not in card
    assert peft.LoraConfig.from_pretrained(out).base_model_name_or_path is None
