"""Takes the chat template off a prompt and an answer that have been through it, so that they get it only once."""

import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from exactmerge.errors import Refused
from exactmerge.train.records import Conversation, Message

PIN = "qz7textzq"  # a word that occurs nowhere else
FIRST_WORD = re.compile(r"<[^<>]*>|\[[^][]*\]|\S+")

Render = Callable[[Conversation, bool], str]  # with or without the prompt for an answer


def unformatted(chat: Conversation, tokenizer: Any, render: Render) -> Conversation:
    def bare(text: str) -> str:
        return text.strip().removeprefix(tokenizer.bos_token or "").lstrip()

    def written(roles: tuple[str, ...], prompt: bool) -> list[str]:
        """The template's own text around turns of these roles, or nothing if it does not take them."""
        with suppress(Refused):
            turns = [{"role": role, "content": PIN} for role in roles]
            if len(parts := bare(render(chat._replace(messages=turns), prompt)).split(PIN)) == len(roles) + 1:
                return parts
        return []

    def readings(text: str) -> Iterator[list[Message]]:
        """Any further turns stay within the user's text, which the template then writes just as they were."""
        for prompt in (True, False):
            for roles in (("user",), ("system", "user")):
                if (parts := written(roles, prompt)) and (texts := _between(parts, text)):
                    yield [{"role": role, "content": each} for role, each in zip(roles, texts, strict=True)]

    messages = list(chat.messages)
    if messages[-1]["role"] == "assistant" and messages[-1]["content"].endswith((">", "]")):
        ending = "".join(written(("user", "assistant"), False)[-1:]).strip()
        if ending and (answer := messages[-1]["content"].removesuffix(ending).rstrip()):
            messages[-1] = messages[-1] | {"content": answer}
    at = int(messages[0]["role"] == "system" and len(messages) > 1)
    opener = FIRST_WORD.match("".join(written(("user",), True)[:1]))
    text = bare(messages[at]["content"])
    may_be_formatted = text != messages[at]["content"] or text.startswith((opener[0] if opener else "<", "<", "["))
    if messages[at]["role"] != "user" or not may_be_formatted:
        return chat._replace(messages=messages)
    if turns := next(readings(text), None):
        new = [turn for turn in turns[:-1] if turn not in messages[:at]]
        messages[at : at + 1] = [*new, messages[at] | turns[-1]]
        untrained = tuple(number + len(new) * (number >= at) for number in chat.untrained)
        return chat._replace(messages=messages, untrained=untrained)
    marker, own = FIRST_WORD.match(text), "".join(written(("user",), True)[:1] + written(("system", "user"), True)[:1])
    if marker and marker[0] in own and marker[0] in tokenizer.get_added_vocab():
        raise Refused(
            f"{chat.where}: the prompt has the markers of the model's chat template, but is not what that template "
            'writes. Give its turns as messages, without markers, or the whole record as {"text": ...}'
        )
    return chat._replace(messages=messages)


def _between(parts: list[str], text: str) -> list[str] | None:
    """What the text has between these two or three parts."""
    first, *middle, last = parts
    if not ("".join(parts[:-1]).strip() and text.startswith(first) and text.removeprefix(first).endswith(last)):
        return None
    inner = text.removeprefix(first).removesuffix(last)
    texts = inner.split(middle[0], 1) if middle and middle[0] else [inner]
    return texts if len(texts) == len(parts) - 1 and all(texts) else None
