"""Records as tokens. All of a record's text reaches the model, or the record is refused."""

import copy
import functools
import json
import operator
import re
import sys
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from jinja2 import TemplateError

from exactmerge.errors import Refused, quote
from exactmerge.train.data.answers import TAG, Answers, Span
from exactmerge.train.data.formatted import dated, unformatted
from exactmerge.train.data.records import (
    ROLES,
    Conversation,
    Flattened,
    Labelled,
    Message,
    Place,
    Record,
    is_figure,
    is_label,
    prose_in,
    texts_in,
    unfollowed,
)
from exactmerge.train.data.thinking import CLOSE, OPEN, going_on_from
from exactmerge.train.data.tool_calls import written

IGNORED = -100  # the label that transformers leaves out of the loss


class Piece(NamedTuple):
    tokens: list[int]
    labels: list[int]
    record: int  # its position among the records
    is_long: bool = False  # It is over the length, since its prompt is. So it shares no pass through the model.
    label: int | None = None  # its class, which a classifier predicts in place of the `labels`

    @property
    def predicted(self) -> int:
        return sum(label != IGNORED for label in self.labels[1:]) if self.label is None else 1


class Question(NamedTuple):
    """A conversation up to its last answer."""

    tokens: list[int]
    answer: str
    where: str


def question_of(record: Record, tokenizer: Any, ending: tuple[str, str] = ("", "")) -> Question:
    """The second text of `ending` takes the place of the first, at the end of the prompt."""
    if isinstance(record, str):
        raise Refused("plain text has no answer to compare with; give conversations, or prompts and completions")
    record = _unformatted(record, tokenizer)
    *asked, last = record.messages
    if not (asked and last["role"] == "assistant" and last["content"]):
        raise Refused(f"{record.where}: it does not end with an answer in text, so there is none to compare with")
    chat, templated = record._replace(messages=asked), bool(tokenizer.chat_template)
    text = _render(tokenizer, chat, prompt=True) if templated else _join(chat)[0] + "\n"
    if text.endswith(ending[0]):
        text = text.removesuffix(ending[0]) + ending[1]
    tokens, _ = _tokens(text, tokenizer, templated, located=False)
    if not templated and tokens[-1] == tokenizer.eos_token_id:
        tokens.pop()
    return Question(tokens, last["content"].encode(errors="replace").decode(), record.where)


def tokenize(
    records: Sequence[Record], tokenizer: Any, length: int, completions_only: bool = False, most: int = sys.maxsize
) -> list[Piece]:
    """A record of more than `length` tokens is cut into pieces that share one token, so every token is predicted.

    With `completions_only`, a conversation's loss covers only the assistant's turns. Plain text is covered whole.
    An answer that is marked as not to be trained on is never covered.
    A prompt acts only through its answer, so it is never cut. It is refused if the model takes only `most` tokens.
    """
    pieces, render = [], functools.partial(_render, tokenizer)
    answers = Answers(render, lambda text: _tokens(text, tokenizer, True, True)[1], tokenizer.eos_token)
    for number, record in enumerate(records):
        tokens, labels = _encode(record, tokenizer, answers, completions_only)
        for start, end in _cuts(labels, length, most, "" if isinstance(record, str) else record.where):
            pieces.append(Piece(tokens[start:end], labels[start:end], number, end - start > length))
    if not pieces:
        raise Refused(f"no record has {'an answer' if completions_only else 'two tokens'}, so nothing can be predicted")
    return pieces


def _cuts(labels: list[int], length: int, most: int, where: str) -> Iterator[tuple[int, int]]:
    """Each piece begins at the last token that the one before predicted, since later ones had no effect there."""
    predicted, start = [at for at, label in enumerate(labels) if label != IGNORED], 0
    while predicted and start < predicted[-1]:
        first, end = predicted[bisect_right(predicted, start)], start + length
        if first - start >= most:
            raise Refused(f"{where}: a prompt has {first - start:,} tokens, and the model takes {most:,}; shorten it")
        if first >= end:
            end = predicted[bisect_left(predicted, min(first + length, start + most)) - 1] + 1
        yield start, end
        start = predicted[bisect_left(predicted, end) - 1]


def _encode(record: Record, tokenizer: Any, answers: Answers, completions_only: bool) -> tuple[list[int], list[int]]:
    if isinstance(record, Labelled) and not record.is_only_text:
        raise Refused(
            f"{record.where}: its label would not be trained on, since the model is no classifier. For one, give "
            "--task text-classification to `model create` or `simulate`. To learn the text alone, add --ignore 'label'"
        )
    if isinstance(record, Flattened) and completions_only:
        raise Refused(
            f"{record.where}: --completions-only cannot find the answer within the field {quote(record.field)}. To "
            f"train on the turns beside it, add --ignore {quote(record.field)}"
        )
    if isinstance(record, str):
        tokens, _ = _tokens(record, tokenizer, templated=False, located=False)
        return tokens, tokens
    record = _unformatted(record, tokenizer)
    _check_figures(record, tokenizer)
    numbers = [number for number in _picked(record, completions_only) if not _is_empty(record.messages[number])]
    if tokenizer.chat_template:
        text = _render(tokenizer, record)
        _check_whole(record, text, tokenizer)
        tokens, offsets = _chat_tokens(record, text, tokenizer, located=bool(numbers))
        turns = answers.find(record, text, offsets, numbers) if numbers else []
        if completions_only and len(record.messages) - 1 in numbers and answers.next_role_stops:
            stop = _stop_after(record, tokenizer, answers)
            tokens += [] if stop in tokens[turns[-1].stop - 1 :] else [stop]
            turns[-1] = range(turns[-1].start, len(tokens))
        picked = {position for turn in turns for position in turn}
    else:
        text, spans = _join(record)
        tokens, offsets = _tokens(text, tokenizer, templated=False, located=bool(numbers))
        spans = [spans[number] for number in numbers]
        picked = {at for at, (start, end) in enumerate(offsets) if any(start < b and a < end for a, b in spans)}
    return tokens, [token if (at in picked) == completions_only else IGNORED for at, token in enumerate(tokens)]


def _unformatted(chat: Conversation, tokenizer: Any) -> Conversation:
    return unformatted(chat, tokenizer, functools.partial(_by_template, tokenizer)) if tokenizer.chat_template else chat


def _stop_after(chat: Conversation, tokenizer: Any, answers: Answers) -> int:
    """The token that would stop the last answer if the conversation went on."""
    role = "tool" if chat.messages[-1].get("tool_calls") else "user"
    longer = chat._replace(messages=[*chat.messages, {"role": role, "content": "word"}])
    text = _render(tokenizer, longer)
    tokens, offsets = _tokens(text, tokenizer, templated=True, located=True)
    return tokens[answers.find(longer, text, offsets, [len(chat.messages) - 1])[0][-1]]


def _picked(chat: Conversation, completions_only: bool) -> list[int]:
    """The answers that alone are in the loss with `completions_only`, and alone are left out of it otherwise."""
    roles = [message["role"] for message in chat.messages]
    if completions_only:
        if unknown := [role for role in roles if role not in ROLES.values()]:
            raise Refused(
                f"{chat.where}: --completions-only cannot tell whether the role {quote(unknown[0], 30)} is the "
                "model's. Name each turn's role system, user, assistant or tool"
            )
        return [number for number, role in enumerate(roles) if role == "assistant" and number not in chat.untrained]
    if others := [number for number in chat.untrained if roles[number] != "assistant"]:
        raise Refused(
            f"{chat.where}: message {others[0] + 1} is no answer and is marked as not to be trained on. Add "
            "--completions-only, or name the mark's field with --ignore"
        )
    return list(chat.untrained)


def _tokens(text: str, tokenizer: Any, templated: bool, located: bool) -> tuple[list[int], list[Span]]:
    # JSON can spell half of a surrogate pair, which tokenizers reject.
    text = text.encode(errors="replace").decode()
    options = {"return_offsets_mapping": located, "return_special_tokens_mask": not templated, "verbose": False}
    encoded = tokenizer(text, add_special_tokens=not templated, **options)
    tokens, offsets = encoded.input_ids, encoded.get("offset_mapping", [])
    if located and len(offsets) != len(tokens):
        raise Refused("the model's tokenizer cannot say where an answer starts, so the loss must cover every token")
    if not templated:
        once = _marked_once(tokens, encoded.special_tokens_mask)
        tokens, offsets = tokens[once], offsets[once]
    if not templated and tokenizer.eos_token_id is not None and tokens[-1:] != [tokenizer.eos_token_id]:
        tokens.append(tokenizer.eos_token_id)
        offsets.append((len(text) - 1, len(text)))
    return tokens, offsets


def _marked_once(tokens: list[int], is_added: list[int]) -> slice:
    """Leaves out the tokens that the tokenizer adds at either end, if the text has them there already."""
    if all(is_added):
        return slice(None)
    start, end = is_added.index(0), len(tokens) - is_added[::-1].index(0)
    lead, own, tail = tokens[:start], tokens[start:end], tokens[end:]
    return slice(start if own[:start] == lead else 0, end if own[len(own) - len(tail) :] == tail else None)


def _chat_tokens(chat: Conversation, text: str, tokenizer: Any, located: bool) -> tuple[list[int], list[Span]]:
    """Where an empty block for reasoning is ordinary text, its `></` can be one token, which no prompt ends with."""
    whole = _tokens(text, tokenizer, templated=True, located=located)
    prompt = _prompt_of(tokenizer, chat) if OPEN + CLOSE in text else None
    if not (prompt and prompt.endswith(OPEN) and text.startswith(prompt + CLOSE)):
        return whole
    asked, offsets = _tokens(prompt, tokenizer, templated=True, located=located)
    if whole[0][: len(asked)] == asked:
        return whole
    rest, later = _tokens(text.removeprefix(prompt), tokenizer, templated=True, located=located)
    return asked + rest, offsets + [(len(prompt) + start, len(prompt) + end) for start, end in later]


def _other_fields(message: Message) -> list[str]:
    """Those with text beside the content, such as reasoning and tool calls."""
    names = (name for name in message if name not in ("role", "content", "name", "type"))
    return [name for name in names if not is_label(name, message[name]) and any(texts_in(message[name]))]


def _is_empty(message: Message) -> bool:
    return not (message["content"] or _other_fields(message))


def _join(chat: Conversation) -> tuple[str, list[Span]]:
    """For a model with no chat template: the text, and where each message is."""
    text, spans = json.dumps(chat.tools, ensure_ascii=False) + "\n" if chat.tools else "", []
    for message in chat.messages:
        start = len(text)
        for part in filter(None, (message[name] for name in (*_other_fields(message), "content"))):
            text += (part if isinstance(part, str) else json.dumps(part, ensure_ascii=False)) + "\n"
        spans.append((start, len(text) - 1))
    return text[:-1], spans


def _render(tokenizer: Any, chat: Conversation, prompt: bool = False) -> str:
    text = _by_template(tokenizer, chat, prompt)
    return text if prompt or not (asked := _prompt_of(tokenizer, chat)) else going_on_from(asked, text)


def _prompt_of(tokenizer: Any, chat: Conversation) -> str | None:
    """What asks for the answer that the conversation ends with, if anything does."""
    roles = [message["role"] for message in chat.messages[-2:]]
    if roles[0] != "assistant" == roles[-1]:
        with suppress(Refused):
            return _by_template(tokenizer, chat._replace(messages=chat.messages[:-1]), True)
    return None


def _by_template(tokenizer: Any, chat: Conversation, prompt: bool) -> str:
    def render(messages: list[Message]) -> str:
        try:
            options = {"tools": chat.tools, "add_generation_prompt": prompt}
            options |= {} if chat.thinks is None else {"enable_thinking": chat.thinks}
            return dated(str(tokenizer.apply_chat_template(messages, tokenize=False, **options)), chat.dates)
        except (TemplateError, TypeError, ValueError) as error:
            cause = f"the model's chat template does not take this conversation: {error}"
            raise Refused(f"{chat.where}: {cause}") from error

    return written(chat.messages, render)


def _check_figures(chat: Conversation, tokenizer: Any) -> None:
    """A message's number or truth value passes only if the template reads that field."""
    for field in dict.fromkeys(name for each in chat.messages for name in each if is_figure(name, each[name])):
        if not (tokenizer.chat_template and re.search(rf"[.'\"]{re.escape(field)}\b", str(tokenizer.chat_template))):
            raise unfollowed(field, chat.where)


def _check_whole(chat: Conversation, text: str, tokenizer: Any) -> None:
    """A template writes the fields that it knows, and passes over the rest in silence."""

    def need(field: str, without: Conversation) -> None:
        try:
            if _render(tokenizer, without) != text:
                return
        except Refused:
            return
        raise Refused(
            f"{chat.where}: the model's chat template drops the field {quote(field)}. Leave it out "
            f"with --ignore {quote(field)}"
        )

    if chat.tools:
        need("tools", chat._replace(tools=None))
    for number, message in enumerate(chat.messages):
        if not all(_is_in(part.strip(), text) for part in TAG.split(message["content"])[::2]):
            raise Refused(
                f"{chat.where}: the model's chat template drops content of message {number + 1}, whose role is "
                f"{quote(message['role'], 30)}. Give that message another role, or remove it"
            )
        for field in _other_fields(message):
            messages = list(chat.messages)
            messages[number] = {name: value for name, value in message.items() if name != field}
            need(field, chat._replace(messages=messages))
    if place := _dropped(chat, text, tokenizer):
        what = "a name or description in 'tools'"
        if place[0] == "messages":
            what = f"text in the field {quote(place[2])} of message {place[1] + 1}"
        raise Refused(
            f"{chat.where}: the model's chat template drops {what}. Give that text in a form that the template "
            "writes, such as one tool call in each message, or remove it"
        )


def _dropped(chat: Conversation, text: str, tokenizer: Any) -> Place | None:
    """A string that has no effect on the text. That it occurs there shows nothing, since a turn may repeat another."""
    parts = {"messages": chat.messages, "tools": chat.tools}
    places = [
        place
        for place in prose_in(parts)
        if (place[2] not in ("role", "name") if place[0] == "messages" else place[-1] in ("name", "description"))
    ]

    def pinned(pins: dict[Place, str]) -> str:
        changed: Any = copy.deepcopy(parts)
        for (*path, last), pin in pins.items():
            functools.reduce(operator.getitem, path, changed)[last] += pin
        try:
            return _render(tokenizer, chat._replace(**changed))
        except Refused:
            return ""

    pins = {place: f"qz7text{number}zq" for number, place in enumerate(places)}
    all_pinned = pinned(pins)  # One rendering settles most. A template may also act on a string without writing it.
    return next((place for place, pin in pins.items() if pin not in all_pinned and pinned({place: pin}) == text), None)


def _is_in(part: str, text: str) -> bool:
    return part in text or any(json.dumps(part, ensure_ascii=plain)[1:-1] in text for plain in (False, True))
