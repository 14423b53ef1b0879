"""Takes the chat template off a prompt and an answer that have been through it, so that they get it only once."""

import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import product
from typing import Any

from exactmerge.errors import Refused
from exactmerge.train.data.records import Conversation, Message

PIN = "qz7textzq"  # a word that occurs nowhere else
FIRST_WORD = re.compile(r"<[^<>]*>|\[[^][]*\]|\S+")
DATE = re.compile(r"\d{4}-\d\d-\d\d|\d\d? [A-Z][a-z]+ \d{4}")
MOST_DATES = 3  # today's, yesterday's, and the model's own

Render = Callable[[Conversation, bool], str]  # with or without the prompt for an answer


def unformatted(chat: Conversation, tokenizer: Any, render: Render) -> Conversation:
    def bare(text: str) -> str:
        return text.strip().removeprefix(tokenizer.bos_token or "").lstrip()

    def written(roles: tuple[str, ...], prompt: bool, form: Conversation = chat) -> list[str]:
        """The template's own text around turns of these roles, or nothing if it does not take them."""
        with suppress(Refused):
            turns = form._replace(messages=[{"role": role, "content": PIN} for role in roles])
            if len(parts := bare(render(turns, prompt)).split(PIN)) == len(roles) + 1:
                return parts
        return []

    def readings(text: str) -> Iterator[tuple[list[Message], Conversation, str]]:
        """Each has the prompt's turns, the form that they were written in, and the template's text after the last turn.

        Any further turns stay within the user's text, which the template then writes just as they were.
        """
        shapes, forms = (("user",), ("system", "user")), _forms(chat, text, str(tokenizer.chat_template))
        for prompt, roles, form in product((True, False), shapes, forms):
            if (parts := written(roles, prompt, form)) and (texts := _between(parts, text)):
                turns = [{"role": role, "content": each} for role, each in zip(roles, texts, strict=True)]
                yield turns, form, parts[-1]

    messages = list(chat.messages)
    if messages[-1]["role"] == "assistant" and messages[-1]["content"].endswith((">", "]")):
        ending = "".join(written(("user", "assistant"), False)[-1:]).strip()
        for end in (ending, tokenizer.eos_token or "", *FIRST_WORD.findall(ending)[:1]):
            messages[-1] = _trimmed(messages[-1], "", end)
    at = int(messages[0]["role"] == "system" and len(messages) > 1)
    opener = FIRST_WORD.match("".join(written(("user",), True)[:1]))
    text = bare(messages[at]["content"])
    may_be_formatted = text != messages[at]["content"] or text.startswith((opener[0] if opener else "<", "<", "["))
    if messages[at]["role"] != "user" or not may_be_formatted:
        return chat._replace(messages=messages)
    for turns, form, tail in readings(text):
        if messages[at + 1 :] and (parts := written(("user", "assistant"), False, form)):
            lead = parts[1].removeprefix(tail).strip()  # The template writes it, if the prompt stops short of it.
            messages[at + 1] = _trimmed(messages[at + 1], lead, "")
        new = [turn for turn in turns[:-1] if turn not in messages[:at]]
        messages[at : at + 1] = [*new, messages[at] | turns[-1]]
        untrained = tuple(number + len(new) * (number >= at) for number in chat.untrained)
        return form._replace(messages=messages, untrained=untrained)
    marker, own = FIRST_WORD.match(text), "".join(written(("user",), True)[:1] + written(("system", "user"), True)[:1])
    if marker and marker[0] in own and marker[0] in tokenizer.get_added_vocab():
        raise Refused(
            f"{chat.where}: the prompt has the markers of the model's chat template, but is not what that template "
            'writes. Give its turns as messages, without markers, or the whole record as {"text": ...}'
        )
    return chat._replace(messages=messages)


def dated(text: str, dates: tuple[str, ...]) -> str:
    """Puts these in place of the first dates in the text."""
    waiting = iter(dates)
    return DATE.sub(lambda _: next(waiting), text, count=len(dates)) if dates else text


def _forms(chat: Conversation, text: str, template: str) -> list[Conversation]:
    """The template may have written the text on another day, or with reasoning switched on or off."""
    dates = tuple(DATE.findall(text)[:MOST_DATES]) if "strftime_now" in template else ()
    switches = (None, False, True) if "enable_thinking" in template else (None,)
    return [chat._replace(dates=dates[:count], thinks=each) for count in range(len(dates) + 1) for each in switches]


def _trimmed(answer: Message, lead: str, ending: str) -> Message:
    return answer | {"content": answer["content"].removeprefix(lead).removesuffix(ending).strip() or answer["content"]}


def _between(parts: list[str], text: str) -> list[str] | None:
    """What the text has between these two or three parts."""
    first, *middle, last = parts
    if not ("".join(parts[:-1]).strip() and text.startswith(first) and text.removeprefix(first).endswith(last)):
        return None
    inner = text.removeprefix(first).removesuffix(last)
    texts = inner.split(middle[0], 1) if middle and middle[0] else [inner]
    return texts if len(texts) == len(parts) - 1 and all(texts) else None
