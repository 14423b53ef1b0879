"""Whatever its family, a model that the loader takes scores a record in a batch as it does the record alone."""

from unittest import mock

import pytest
import torch
import transformers

from exactmerge import Refused
from exactmerge.train.command import steps
from exactmerge.train.data.tokens import Piece
from exactmerge.train.model import probing
from exactmerge.train.model.loading import language_loader
from tests.train.architectures import tiny
from tests.train.federation import Federation

pytestmark = pytest.mark.filterwarnings("ignore")
TEXTS = [[*range(20 + length, 20 + 2 * length), 2] for length in (5, 17, 10)]
TOKEN_IDS = {"pad_token_id": 1, "eos_token_id": 2}
BOTH_WAYS = {"use_bidirectional_attention": True}
UNPROBED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a script's own model is not probed")
CAUSAL = ["Llama", "Mixtral", "GptOss", "Qwen3Next", "Mamba", "Rwkv", "Gemma3"]
READ_PADDING = ["FNet", "ConvBert", "Nystromformer", "Yoso", "Canine"]
IGNORE_PADDING = ["Bert", "Roberta", "DebertaV2", "Bart", "Llama", "Mixtral", "BigBird"]


def loaded(folder, kind, dtype=None, quantize=None, **changes):
    tiny(kind, **changes).save_pretrained(folder)
    return language_loader("cpu", dtype, quantize)(folder)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16"])
@pytest.mark.parametrize(
    ("kind", "changes"),
    [("PaliGemmaForConditionalGeneration", {}), ("Gemma3ForCausalLM", BOTH_WAYS), ("BertLMHeadModel", {})],
)
def test_a_model_that_sees_later_tokens_is_refused(tmp_path, kind, changes, dtype):
    with pytest.raises(Refused, match="sees the tokens"):
        loaded(tmp_path, kind, dtype, **changes)


@pytest.mark.parametrize(
    "load", [None, pytest.param(transformers.AutoModelForCausalLM.from_pretrained, marks=UNPROBED)]
)
def test_a_learner_refuses_a_held_out_file_for_such_a_model(cluster, tmp_path, tiny_model, load):
    (tokenizer := transformers.AutoTokenizer.from_pretrained(tiny_model())).save_pretrained(tmp_path / "base")
    tiny("Gemma3ForCausalLM", vocab_size=len(tokenizer), **BOTH_WAYS).save_pretrained(tmp_path / "base")
    (tmp_path / "notes.jsonl").write_text('{"text": "a note"}\n')
    with pytest.raises(Refused, match="sees the tokens"):
        Federation(cluster, tmp_path, tmp_path / "base").learner("a", held_out=tmp_path / "notes.jsonl", load=load)


@pytest.mark.parametrize(("dtype", "quantize"), [("float32", None), ("bfloat16", None), ("float32", "8bit")])
@pytest.mark.parametrize("family", CAUSAL)
def test_a_causal_model_is_taken_whatever_its_rounding_and_is_left_as_it_was(tmp_path, family, dtype, quantize):
    model = loaded(tmp_path, f"{family}ForCausalLM", dtype, quantize, initializer_range=0.5)
    with mock.patch.object(probing, "sees_later_tokens", return_value=False):
        unprobed = language_loader("cpu", dtype, quantize)(tmp_path)
    assert torch.equal(*(each(torch.tensor(TEXTS[:1]), use_cache=False).logits for each in (model, unprobed)))


@pytest.mark.parametrize("family", [*READ_PADDING, *IGNORE_PADDING])
def test_a_classifier_scores_a_text_in_a_batch_as_it_does_when_served(tmp_path, family):
    kind = f"{family}ForSequenceClassification"
    model = loaded(tmp_path, kind, initializer_range=0.2, **TOKEN_IDS)
    served = getattr(transformers, kind).from_pretrained(tmp_path)
    assert list(map(type, model.modules())) == list(map(type, served.modules()))
    with torch.no_grad():
        alone = torch.cat([served(input_ids=torch.tensor([text])).logits for text in TEXTS])
        found = steps.class_logits(model, [Piece(text, [], 0, label=0) for text in TEXTS])
    torch.testing.assert_close(found, alone, rtol=1e-4, atol=1e-5)
    assert probing.may_be_padded(model) == (family in IGNORE_PADDING) and not probing.may_be_padded(served)
    if family != "FNet":
        assert probing.may_be_padded(language_loader("cpu", "bfloat16", None)(tmp_path)) == (family in IGNORE_PADDING)


def test_a_model_that_cannot_run_in_the_dtype_is_refused_as_it_is_loaded(tmp_path):
    with pytest.raises(Refused, match=r"fails on a short text in torch\.bfloat16"):
        loaded(tmp_path, "FNetForSequenceClassification", "bfloat16")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a language model's batches are always padded")
def test_a_language_model_whose_logits_depend_on_the_width_scores_a_text_alike_in_any_batch(tmp_path):
    model, pieces = loaded(tmp_path, "ProphetNetForCausalLM", init_std=0.3), [Piece(text, text, 0) for text in TEXTS]
    assert steps.evaluate(model, pieces, 3) == pytest.approx(steps.evaluate(model, pieces, 1), rel=1e-4)


@pytest.mark.parametrize("family", ["Bert", "Roberta", "MPNet", "Mpt"])
def test_the_longest_text_is_the_longest_that_the_model_takes(family):
    limit = {"max_seq_len" if family == "Mpt" else "max_position_embeddings": 20}
    model = tiny(f"{family}ForSequenceClassification", **limit).eval()
    model(input_ids=torch.full((1, most := steps.longest(model, 100)), 9))
    with pytest.raises((IndexError, RuntimeError)):
        model(input_ids=torch.full((1, most + 1), 9))
