"""What decides a model's answers beside its weights is the same at every site and in the export, or is refused."""

import contextlib
import functools
import json

import numpy as np
import pytest
import torch
import transformers

from exactmerge import Refused, Site
from exactmerge.checkpoints.base import Checkpoint
from exactmerge.checkpoints.peft.saved_config import check_saved_config
from tests.train.architectures import TOKENS, nudge, tiny
from tests.train.common.saved_folders import save_trained
from tests.train.federation import Federation

pytestmark = [pytest.mark.filterwarnings("ignore"), pytest.mark.made_up_adapters]
Classifier = transformers.AutoModelForSequenceClassification
TEXT, LABELS = "text-classification", ["urgent", "routine"]
MULTI = "multi_label_classification"


def saved(folder, kind="DistilBertForMaskedLM", **config):
    model = tiny(kind)
    model.config.update(config)
    model.save_pretrained(folder)
    return folder


def config_of(checkpoint):
    (chunk,) = (chunk for chunk in checkpoint.layout(None).fixed_chunks() if chunk.name == "config.json")
    return json.loads(bytes(checkpoint.read(chunk)))


def test_a_learner_loads_with_the_models_own_config_but_for_what_only_training_reads(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, saved(tmp_path / "base"), task=TEXT, labels=LABELS)
    for name, value in {
        "id2label": {0: "routine", 1: "urgent"},
        "label2id": {"routine": 0, "urgent": 1},
        "problem_type": MULTI,
        "activation": "relu",
    }.items():
        with pytest.raises(Refused, match=f"config's {name} is"):
            federation.learner("a", load=functools.partial(Classifier.from_pretrained, **{name: value}))
    free = {"dropout": 0.3, "attn_implementation": "eager", "dtype": torch.bfloat16, "pad_token_id": 5}
    federation.learner(
        "a", load=functools.partial(Classifier.from_pretrained, id2label=dict(enumerate(LABELS)), **free)
    )


@pytest.mark.parametrize("stated", [None, MULTI])
def test_several_labels_a_record_reach_the_export_or_are_refused(cluster, tmp_path, stated):
    base = saved(tmp_path / "base", problem_type=stated)
    federation = Federation(cluster, tmp_path, base, task=TEXT, labels=LABELS)
    round = next(federation.learner("a", rank=2).rounds())
    round.model(input_ids=TOKENS, labels=torch.ones(2, 2)).loss.backward()
    torch.optim.Adam(round.model.parameters()).step()
    if not stated:
        with pytest.raises(Refused, match=f"problem_type is '{MULTI}' here"):
            round.push(2)
        return
    round.push(2)
    federation.close()
    out = federation.admin.export(federation.model, tmp_path / "out").folder
    assert Classifier.from_pretrained(out).config.problem_type == MULTI


def test_a_new_head_takes_no_problem_type_that_only_the_old_one_had(tmp_path):
    old = saved(tmp_path, "DistilBertForSequenceClassification", problem_type="regression")
    assert config_of(Checkpoint(old, TEXT, 3))["problem_type"] is None
    assert config_of(Checkpoint(old, TEXT, 1))["problem_type"] == "regression"


@pytest.mark.parametrize("kind", ["llama", "gpt2"])
def test_a_decoders_classifier_has_one_padding_token_everywhere(cluster, tmp_path, tiny_model, kind):
    base = tmp_path / "base"
    transformers.AutoModelForCausalLM.from_pretrained(tiny_model(kind), pad_token_id=None).save_pretrained(base)
    transformers.AutoTokenizer.from_pretrained(tiny_model(kind), pad_token=None).save_pretrained(base)
    federation = Federation(cluster, tmp_path, base, task=TEXT, labels=LABELS)
    learner, texts = federation.learner("a", rank=2), ["Age 5", "Age 5 mg 6 mg"]
    round, batch = next(learner.rounds()), learner.tokenizer(texts, padding=True, return_tensors="pt")
    scores = nudge(round.model).eval()(**batch).logits.softmax(1).max(1).values
    for holder, name, other in [(round.model.config, "pad_token_id", 0), (learner.tokenizer, "pad_token", "<unk>")]:
        own = getattr(holder, name)
        setattr(holder, name, other)
        with pytest.raises(Refused, match="pad"):
            round.push(2)
        setattr(holder, name, own)
    round.push(2)
    federation.close()
    pipeline = transformers.pipeline(TEXT, str(federation.admin.export(federation.model, tmp_path / "out").folder))
    for size in (1, 2):
        assert [each["score"] for each in pipeline(texts, batch_size=size)] == pytest.approx(scores.tolist(), abs=1e-5)


def test_a_classifier_that_also_sees_gets_its_padding_token_where_it_looks_for_it(tmp_path):
    tiny("Gemma3ForConditionalGeneration", text_config={"pad_token_id": None}).save_pretrained(tmp_path)
    assert config_of(Checkpoint(tmp_path, TEXT, 2))["text_config"]["pad_token_id"] == 1


def test_a_saved_folder_that_shows_other_labels_or_padding_is_refused(cluster, tmp_path, tiny_model):
    federation = Federation(cluster, tmp_path, tiny_model(), task=TEXT, labels=LABELS)
    site = Site(federation.url, federation.token("a"), tmp_path / "a")
    start = site.pull(rank=2)
    out = save_trained(Classifier.from_pretrained(start.base), start, tmp_path / "trained")
    for kind, change, cause in [
        (transformers.AutoTokenizer, {"pad_token": "<unk>"}, "pad_token is '<unk>'"),
        (transformers.AutoConfig, {"id2label": dict(enumerate(LABELS[::-1]))}, "id2label"),
    ]:
        kind.from_pretrained(start.base, **change).save_pretrained(out)
        with pytest.raises(Refused, match=cause):
            site.push(out, examples=1)
        kind.from_pretrained(start.base).save_pretrained(out)
    assert site.push(out, examples=1)


@pytest.mark.parametrize(
    ("own", "task", "labels", "remark"),
    [
        (LABELS, TEXT, LABELS, None),
        (LABELS, TEXT, 2, None),
        (LABELS, TEXT, ["Urgent", "Routine"], "kept"),
        (["LABEL_0", "LABEL_1"], TEXT, LABELS, "kept"),
        (LABELS, TEXT, ["ill", "well"], "discarded"),
        (LABELS, TEXT, 3, "discarded"),
        (LABELS, "question-answering", None, "discarded"),
    ],
)
def test_a_trained_head_is_kept_or_the_admin_is_told(tmp_path, own, task, labels, remark):
    model = nudge(tiny("DistilBertForSequenceClassification", id2label=dict(enumerate(own))))
    model.save_pretrained(tmp_path)
    checkpoint = Checkpoint(tmp_path, task, labels)
    assert [remark in sentence for sentence in checkpoint.remarks()] == ([True] if remark else [])
    if remark != "discarded":
        assert np.array_equal(checkpoint.tensor("classifier.weight"), model.classifier.weight.detach())
    if isinstance(labels, list):
        assert list(config_of(checkpoint)["id2label"].values()) == labels


def test_a_heads_labels_in_another_order_are_refused(tmp_path):
    tiny("DistilBertForSequenceClassification", id2label=dict(enumerate(LABELS))).save_pretrained(tmp_path)
    with pytest.raises(Refused, match=r"in the order \['urgent', 'routine'\]"):
        Checkpoint(tmp_path, TEXT, ["Routine", "urgent"])


def test_a_setting_that_the_published_config_lacks_is_refused(federation):
    learner = federation.learner("site", rank=2)
    learner.model.config.is_causal = False
    with pytest.raises(Refused, match="config's is_causal is False"):
        learner.check()


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"rope_parameters": {"rope_type": "linear", "factor": 4.0, "rope_theta": 500.0}}, "rope_parameters"),
        ({"rms_norm_eps": 0.01}, "rms_norm_eps"),
        ({"is_causal": False}, "is_causal"),
        ({"use_cache": False, "attention_dropout": 0.1, "dtype": "bfloat16"}, None),
    ],
)
def test_a_saved_config_is_compared_whole_with_one_in_an_older_spelling(tmp_path, change, cause):
    base, saved = tmp_path / "base", tmp_path / "saved"
    base.mkdir()
    old = {"model_type": "llama", "rope_theta": 500.0, "rope_scaling": None, "transformers_version": "4.40.0"}
    (base / "config.json").write_text(json.dumps(old))
    config = transformers.AutoConfig.from_pretrained(base)
    config.update(change)
    config.save_pretrained(saved)
    with pytest.raises(Refused, match=f"config's {cause} is") if cause else contextlib.nullcontext():
        check_saved_config(saved, base)


def test_the_config_of_a_text_model_that_was_loaded_from_a_larger_one_is_the_models(tmp_path):
    (config := tiny("Gemma3ForConditionalGeneration").config).save_pretrained(tmp_path / "base")
    config.text_config.save_pretrained(tmp_path / "saved")
    check_saved_config(tmp_path / "saved", tmp_path / "base")


def test_a_change_that_a_class_makes_to_its_own_config_passes(tmp_path):
    tiny("T5ForConditionalGeneration").save_pretrained(tmp_path / "base")
    transformers.T5EncoderModel.from_pretrained(tmp_path / "base").config.save_pretrained(tmp_path / "saved")
    check_saved_config(tmp_path / "saved", tmp_path / "base")
