"""Text classifiers with habits of their own, through the commands. The expected failures are open bugs."""

import json
import re
from pathlib import Path

import pytest
import transformers
from tokenizers.processors import TemplateProcessing

from exactmerge.cli.main import run
from examples.clinic_notes import CLINICS, training_notes
from tests.train.architectures import tiny
from tests.train.common.scoring import filed
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")
LABELS, NOTES = ["urgent", "routine", "unclear"], training_notes(CLINICS[0])[:8]
LONG_NOTE = "pain " * 100
ONE_STEP = ["--rounds", 1, "--steps", 1, "--rank", 2]


def write_notes(texts):
    records = ({"text": text, "label": LABELS[at % 2]} for at, text in enumerate(texts))
    Path("notes.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))


@pytest.fixture
def classifier(cluster, tiny_model, tmp_path, monkeypatch):
    """Its tokenizer ends each text with a token, and states no longest text."""
    monkeypatch.chdir(tmp_path)
    write_notes(NOTES)

    def create(kind, **config):
        tokenizer = transformers.AutoTokenizer.from_pretrained(tiny_model())
        tokenizer.backend_tokenizer.post_processor = TemplateProcessing("$A <end>", special_tokens=[("<end>", 1)])
        tokenizer.save_pretrained("base")
        tiny(kind, vocab_size=len(tokenizer), **config).save_pretrained("base")
        return Federation(cluster, tmp_path, tmp_path / "base", task="text-classification", labels=LABELS)

    return create


def at_site(federation, command, *options):
    words = [command, "notes.jsonl", *options, "--dir", "a", "--url", federation.url, "--token", federation.token("a")]
    return run(list(map(str, words)))


def trained(federation, *options):
    if at_site(federation, "train", *ONE_STEP, *options):
        pytest.fail("the round before the trigger was not trained")
    federation.close()
    return federation


def test_a_long_note_is_truncated_to_what_roberta_takes(classifier):
    federation = classifier("RobertaForMaskedLM", max_position_embeddings=66)
    write_notes([*NOTES, LONG_NOTE])
    assert at_site(federation, "evaluate") == at_site(federation, "train", "--rounds", 1) == 0


def test_an_xlnet_classifier_is_trained_and_scored(classifier):
    federation = classifier("XLNetLMHeadModel", d_head=8, d_inner=48)
    assert at_site(federation, "evaluate") == at_site(federation, "train", *ONE_STEP) == 0


def test_a_private_bart_classifier_is_trained_under_a_deadline(classifier):
    federation = classifier("BartForConditionalGeneration", pad_token_id=2)
    federation.admin.set_policy(federation.model, round_every_s=3600)
    assert at_site(federation, "train", *ONE_STEP, "--epsilon", 8, "--delta", 1e-4) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the attention that BigBird itself swaps in is named")
def test_plain_training_of_bigbird_has_no_own_code(classifier, capsys):
    code = at_site(classifier("BigBirdForMaskedLM"), "train", *ONE_STEP)
    assert "BigBirdSelfAttention" not in "".join(capsys.readouterr()) and code == 0


def test_a_classifiers_adapter_is_scored_on_a_quantized_base(classifier, cluster):
    federation = trained(classifier("BertForMaskedLM"))
    connection = ["--url", federation.url, "--token", cluster.admin_token]
    if run(["export", federation.model, "--out", "adapter", "--adapter", *connection]):
        pytest.fail("the adapter was not exported")
    assert run(["evaluate", "notes.jsonl", "--export", "adapter", "--quantize", "8bit"]) == 0


def test_a_quantized_classifier_repeats_its_score_when_the_admin_asks(classifier):
    """With AVX-512 BF16 an assertion of bitsandbytes ends `train`. Other processors give another score."""
    options = ["--quantize", "4bit", "--held-out", "notes.jsonl"]
    config = {"hidden_size": 64, "intermediate_size": 64, "initializer_range": 0.5}
    federation = trained(classifier("BertForMaskedLM", **config), *options)
    own = filed(federation)[0]["loss"]
    federation.admin.request_scores(federation.model, 0)
    assert at_site(federation, "train", *ONE_STEP, *options) == 0
    assert filed(federation)[0]["loss"] == pytest.approx(own, abs=1e-4)


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="neither the manual's lines nor the export truncate a text")
def test_a_served_classifier_answers_a_long_note_that_its_sites_would_take(classifier):
    federation = classifier("BertForMaskedLM", max_position_embeddings=64)
    federation.admin.export(federation.model, Path("merged"))
    manual = (Path(__file__).parents[2] / "docs/serving.md").read_text()
    scope = {"task": "text-classification", "question": LONG_NOTE}
    exec(re.search(r"```python\n(.*?)```", manual, re.DOTALL)[1], scope)
    assert scope["answer"][0]["label"] in LABELS
