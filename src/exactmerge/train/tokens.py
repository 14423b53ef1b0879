"""Records as tokens. All of a record's text reaches the model, or the record is refused."""

import json
import re
from collections.abc import Sequence
from os.path import commonprefix
from typing import Any, NamedTuple

from jinja2 import TemplateError

from exactmerge.errors import Refused, quote
from exactmerge.train.records import LABELS, Conversation, Message, Record, texts_in

IGNORED = -100  # the label that transformers leaves out of the loss
TAG = re.compile(r"</?\w+>")  # Templates take a message apart at tags such as <think>, and space the parts anew.
Span = tuple[int, int]  # of characters


class Piece(NamedTuple):
    tokens: list[int]
    labels: list[int]
    record: int  # its position among the records

    @property
    def predicted(self) -> int:
        return sum(label != IGNORED for label in self.labels[1:])


def tokenize(records: Sequence[Record], tokenizer: Any, length: int, completions_only: bool = False) -> list[Piece]:
    """A record of more than `length` tokens is cut into pieces that share one token, so every token is predicted.

    With `completions_only`, a conversation's loss covers only the assistant's turns. Plain text is covered whole.
    """
    pieces = []
    for number, record in enumerate(records):
        tokens, labels = _encode(record, tokenizer, completions_only)
        for start in range(0, len(tokens) - 1, length - 1):
            piece = Piece(tokens[start : start + length], labels[start : start + length], number)
            pieces += [piece] if piece.predicted else []
    if not pieces:
        raise Refused(f"no record has {'an answer' if completions_only else 'two tokens'}, so nothing can be predicted")
    return pieces


def _encode(record: Record, tokenizer: Any, completions_only: bool) -> tuple[list[int], list[int]]:
    templated, answers = bool(tokenizer.chat_template) and not isinstance(record, str), None
    if isinstance(record, str):
        text = record
    elif templated:
        text = _render(record, tokenizer)
        _check_whole(record, text, tokenizer)
        answers = _answers(record, text, tokenizer) if completions_only else None
    else:
        text, spans = _join(record)
        answers = spans if completions_only else None
    # JSON can spell half of a surrogate pair, which tokenizers reject.
    text = text.encode(errors="replace").decode()
    encoded = tokenizer(text, add_special_tokens=not templated, return_offsets_mapping=bool(answers), verbose=False)
    tokens, offsets = encoded.input_ids, encoded.get("offset_mapping", [])
    if answers and len(offsets) != len(tokens):
        raise Refused("the model's tokenizer cannot say where an answer starts, so the loss must cover every token")
    if not templated and tokenizer.eos_token_id is not None and tokens[-1:] != [tokenizer.eos_token_id]:
        tokens.append(tokenizer.eos_token_id)
        offsets.append((len(text) - 1, len(text)))
    if answers is None:
        return tokens, tokens
    labels = [IGNORED] * len(tokens)
    for position, (start, end) in enumerate(offsets):
        if any(start < last and first < end for first, last in answers):
            labels[position] = tokens[position]
    return tokens, labels


def _other_fields(message: Message) -> list[str]:
    """Those with text beside the content, such as reasoning and tool calls."""
    names = (name for name in message if name not in ("role", "content", "name", "type"))
    return [name for name in names if not LABELS.fullmatch(name) and any(texts_in(message[name]))]


def _join(chat: Conversation) -> tuple[str, list[Span]]:
    """For a model with no chat template: the text, and where the assistant speaks."""
    text, answers = json.dumps(chat.tools, ensure_ascii=False) + "\n" if chat.tools else "", []
    for message in chat.messages:
        start = len(text)
        for part in filter(None, (message[name] for name in (*_other_fields(message), "content"))):
            text += (part if isinstance(part, str) else json.dumps(part, ensure_ascii=False)) + "\n"
        answers += [(start, len(text) - 1)] if message["role"] == "assistant" else []
    return text[:-1], answers


def _render(chat: Conversation, tokenizer: Any, prompt: bool = False) -> str:
    try:
        options = {"tools": chat.tools, "add_generation_prompt": prompt}
        return str(tokenizer.apply_chat_template(chat.messages, tokenize=False, **options))
    except (TemplateError, TypeError, ValueError) as error:
        raise Refused(f"{chat.where}: the model's chat template does not take this conversation: {error}") from error


def _check_whole(chat: Conversation, text: str, tokenizer: Any) -> None:
    """A template writes the fields that it knows, and passes over the rest in silence."""

    def need(field: str, without: Conversation) -> None:
        try:
            if _render(without, tokenizer) != text:
                return
        except Refused:
            return
        raise Refused(
            f"{chat.where}: the model's chat template drops the field {quote(field)}. Move its text into a "
            f"message's content, or leave it out with --ignore {quote(field)}"
        )

    if chat.tools:
        need("tools", chat._replace(tools=None))
    for number, message in enumerate(chat.messages):
        if not all(_is_in(part.strip(), text) for part in TAG.split(message["content"])):
            raise Refused(
                f"{chat.where}: the model's chat template drops content of message {number + 1}, whose role is "
                f"{quote(message['role'], 30)}. Move that text to another message, or remove it"
            )
        for field in _other_fields(message):
            messages = list(chat.messages)
            messages[number] = {name: value for name, value in message.items() if name != field}
            need(field, chat._replace(messages=messages))


def _is_in(part: str, text: str) -> bool:
    return part in text or any(json.dumps(part, ensure_ascii=plain)[1:-1] in text for plain in (False, True))


def _answers(chat: Conversation, text: str, tokenizer: Any) -> list[Span]:
    """From where the model would start to write each of the assistant's turns, to the token that ends it."""
    spans = []
    for number, message in enumerate(chat.messages):
        if message["role"] == "assistant":
            before, through = (chat._replace(messages=chat.messages[:count]) for count in (number, number + 1))
            prompt = _render(before, tokenizer, prompt=True) if number else ""
            start = len(commonprefix([text, prompt]))  # noqa: RUF071  These are not paths.
            if text.startswith(so_far := _render(through, tokenizer)):
                end = len(so_far)
            else:  # Some templates write the last turn in a way of its own. They still end each turn alike.
                ending = so_far.rstrip()[-len(tokenizer.eos_token or " ") :]
                end = text.find(ending, start + len(message["content"])) + len(ending)
            spans.append((start, end))
    return spans
