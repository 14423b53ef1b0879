"""A conversation is trained in the form in which its last answer is asked for."""

import pytest
import torch
from tokenizers import Tokenizer, decoders, models
from transformers import PreTrainedTokenizerFast

from exactmerge.train import metrics
from exactmerge.train.data.records import Conversation
from exactmerge.train.data.thinking import going_on_from
from exactmerge.train.data.tokens import IGNORED, question_of, tokenize

THOUGHT = "<|channel>thought\n"


@pytest.mark.parametrize(
    ("prompt", "written", "trained"),
    [
        ("<think>\n", "Rest.", "<think>\n</think>Rest."),
        ("<think>", "</think>Rest.", "<think></think>Rest."),
        ("<think>\n", "<think></think>Rest.", "<think>\n</think>Rest."),
        ("<think>\n", "<think>A cold.</think>Rest.", "<think>\nA cold.</think>Rest."),
        (f"{THOUGHT}<channel|>", "Rest.", f"{THOUGHT}<channel|>Rest."),
    ],
)
def test_an_answer_follows_the_block_that_its_prompt_has(prompt, written, trained):
    assert going_on_from(f"Fever? {prompt}", f"Fever? {written}") == f"Fever? {trained}"


@pytest.mark.parametrize(
    ("prompt", "whole"),
    [
        ("Fever? <think>\n", "Fever? <think>\n\n</think>\n\nRest."),
        ("Fever? <think>\n\n</think>", "Fever? <think>\nA cold.</think>Rest."),
        (f"Fever? {THOUGHT}<channel|>", f"Fever? {THOUGHT}A cold.<channel|>Rest."),
        ("Reason. Fever? <think>", "Fever? Rest."),
        ("Fever? Answer:", "Fever? Rest."),
    ],
)
def test_any_other_conversation_stays_as_its_template_writes_it(prompt, whole):
    assert going_on_from(prompt, whole) == whole


@pytest.fixture
def spelling():
    """As with OLMo 3 Think, the tags are ordinary text, and `><` is one token."""
    pieces = ["<end>", "><", *map(chr, range(128))]
    core = Tokenizer(models.BPE({piece: number for number, piece in enumerate(pieces)}, [(">", "<")]))
    core.decoder = decoders.Fuse()
    template = "{% for m in messages %}{{ m.content }}<end>{% endfor %}{{ '<think>' if add_generation_prompt }}"
    return PreTrainedTokenizerFast(tokenizer_object=core, eos_token="<end>", chat_template=template)


def answered(answer):
    return Conversation([{"role": "user", "content": "Fever?"}, {"role": "assistant", "content": answer}])


@pytest.mark.parametrize("completions_only", [False, True])
def test_training_shows_the_very_tokens_of_the_prompt(spelling, completions_only):
    (piece,) = tokenize([chat := answered("Rest.")], spelling, 99, completions_only)
    prompt = question_of(chat, spelling).tokens
    assert piece.tokens[: len(prompt)] == prompt
    learnt = spelling.decode([label for label in piece.labels if label != IGNORED])
    assert learnt == ("" if completions_only else "Fever?<end><think>") + "</think>Rest.<end>"


@pytest.mark.parametrize("answer", ["Rest.", "<think>A cold.</think>Rest."])
def test_reasoning_is_no_part_of_an_answer_though_its_tags_are_no_tokens(spelling, monkeypatch, answer):
    monkeypatch.setattr(metrics, "_batches", lambda *_: [[0]])
    monkeypatch.setattr(metrics, "_answers", lambda *_: ["It is mild.</think>Rest."])
    assert metrics.predictions(torch.nn.Identity(), spelling, [answered(answer)]) == [("Rest.", "Rest.")]
