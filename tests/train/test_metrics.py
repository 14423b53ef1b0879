import copy
import math

import pytest
import torch
import transformers

from exactmerge.errors import Refused
from exactmerge.train import metrics
from exactmerge.train.command import steps
from exactmerge.train.data.records import Conversation
from tests.train.architectures import tiny

TEMPLATE = (
    "{% for m in messages %}{{ '. ' if m.role == 'assistant' }}{{ m.content }} <end> {% endfor %}"
    "{{ '. ' if add_generation_prompt }}"
)
# It has the model write words before the answer, and ends a turn with another token than the model's last.
FRAMED = (
    "{% for m in messages %}{{ '. <think> . </think> ' if m.role == 'assistant' }}{{ m.content }} <turn> {% endfor %}"
    "{{ '. ' if add_generation_prompt }}"
)
# Their prompts end in a way that no finished conversation has. Training knows how to go on from the first.
OPENING = TEMPLATE + "{{ '<think> ' if add_generation_prompt }}"
UNKNOWN = TEMPLATE + "{{ '<turn> ' if add_generation_prompt }}"
TEMPLATES = {"plain": None, "template": TEMPLATE, "framed": FRAMED, "opens": OPENING, "unknown": UNKNOWN}


def chat(question, answer):
    return Conversation([{"role": "user", "content": question}, {"role": "assistant", "content": answer}])


@pytest.fixture(scope="module", params=TEMPLATES.values(), ids=list(TEMPLATES))
def taught(request, tiny_model):
    """A model that knows four answers by heart, to questions of four lengths."""
    torch.set_num_threads(1)
    model = transformers.AutoModelForCausalLM.from_pretrained(tiny_model())
    tokenizer = transformers.AutoTokenizer.from_pretrained(tiny_model())
    tokenizer.chat_template = request.param
    if request.param in (FRAMED, OPENING, UNKNOWN):
        tokenizer.add_tokens(["<think>", "</think>"]), tokenizer.add_tokens(["<turn>"], special_tokens=True)
        torch.manual_seed(0)
        model.resize_token_embeddings(len(tokenizer), mean_resizing=False)
    words = sorted(word for word in tokenizer.get_vocab() if word.isalpha())
    records = [chat(" ".join(words[n : 2 * n + 1]), " ".join(words[20 + 3 * n : 22 + 4 * n])) for n in range(4)]
    pieces = steps.tokenize(records, tokenizer, 64)
    steps.train(model, steps.shuffled_batches(pieces, 4, "0"), 60, 3e-3)
    return model, tokenizer, records


@pytest.mark.parametrize("batch_size", [1, 3, 8])
def test_exact_match_counts_the_answers_that_are_given_word_for_word(taught, batch_size):
    model, tokenizer, records = taught
    (question, answer), changed = (message["content"] for message in records[3].messages), copy.deepcopy(records)
    changed[3] = chat(question, answer.rpartition(" ")[0])
    assert metrics.exact_match(model, tokenizer, records, batch_size=batch_size) == 1
    assert metrics.exact_match(model, tokenizer, changed[::-1], batch_size=batch_size) == 0.75
    assert metrics.predictions(model, tokenizer, changed[::-1], batch_size=batch_size)[0].said == answer


def test_a_users_function_is_scored_beside_the_others_and_the_model_is_left_training(taught, tmp_path):
    model, tokenizer, records = taught
    (tmp_path / "own.py").write_text(
        "import torch\n"
        "def count(model, tokenizer, records): return torch.tensor(len(records))\n"
        "def modes(model, tokenizer, records): return {'trains': model.training, 'grad': torch.is_grad_enabled()}\n"
    )
    chosen = metrics.named(["loss", "exact-match", f"{tmp_path}/own.py:count", f"{tmp_path}/own.py:modes"])
    found = metrics.score(model.train(), tokenizer, records, chosen)
    assert model.training
    loss = steps.evaluate(model, steps.tokenize(records, tokenizer, 64), 1)
    assert found == {"loss": pytest.approx(loss, rel=1e-4), "exact_match": 1, "count": 4, "trains": 0, "grad": 0}


@pytest.mark.parametrize(
    ("spec", "cause"),
    [
        ("bleu", "no metric 'bleu'"),
        ("gone.py:f", "no Python file"),
        ("own.py:g", "no function 'g'"),
        ("own.py:f", "three arguments"),
        ("broken.py:f", "cannot be imported"),
    ],
)
def test_a_metric_that_cannot_be_called_is_refused_at_once(tmp_path, monkeypatch, spec, cause):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "own.py").write_text("def f(model): return 1\n")
    (tmp_path / "broken.py").write_text("import no_such_module\n")
    with pytest.raises(Refused, match=cause):
        metrics.named([spec])


@pytest.mark.parametrize(
    ("value", "cause"), [(None, "must return a number"), (math.nan, "finite"), ({"=x": 1}, "name")]
)
def test_a_value_that_is_no_score_is_refused(value, cause):
    with pytest.raises(Refused, match=cause):
        metrics.score(torch.nn.Identity(), None, [], {"own": lambda *_: value})


def test_records_with_no_answer_have_no_exact_match(taught):
    model, tokenizer, records = taught
    with pytest.raises(Refused, match="plain text has no answer"):
        metrics.exact_match(model, tokenizer, ["some text"])
    with pytest.raises(Refused, match="does not end with an answer"):
        metrics.exact_match(model, tokenizer, [Conversation(records[0].messages[:1])])


def test_a_long_question_takes_no_room_from_the_others_answers(taught, monkeypatch):
    model, tokenizer, records = taught
    monkeypatch.setattr(model.config, "max_position_embeddings", 64)
    word = records[0].messages[0]["content"]
    found = metrics.predictions(model, tokenizer, [*records, chat(f"{word} " * 60, word)])
    assert [said for said, _ in found[:4]] == [wanted for _, wanted in found[:4]]


@pytest.mark.parametrize("family", ["Rwkv", "Bart", "Llama"])
def test_no_answer_depends_on_the_other_questions(tiny_model, family):
    tokenizer = transformers.AutoTokenizer.from_pretrained(tiny_model())
    model = tiny(f"{family}ForCausalLM", vocab_size=len(tokenizer))
    for matrix in (each for each in model.parameters() if each.ndim > 1):
        matrix.data.normal_(0, 0.3)
    words = sorted(word for word in tokenizer.get_vocab() if word.isalpha())
    records = [chat(" ".join(words[n : 3 * n + 1]), words[n]) for n in range(4)]
    assert metrics.predictions(model, tokenizer, records) == metrics.predictions(
        model, tokenizer, records, batch_size=1
    )
