"""Some chat templates put a block for reasoning into a prompt, and write a finished conversation without it.

A model is served with the prompt, so training must show that. See journal/bugs/think-only-in-a-prompt.md.
"""

import re

OPEN, CLOSE = "<think>", "</think>"
OPENED = re.compile(r"<think>\s*\Z")
OPENING = re.compile(r"\A\s*<think>\s*")
EMPTY_THOUGHT, CHANNEL = "<|channel>thought\n<channel|>", "<|channel>"  # Gemma's


def going_on_from(prompt: str, whole: str) -> str:
    """`whole` is a conversation, and `prompt` asks for its last answer."""
    opened = OPENED.search(prompt)
    stem = prompt[: opened.start()] if opened else prompt.removesuffix(EMPTY_THOUGHT)
    if whole.startswith(prompt) or not whole.startswith(stem):
        return whole
    answer = whole.removeprefix(stem)
    if opened:
        return prompt + ("" if CLOSE in answer else CLOSE) + OPENING.sub("", answer)
    return whole if answer.startswith(CHANNEL) else prompt + answer
