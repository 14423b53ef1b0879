"""Modules trained whole, and a task's head."""

import argparse
import shutil
import tarfile

import numpy as np
import pytest
import torch
import transformers
from peft import LoraConfig, PeftModel, get_peft_model
from safetensors.torch import load_file, save_file

from exactmerge import Admin, Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.whole import whole_factors
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.formats.layout import Matrix
from examples import classifiers
from examples.clinic_notes import CLINICS
from examples.plain_peft import distance_in_ulps
from tests.client.roles import auditor
from tests.train.architectures import apart, nudge, outputs, tiny
from tests.train.common.extras import curl
from tests.train.federation import Federation

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.made_up_adapters]
Classifier = transformers.AutoModelForSequenceClassification
TASK = {"task": "text-classification", "labels": ["urgent", "routine", "unclear"]}


@pytest.fixture
def encoder(tmp_path):
    tiny("DistilBertForMaskedLM").save_pretrained(tmp_path / "encoder")
    return tmp_path / "encoder"


def weights(base, adapter=None):
    model = Classifier.from_pretrained(base, dtype=torch.float64)
    return (PeftModel.from_pretrained(model, adapter).merge_and_unload() if adapter else model).state_dict()


def train(work, out, fresh=False):
    base = Classifier.from_pretrained(work / "base")
    if fresh:
        model = get_peft_model(base, LoraConfig(task_type="SEQ_CLS", r=2, target_modules=["q_lin"], bias="lora_only"))
    else:
        model = PeftModel.from_pretrained(base, work / "adapter", is_trainable=True)
    nudge(model, 3e-3).save_pretrained(out)
    return out


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_heads_and_biases_are_averaged_exactly_on_every_route(cluster, tmp_path, dtype):
    tiny("DistilBertForMaskedLM").to(dtype).save_pretrained(tmp_path / "encoder")
    federation = Federation(cluster, tmp_path, tmp_path / "encoder", max_rank=4, extras=["bias"], **TASK)
    admin, model, examples = federation.admin, federation.model, {"plain": 5, "fresh": 3, "curl": 2}
    sites = {name: Site(federation.url, federation.token(name), tmp_path / name) for name in ("plain", "fresh")}
    exact = {key: value.clone() for key, value in weights(admin.export(model, tmp_path / "out").folder).items()}
    moved, merged = dict.fromkeys(exact, 0.0), dict(exact)
    for version in range(3):
        sites["plain"].pull(rank=4), sites["fresh"].pull(rank=0)
        curl(federation, "curl", f"versions/{version}/pull.tar?rank=2", "-o", tmp_path / "pull.tar")
        with tarfile.open(tmp_path / "pull.tar") as archive:
            archive.extractall(tmp_path / "curl", filter="data")
        mean = dict.fromkeys(exact, 0.0)
        for name, count in examples.items():
            work, out = tmp_path / name, tmp_path / f"{name}-{version}"
            before = weights(work / "base", None if name == "fresh" else work / "adapter")
            assert distance_in_ulps(before, merged, dtype) <= 1
            after = weights(work / "base", train(work, out, fresh=name == "fresh"))
            mean = {key: mean[key] + count / 10 * (after[key] - before[key]) for key in mean}
            if name in sites:
                sites[name].push(out, examples=count)
            else:
                form = ["-F", f"config=@{out}/adapter_config.json", "-F", f"weights=@{out}/adapter_model.safetensors"]
                curl(federation, name, f"adapters?examples={count}", *form)
        federation.close()
        merged = weights(admin.export(model, tmp_path / "out", dtype="float64").folder)
        for key in exact:
            exact[key], moved[key] = exact[key] + mean[key], moved[key] + mean[key].norm()
            assert (merged[key] - exact[key]).norm() <= 1e-6 * moved[key], key
    assert all(moved[key] for key in exact if key.endswith("bias") or "classifier" in key)
    assert not audit(auditor(admin), model).problems
    assert {site.rank for site in admin.round_report(model, round=3).sites} == {2, 4}
    expected = outputs(Classifier.from_pretrained(tmp_path / "out"))
    out = admin.export(model, tmp_path / "pair", dtype="float32", adapter=True).folder
    assert (
        apart(outputs(PeftModel.from_pretrained(Classifier.from_pretrained(out / "base"), out / "adapter")), expected)
        < 1e-5
    )


@pytest.mark.usefixtures("real_default")
@pytest.mark.parametrize(("dtype", "rank"), [(torch.float32, 4), (torch.bfloat16, 0)])
def test_carried_extras_change_by_the_late_work_alone(cluster, tmp_path, dtype, rank):
    tiny("DistilBertForMaskedLM").to(dtype).save_pretrained(tmp_path / "encoder")
    federation = Federation(cluster, tmp_path, tmp_path / "encoder", max_rank=4, **TASK)
    quick, slow = (Site(federation.url, federation.token(name), tmp_path / name) for name in ("quick", "slow"))

    def trained(site):
        start, out = site.pull(rank), tmp_path / f"by-{site.name}"
        base = Classifier.from_pretrained(start.base, dtype=torch.float32)
        fresh = LoraConfig(task_type="SEQ_CLS", r=2, target_modules=["q_lin"])
        model = (
            PeftModel.from_pretrained(base, start.adapter, is_trainable=True) if rank else get_peft_model(base, fresh)
        )
        began, optimizer = model.classifier.weight.detach().clone(), torch.optim.AdamW(model.parameters(), 1e-3)
        model(input_ids=torch.randint(2, 20, (3, 8)), labels=torch.arange(3)).loss.backward()
        optimizer.step()
        model.save_pretrained(out)
        return out, model.classifier.weight.detach() - began

    def closed():
        federation.close()
        return weights(federation.admin.export(federation.model, tmp_path / "out", dtype="float64").folder)

    quick.push(trained(quick)[0], 1)
    closed()
    late, work = trained(slow)
    quick.push(trained(quick)[0], 1)
    before = closed()
    assert not slow.push(slow.pull(rank, carry=late).adapter, 1).unverified
    assert (closed()["classifier.weight"] - before["classifier.weight"] - work).norm() < 1e-3 * work.norm()


def test_a_tasks_head_is_seeded_and_loads_with_its_labels(cluster, tmp_path, encoder):
    federation = Federation(cluster, tmp_path, encoder, **TASK)
    out = federation.admin.export(federation.model, tmp_path / "out").folder
    model, report = Classifier.from_pretrained(out, output_loading_info=True)
    assert not any(report.values())
    assert list(model.config.id2label.values()) == TASK["labels"]
    assert np.array_equal(Checkpoint(encoder, **TASK).tensor("classifier.weight"), model.classifier.weight.detach())
    nudge(model).save_pretrained(tmp_path / "trained")
    kept, redrawn = (Checkpoint(tmp_path / "trained", TASK["task"], labels) for labels in (None, 5))
    assert np.array_equal(kept.tensor("classifier.weight"), model.classifier.weight.detach())
    assert redrawn.tensor("classifier.weight").shape == (5, 32)
    assert kept.layout(None).extras == redrawn.layout(None).extras == ("pre_classifier", "classifier")


def test_a_task_keeps_the_layers_that_its_head_shares_with_the_old_one(tmp_path):
    (model := tiny("ModernBertForMaskedLM")).save_pretrained(tmp_path)
    checkpoint = Checkpoint(tmp_path, **TASK)
    assert checkpoint.layout(None).extras == ("head", "classifier")
    assert np.array_equal(checkpoint.tensor("head.dense.weight"), model.head.dense.weight.detach())


def test_a_restored_model_goes_on_with_its_head(cluster, start_cluster, tmp_path, encoder):
    federation = Federation(cluster, tmp_path, encoder, site_dtype="bfloat16", upload_tolerance=0.1, **TASK)
    site = Site(federation.url, federation.token("a"), tmp_path / "a")
    site.pull(rank=4)
    site.push(train(tmp_path / "a", tmp_path / "trained"), examples=1)
    back_up(auditor(federation.admin), tmp_path / "backup")
    other = start_cluster(nodes=1)
    restore(restored := Admin(other.url, other.admin_token), tmp_path / "backup", accept_exposure=True)
    heads = []
    for number, admin in enumerate((federation.admin, restored)):
        admin.close_round(federation.model, wait=True)
        heads.append(weights(admin.export(federation.model, tmp_path / f"out{number}").folder)["classifier.bias"])
    assert torch.equal(*heads)
    assert apart(heads[0], weights(tmp_path / "a/base", tmp_path / "trained")["classifier.bias"]) < 1e-6


@pytest.mark.parametrize(
    ("head", "extras", "cause"),
    [
        ({}, ["classifier"], "matches no module.*--task"),
        ({"task": "text-classification"}, [], "--labels"),
        ({"task": "triage", "labels": 2}, [], "choose from text-classification"),
        ({"task": "image-classification", "labels": 2}, [], "no image-classification class"),
        ({"task": "token-classification", "labels": ["O", "O"]}, [], "listed twice"),
        ({"labels": 2}, [], "--task"),
    ],
)
def test_extras_that_cannot_work_are_refused_at_creation(encoder, head, extras, cause):
    with pytest.raises(Refused, match=cause):
        Checkpoint(encoder, **head).layout(None, extras=extras)


def test_a_whole_tensor_that_is_not_the_pulled_one_trained_is_refused(cluster, tmp_path, encoder):
    federation = Federation(cluster, tmp_path, encoder, **TASK)
    site = Site(federation.url, federation.token("a"), tmp_path / "a")
    site.pull(rank=4)
    trained = train(tmp_path / "a", tmp_path / "trained")
    tensors = load_file(trained / "adapter_model.safetensors")
    for cause, (name, values) in {
        "resized vocabulary or head": ("classifier.weight", torch.ones(5, 32)),
        "NaN": ("classifier.bias", torch.full((3,), torch.nan)),
        "too large": ("classifier.bias", torch.full((3,), 100.0)),
        "not among the model's extras": ("distilbert.embeddings.LayerNorm.weight", torch.rand(32)),
    }.items():
        out = shutil.copytree(trained, tmp_path / "changed", dirs_exist_ok=True)
        save_file(tensors | {f"base_model.model.{name}": values}, out / "adapter_model.safetensors")
        with pytest.raises(Refused, match=cause):
            site.push(out, examples=1)


def test_a_learner_may_undo_a_bias_but_not_draw_a_head_anew(cluster, tmp_path, encoder):
    start, other = np.random.default_rng(0).normal(size=(2, 256)).astype(np.float32)
    assert whole_factors(Matrix("b", "b", "whole", "F32", 16, 16), other, start)
    round = next(Federation(cluster, tmp_path, encoder, **TASK, allow_unverified=False).learner("a", rank=4).rounds())
    torch.nn.init.normal_(round.model.base_model.model.pre_classifier.modules_to_save.default.weight, std=0.02)
    with pytest.raises(Refused, match="something other than a step"):
        round.push(examples=1)
    with pytest.raises(Refused, match=r"pre_classifier\.weight is not the pulled one"):
        torch.optim.SGD(round.model.parameters()).step()


def test_a_change_keeps_digits_that_float32_lacks():
    start, trained = np.float32([1e-4, 1, 2, 3]) / 3, np.float32([1, 1, 2, 3]) / 3
    factors = whole_factors(Matrix("w", "w", "whole", "F32", 2, 2), trained, start)
    assert np.array_equal((factors.b.astype(float) @ factors.a).ravel(), trained.astype(float) - start)


@pytest.mark.parametrize("task", classifiers.LOADERS)
def test_the_example_trains_a_head_with_plain_peft_and_a_learner(
    cluster, tmp_path, tiny_model, encoder, task, real_default
):
    tokenizer = transformers.AutoTokenizer.from_pretrained(tiny_model(), pad_token="<end>")
    tiny("DistilBertForMaskedLM", vocab_size=len(tokenizer)).save_pretrained(encoder)
    tokenizer.save_pretrained(encoder)
    args = argparse.Namespace(base=encoder, task=task, way="both", rounds=2, steps=4, rate=5e-4)
    for row in classifiers.federate(cluster, tmp_path, args, CLINICS[::7]):
        assert row["error"] <= 1e-6
        assert row["sites_saw"] == pytest.approx([row["accuracy"]] * 2, abs=0.01)


def test_a_classifiers_successor_is_not_created_without_a_head(cluster, encoder):
    with Admin(cluster.url, cluster.admin_token) as admin:
        old = admin.create_model("triage", encoder, extras=["bias"], **TASK)
        with pytest.raises(Refused, match="give --task and --labels again"):
            admin.create_model("triage-2", encoder, like="triage")
        assert admin.create_model("triage-2", encoder, like="triage", **TASK).matrices == old.matrices
