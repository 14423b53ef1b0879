"""A conversation is trained in the form in which its last answer is asked for."""

import pytest

from exactmerge.train.thinking import going_on_from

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
