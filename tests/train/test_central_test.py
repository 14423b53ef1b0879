"""An admin scores versions and exports without a site, reads their history in the card, and serves them."""

import json
import re
import shutil

import pytest
from safetensors.torch import load_file, save_file
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.cli.main import run
from exactmerge.train import metrics
from exactmerge.train.data.records import read_records
from examples.clinic_notes import CLINICS, training_notes
from tests.ops.tools import ROOT
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")
NOTES = [(note, clinic.name) for clinic in CLINICS[:2] for note in training_notes(clinic)[:8]]


def saved(path, question, answer):
    path.write_text("".join(json.dumps({question: note, answer: name}) + "\n" for note, name in NOTES))
    return path


def train_a_round(federation, file, site="ward-7"):
    where = ["--dir", federation.folder / site, "--url", federation.url, "--token", federation.token(site)]
    recipe = ["--rounds", 1, "--rank", 2, "--steps", 4, "--held-out", file]
    assert run(list(map(str, ["train", file, *where, *recipe]))) == 0
    federation.close()


def served(folder, task, question, monkeypatch):
    monkeypatch.chdir(folder)
    code = re.search(r"```python\n(.*?)```", (ROOT / "docs/serving.md").read_text(), re.DOTALL)[1]
    exec(code, scope := {"task": task, "question": question})
    return scope["answer"]


@pytest.fixture
def evaluate(capsys):
    def call(*options, code=0):
        capsys.readouterr()
        found, (out, err) = run(list(map(str, ["evaluate", "--json", *options]))), capsys.readouterr()
        assert found == code, err
        return err if code else json.loads(out)

    return call


def test_an_admin_scores_a_version_and_each_kind_of_export(cluster, tmp_path, tiny_model, evaluate, monkeypatch):
    federation = Federation(cluster, tmp_path, base := tiny_model(), best="exact_match")
    admin, name, file = federation.admin, federation.model, saved(tmp_path / "test.jsonl", "prompt", "completion")
    admin.change_settings(name, {"learning_rate": 5e-3})
    train_a_round(federation, file)
    merged = admin.export(name, tmp_path / "merged").folder
    model, tokenizer = AutoModelForCausalLM.from_pretrained(merged), AutoTokenizer.from_pretrained(merged)
    loss, filed = pytest.approx(metrics.loss(model, tokenizer, read_records(file)), 1e-4), admin.scores(name)

    central = [file, "--model", name, "--dir", tmp_path / "room", "--url", cluster.url, "--token", cluster.admin_token]
    newest, first = evaluate(*central), evaluate(*central, "--version", 0)
    assert (newest["version"], newest["metrics"]) == (1, {"loss": loss, "exact_match": 0}) and not newest["sent"]
    assert first["metrics"]["loss"] == pytest.approx(filed[0].metrics["loss"], 1e-4) != loss
    assert admin.scores(name) == filed and not any((tmp_path / "room").iterdir())

    for options in ({}, {"adapter": True}, {"lora": 2}):
        folder = admin.export(name, tmp_path / "export", **options).folder
        assert evaluate(file, "--export", folder, "--base", base)["metrics"] == {"loss": loss}
    monkeypatch.setattr("huggingface_hub.snapshot_download", lambda *_, **__: base)
    monkeypatch.setattr("huggingface_hub.list_repo_files", lambda *_, **__: [])
    assert evaluate(file, "--export", folder, "--base", "owner/model")["metrics"] == {"loss": loss}
    assert "model_type" in evaluate(file, "--export", folder, "--base", tiny_model("gpt2"), code=3)
    assert "--base" in evaluate(file, "--export", folder, code=3)
    assert "is no export" in evaluate(file, "--export", tmp_path / "room", code=3)
    assert served(tmp_path, "text-generation", NOTES[0][0], monkeypatch)[0]["generated_text"] > NOTES[0][0]


@pytest.mark.parametrize("key", ["model.layers.0.mlp.up_proj.weight", "model.embed_tokens.weight"])
def test_a_base_of_the_same_shape_is_refused_if_its_weights_differ(cluster, tmp_path, tiny_model, evaluate, key):
    federation = Federation(cluster, tmp_path, base := tiny_model(dtype="bfloat16"))
    adapter = federation.admin.export(federation.model, tmp_path / "adapter", lora=2).folder
    other, file = shutil.copytree(base, tmp_path / "other"), saved(tmp_path / "test.jsonl", "prompt", "completion")
    tensors = {name: each.float() for name, each in load_file(base / "model.safetensors").items()}
    save_file(tensors, other / "model.safetensors", {"format": "pt"})
    assert evaluate(file, "--export", adapter, "--base", other) == evaluate(file, "--export", adapter, "--base", base)
    tensors[key][0, 0] += 0.01
    save_file(tensors, other / "model.safetensors", {"format": "pt"})
    assert key in evaluate(file, "--export", adapter, "--base", other, code=3)


def test_a_classifiers_adapter_is_scored_with_its_own_head(cluster, tmp_path, tiny_model, evaluate, monkeypatch):
    base, labels = shutil.copytree(tiny_model(), tmp_path / "base"), [clinic.name for clinic in CLINICS[:3]]
    federation = Federation(cluster, tmp_path, base, task="text-classification", labels=labels)
    train_a_round(federation, file := saved(tmp_path / "test.jsonl", "text", "label"))
    whole = evaluate(file, "--export", federation.admin.export(federation.model, tmp_path / "merged").folder)
    adapter = federation.admin.export(federation.model, tmp_path / "adapter", lora=2).folder
    assert evaluate(file, "--export", adapter, "--base", base)["metrics"] == pytest.approx(whole["metrics"], 1e-4)
    assert whole["metrics"].keys() == {"loss", "accuracy", "f1"}
    assert served(tmp_path, "text-classification", NOTES[0][0], monkeypatch)[0]["label"] in labels


def test_the_card_has_the_rounds_that_made_the_weights_and_names_no_site(federation, tmp_path):
    admin, name, file = federation.admin, federation.model, saved(tmp_path / "test.jsonl", "prompt", "completion")
    admin.change_settings(name, {"learning_rate": 5e-3})
    train_a_round(federation, file)
    train_a_round(federation, file)
    admin.rollback(name, 1)
    admin.discard_round(name)
    train_a_round(federation, file)
    card = (admin.export(name, tmp_path / "merged").folder / "README.md").read_text()
    rows = {int(number): cells.strip() for number, cells in re.findall(r"(?m)^\| (\d+) \|(.*)\|$", card)}
    assert rows == {0: "", 1: "1", 5: "1"} and "Rounds in these weights: 2." in card
    assert "| Sites | 1 in round 5 |" in card and "undone" not in card
    assert "has undone" in (admin.export(name, tmp_path / "undone", version=2).folder / "README.md").read_text()
    assert "learning_rate = 0.005" in card and "ward-7" not in card
