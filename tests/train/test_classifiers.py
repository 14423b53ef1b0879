"""Text classifiers in `train`, `evaluate` and `simulate`."""

import json
from unittest import mock

import pytest
import torch
from transformers import AutoModelForSequenceClassification, AutoTokenizer, BertConfig, BertForMaskedLM

from exactmerge import Refused
from exactmerge.cli.common import names
from exactmerge.cli.main import run
from exactmerge.simulate import simulate, trial
from exactmerge.train.data.labels import labelled_pieces
from exactmerge.train.data.records import record_of
from exactmerge.train.data.source import Source
from exactmerge.train.group import own_group
from exactmerge.train.model import quantizing
from exactmerge.train.private import privacy
from examples.clinic_notes import CLINICS, training_notes
from tests.train.architectures import tiny
from tests.train.federation import Federation

NAMES = [clinic.name for clinic in CLINICS[:3]]
NOTES = [
    {"text": note, "label": clinic.name}
    for clinic, count in zip(CLINICS, (40, 30, 10), strict=False)
    for note in training_notes(clinic)[:count]
]


def saved(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


@pytest.fixture(params=["decoder", "encoder"])
def base(request, tiny_model, tmp_path):
    if request.param == "decoder":
        return tiny_model()
    tokenizer = AutoTokenizer.from_pretrained(tiny_model())
    torch.manual_seed(0)
    shape = {"hidden_size": 96, "intermediate_size": 96, "num_hidden_layers": 1, "num_attention_heads": 2}
    BertForMaskedLM(BertConfig(vocab_size=len(tokenizer), **shape)).save_pretrained(tmp_path / "bert")
    tokenizer.save_pretrained(tmp_path / "bert")
    return tmp_path / "bert"


@torch.no_grad()
def plain_scores(folder):
    """One record at a time, with no padding, and F1 from precision and recall."""
    model, tokenizer = AutoModelForSequenceClassification.from_pretrained(folder), AutoTokenizer.from_pretrained(folder)
    logits = torch.cat([model(tokenizer(it["text"], return_tensors="pt").input_ids).logits for it in NOTES])
    said, wanted = logits.argmax(1), torch.tensor([model.config.label2id[it["label"]] for it in NOTES])
    precision = torch.stack([(wanted[said == each] == each).float().mean() for each in range(3)])
    recall = torch.stack([(said[wanted == each] == each).float().mean() for each in range(3)])
    return {
        "loss": torch.nn.functional.cross_entropy(logits, wanted).item(),
        "accuracy": (said == wanted).float().mean().item(),
        "f1": (2 * precision * recall / (precision + recall)).nan_to_num().mean().item(),
    }


def test_sites_train_and_score_a_classifier_as_plain_transformers_does(cluster, base, tmp_path, capsys):
    federation = Federation(cluster, tmp_path, base, task="text-classification", labels=NAMES)
    file = saved(tmp_path / "notes.jsonl", [it | {"label": it["label"].upper()} for it in NOTES])
    site = [file, "--dir", tmp_path / "a", "--url", federation.url, "--token", federation.token("a")]
    recipe = ["--rounds", 1, "--steps", 30, "--learning-rate", 3e-3, "--held-out", file]
    assert run(list(map(str, ["train", *site, *recipe]))) == 0
    federation.close()
    for version in (0, 1):
        federation.admin.export(federation.model, tmp_path / f"v{version}", version=version)
    before, after = plain_scores(tmp_path / "v0"), plain_scores(tmp_path / "v1")
    assert f"accuracy {before['accuracy']:.4f}, f1 {before['f1']:.4f}" in capsys.readouterr().err
    assert run(list(map(str, ["evaluate", *site, "--json"]))) == 0
    assert json.loads(capsys.readouterr().out)["metrics"] == pytest.approx(after, 1e-4)
    assert after["accuracy"] > 0.8 > before["accuracy"]


def test_a_private_site_trains_a_classifier_within_a_deadline(cluster, tiny_model, tmp_path, capsys):
    federation = Federation(
        cluster, tmp_path, tiny_model(), task="text-classification", labels=NAMES, round_every_s=3600
    )
    site = ["--dir", tmp_path / "a", "--url", federation.url, "--token", federation.token("a")]
    recipe = ["--rounds", 1, "--steps", 2, "--epsilon", 8, "--delta", 1e-4, "--dtype", "bfloat16"]
    assert run(list(map(str, ["train", saved(tmp_path / "notes.jsonl", NOTES), *site, *recipe]))) == 0
    assert "accepted" in capsys.readouterr().out


def test_a_private_step_is_timed_on_a_head_that_reads_the_end_token():
    model = tiny(kind := "BartForSequenceClassification", eos_token_id=2, architectures=[kind])
    for name, parameter in model.named_parameters():
        parameter.requires_grad_("classification_head" in name)
    assert privacy.step_s(model, 2, 8, own_group()) > 0


def test_every_way_of_scoring_spares_a_head_from_quantizing(cluster, tmp_path, tiny_model):
    tokenizer, seen = AutoTokenizer.from_pretrained(tiny_model()), []
    tiny("BertForMaskedLM", vocab_size=len(tokenizer)).save_pretrained(tmp_path / "base")
    tokenizer.save_pretrained(tmp_path / "base")
    federation = Federation(cluster, tmp_path, tmp_path / "base", task="text-classification", labels=NAMES)
    federation.admin.export(federation.model, tmp_path / "pair", adapter=True)
    site = ["--dir", tmp_path / "a", "--url", federation.url, "--token", federation.token("a")]

    def noted(*arguments, real=quantizing.quantization):
        seen.append(sorted(arguments[-1]))
        return real(*arguments)

    with mock.patch.object(quantizing, "quantization", noted):
        for way in (site, ["--export", tmp_path / "pair"]):
            words = ["evaluate", saved(tmp_path / "notes.jsonl", NOTES[:4]), "--quantize", "8bit", *way]
            assert run(list(map(str, words))) == 0
    federation.admin.export(federation.model, tmp_path / "whole")
    assert run(list(map(str, [*words[:2], "--quantize", "4bit", "--export", tmp_path / "whole"]))) == 0
    assert len(seen) == 2 and all({"classifier", "bert.pooler.dense"} <= {*each} for each in seen)


def test_a_simulation_learns_the_label_that_it_splits_by(tiny_model):
    recipe = {"sites": 2, "rounds": 2, "steps": 15, "learning_rate": 3e-3, "held_out": 0.25, "max_update": 10}
    results = simulate(NOTES, tiny_model(), task="text-classification", split="dirichlet:100", **recipe)
    assert results.metrics == ["loss", "accuracy", "f1"]
    assert results.final("federated")["accuracy"] > 0.8 > results.final("base")["accuracy"]


@pytest.mark.parametrize(
    ("own", "labels", "wanted"),
    [
        ([f"LABEL_{number}" for number in range(12)], range(12), None),
        (["urgent", "routine", "other"], ["Routine", "urgent"], None),
        (["urgent", "routine"], ["skin", "heart"], ["heart", "skin"]),
        (None, range(12), list(map(str, range(12)))),
    ],
)
def test_a_simulation_keeps_a_head_that_has_the_labels_and_sorts_numbers_by_size(tmp_path, own, labels, wanted):
    head = {"architectures": ["BertForSequenceClassification"], "id2label": dict(enumerate(own))} if own else {}
    BertConfig(**head).save_pretrained(tmp_path)
    records = [record_of({"text": "a", "label": label}, None, (), "line 7") for label in labels]
    assert trial._new_classes(records, tmp_path) == wanted


def test_a_label_is_never_guessed_and_only_the_models_limit_cuts_a_text(tiny_model, caplog):
    def pieces(names, *labels, text="a b"):
        records = [record_of({"text": text, "label": label}, None, (), "line 7") for label in labels]
        config = BertConfig(id2label=dict(enumerate(names)))
        return labelled_pieces(records, AutoTokenizer.from_pretrained(tiny_model()), config, 2, 4)

    assert [it.label for it in pieces(["LABEL_0", "LABEL_1"], 1, "0")] == [1, 0]
    assert [it.label for it in pieces(["2", "1", "a", "A", "True"], 1, "a", "A", True)] == [1, 2, 3, 4]
    for label in (1, "c", None):
        with pytest.raises(Refused, match="line 7"):
            pieces(["a", "b"], "a", label)
    assert [len(pieces(["a", "b"], "a", text="a " * count)[0].tokens) for count in (3, 9)] == [3, 4]
    assert caplog.text.count("1 of 1 texts are cut") == 1


def test_a_label_may_have_a_comma():
    assert names('Skin, "Ear, nose and throat",5" tube') == ["Skin", "Ear, nose and throat", '5" tube']


def test_a_corrected_label_withdraws_the_work_on_the_old_one(tmp_path):
    source = Source(saved(tmp_path / "notes.jsonl", NOTES))
    source.take(source.changed())
    before = source.records
    saved(source.path, [NOTES[0] | {"label": NAMES[1]}, *NOTES[1:]])
    assert source.take(source.changed()) and source.lacks_any(before)
