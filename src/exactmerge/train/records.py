"""A site's training file: plain text with a record on each line, or JSON records. Messages never quote a record."""

import json
import re
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from exactmerge.errors import Refused, quote

Message = dict[str, Any]


class Conversation(NamedTuple):
    messages: list[Message]
    tools: list[Any] | None = None
    where: str = "a conversation"  # its file and line, for errors
    untrained: tuple[int, ...] = ()  # the messages that are marked as context only


class Flattened(str):
    """A record's text, where its turns are given beside it. Nothing shows which part of the text is an answer."""

    where: str
    field: str


Record = str | Conversation

FILE_BYTES = 1 << 30
JSON_SUFFIXES = (".jsonl", ".ndjson", ".json")
TABLE_SUFFIXES = (".csv", ".tsv", ".xlsx", ".xls", ".parquet")
CHAT_FIELDS = ("messages", "conversations")
TEXT_FIELDS = ("text", "content", *CHAT_FIELDS)
TURN_FIELDS = ("role", "from", "content", "value")
SYSTEM_FIELDS = ("system", "system_prompt")
# In the order in which they are joined to make the user's turn.
ASKING_FIELDS = ("instruction", "prompt", "context", "input", "question", "query")
ANSWER_FIELDS = ("completion", "response", "answer", "output")
# These say where a record is from. Any other field that holds text is trained on or refused.
LABELS = re.compile(
    r"(.*[_ -])?(id|uuid|guid|date|time|timestamp|url)|(created|updated)(_at)?"
    r"|meta|metadata|source|dataset|split|category|lang|language|license"
)
ROLES = {
    **{role: role for role in ("system", "developer", "user", "assistant")},
    **{role: role for role in ("tool", "function", "ipython", "observation", "environment")},  # a tool's results
    **dict.fromkeys(("gpt", "chatgpt", "model", "bot", "ai"), "assistant"),
    "human": "user",
}
# The fields by which trainers mark a turn, each with the value that keeps the turn out of the loss.
MARKS = {
    **dict.fromkeys(("weight", "train", "training", "trainable", "train_detail", "loss", "loss_mask"), False),
    "masked": True,
}
# Files that were joined with `cat` keep a byte order mark at each seam.
BETWEEN_RECORDS = re.compile(r"[\s\ufeff]*")


def read_records(path: Path, field: str | None = None, ignore: Collection[str] = ()) -> list[Record]:
    """`field` names the one JSON field to train on. `ignore` names fields of records or messages to leave out."""
    ignore = {_plain(name) for name in ignore}
    if path.suffix.lower() in TABLE_SUFFIXES:
        raise Refused(f"{path.name} is a table; save its text column as plain text or JSON Lines")
    text = _read_text(path)
    looks_like_json = re.match(r'\s*(\[\s*)?\{\s*"', text)
    if field or path.suffix.lower() in JSON_SUFFIXES or looks_like_json:
        values = _json_values(text, path.name)
        records = [_record(value, field, ignore, f"{path.name}, {place}") for place, value in values]
    else:
        records = [line.lstrip("\ufeff").strip() for line in text.split("\n")]
    if not any(records):
        raise Refused(f"{path.name} has no text to train on")
    return [record for record in records if record]


def _read_text(path: Path) -> str:
    try:
        with path.open(encoding="utf-8-sig") as file:
            text = "" if path.stat().st_size > FILE_BYTES else file.read(FILE_BYTES + 1)
            if file.read(1):
                raise Refused(f"{path.name} is over the limit of {FILE_BYTES} bytes; use the Learner with a data set")
    except OSError as error:
        raise Refused(f"cannot read {quote(str(path))}: {error.strerror}") from error
    except UnicodeDecodeError:
        raise Refused(f"{path.name} is not UTF-8 text; save it as UTF-8, uncompressed") from None
    if "\0" in text:
        raise Refused(f"{path.name} is not UTF-8 text, since it has zero bytes; save it as UTF-8")
    return text


def _json_values(text: str, name: str) -> Iterator[tuple[str, Any]]:
    """Values one after another, however they are spread over lines. An array that is the whole file is unpacked."""
    decoder, line, counted, end = json.JSONDecoder(strict=False), 1, 0, 0
    while (start := _skip_space(text, end)) < len(text):
        line, counted, first = line + text.count("\n", counted, start), start, not end
        try:
            value, end = decoder.raw_decode(text, start)
        except (ValueError, RecursionError) as error:
            cause = error.msg if isinstance(error, json.JSONDecodeError) else "it is too deep or too long"
            raise Refused(f"{name}: the record that starts on line {line} is not valid JSON ({cause})") from None
        if first and isinstance(value, list) and _skip_space(text, end) == len(text) and not _is_chat(value):
            yield from ((f"record {number}", item) for number, item in enumerate(value, 1))
        else:
            yield f"line {line}", value


def _skip_space(text: str, position: int) -> int:
    match = BETWEEN_RECORDS.match(text, position)
    return match.end() if match else position


def _is_chat(value: list[Any]) -> bool:
    return all(isinstance(turn, dict) and not {"role", "from"}.isdisjoint(map(_plain, turn)) for turn in value)


def texts_in(value: Any) -> Iterator[str]:
    """Every string in a JSON value that is not blank, but for the keys."""
    waiting = [value]
    while waiting:
        value = waiting.pop()
        if isinstance(value, str) and value.strip():
            yield value.strip()
        elif isinstance(value, dict | list):
            waiting += reversed(value.values() if isinstance(value, dict) else value)


def _plain(name: str) -> str:
    return name.strip().lower()


def _record(value: Any, field: str | None, ignore: Collection[str], where: str) -> Record:
    if not isinstance(value, dict):
        content = _content(value, ignore, where)
    elif field:
        key = field if field in value else next((key for key in value if _plain(key) == _plain(field)), None)
        if key is None:
            raise _lacks(f"field {quote(field)}", value, where)
        content = _field(key, value[key], ignore, where)
    else:
        return _whole_record({key: item for key, item in value.items() if _plain(key) not in ignore}, ignore, where)
    return _as_record(content, None, where)


def _whole_record(fields: dict[str, Any], ignore: Collection[str], where: str) -> Record:
    keys, left = {_plain(key): key for key in fields}, dict(fields)

    def take(*names: str) -> list[str | list[Message]]:
        return [_field(keys[name], left.pop(keys[name]), ignore, where) for name in names if name in keys]

    def turns(role: str, parts: list[str | list[Message]]) -> list[Message]:
        text = "\n\n".join(part for part in parts if part and isinstance(part, str))
        messages = [message for part in parts if isinstance(part, list) for message in part]
        return messages + ([{"role": role, "content": text}] if text else [])

    def present(names: tuple[str, ...]) -> list[str]:
        """Those that hold text come first: exports often give every record every column."""
        return sorted((name for name in names if name in keys), key=lambda name: not fields[keys[name]])

    bodies, answers = present(TEXT_FIELDS), present(ANSWER_FIELDS)
    body: str | list[Message]
    if answers and present(ASKING_FIELDS) and not fields.get(keys.get("text", "")):
        body = turns("user", take(*ASKING_FIELDS)) + turns("assistant", take(answers[0]))
    elif bodies:
        body = take(bodies[0])[0]
    else:
        raise _lacks("text, messages, or prompt and completion", fields, where)
    tools = None
    if isinstance(body, list):
        body = turns("user", take("history")) + body
        body = [turn for turn in turns("system", take(*SYSTEM_FIELDS)) if turn not in body] + body
        tools = _parsed(left.pop(keys.get("tools", ""), None)) or None
        if tools and not isinstance(tools, list):
            raise Refused(f"{where}: the field 'tools' must be a list")
    trained = "\n".join(texts_in(body)) if left else ""
    for key, item in left.items():
        # Any other weight may be a patient's.
        if _plain(key) in MARKS and (isinstance(mark := _mark(item), list) or mark == MARKS[_plain(key)]):
            raise Refused(
                f"{where}: the record's {quote(key)} would not be followed, since only a message can be marked as not "
                f"to be trained on. Remove the record, mark its messages, or add --ignore {quote(key)}"
            )
        # Many data sets repeat the prompt beside the whole text.
        if not LABELS.fullmatch(_plain(key)) and any(text not in trained for text in texts_in(item)):
            raise Refused(
                f"{where}: the text in the field {quote(key)} would not be trained on. Move it into the record's "
                f"text or messages, or leave it out with --ignore {quote(key)}"
            )
    if isinstance(body, str) and any(left.get(keys.get(name, "")) for name in (*ANSWER_FIELDS, *CHAT_FIELDS)):
        body = Flattened(body)
        body.where, body.field = where, keys[bodies[0]]
    return _as_record(body, tools, where)


def _as_record(body: str | list[Message], tools: list[Any] | None, where: str) -> Record:
    if isinstance(body, str) or not body:
        return body if isinstance(body, str) else ""
    untrained = tuple(number for number, message in enumerate(body) if _is_untrained(message, where))
    messages = [{key: value for key, value in message.items() if _plain(key) not in MARKS} for message in body]
    return Conversation(messages, tools, where, untrained)


def _is_untrained(message: Message, where: str) -> bool:
    marks = {key: _mark(value) for key, value in message.items() if _plain(key) in MARKS}
    for key, value in marks.items():
        if value not in (0, 1):
            raise Refused(
                f"{where}: a message's {quote(key)} must be 0 or 1, or true or false, since a turn is trained on "
                f"whole or not at all. If the field means something else, leave it out with --ignore {quote(key)}"
            )
    return any(value == MARKS[_plain(key)] for key, value in marks.items())


def _mark(value: Any) -> Any:
    """A spreadsheet writes FALSE, and as text."""
    return _parsed(value.lower()) if isinstance(value, str) else value


def _lacks(wanted: str, fields: dict[str, Any], where: str) -> Refused:
    return Refused(
        f"{where}: the record has no {wanted}. Its fields are {quote(list(fields))}; choose one with --field"
    )


def _history(value: Any) -> Any:
    """Earlier turns, which some data sets give as pairs of a question and its answer."""
    if isinstance(value, list) and all(isinstance(pair, list) and len(pair) == 2 for pair in value):
        roles = ("user", "assistant")
        return [{"role": role, "content": text} for pair in value for role, text in zip(roles, pair, strict=True)]
    return value


def _parsed(value: Any) -> Any:
    """Tools and their arguments are often JSON within a string, and chat templates take them as values."""
    try:
        return json.loads(value) if isinstance(value, str) else value
    except (ValueError, RecursionError):
        return value


def _field(key: str, value: Any, ignore: Collection[str], where: str) -> str | list[Message]:
    name = _plain(key)
    # A table's cell holds a list as text.
    if name in (*CHAT_FIELDS, "history") and isinstance(value, str) and re.match(r"\s*\[\s*[\[\]{]", value):
        value = _parsed(value)
        if isinstance(value, str):
            raise Refused(f"{where}: the field {quote(key)} holds a list as text that is not JSON; save it as JSON")
    return _content(_history(value) if name == "history" else value, ignore, where, f" in the field {quote(key)}")


def _content(value: Any, ignore: Collection[str], where: str, within: str = "") -> str | list[Message]:
    if value is None or isinstance(value, str):
        return (value or "").strip()
    if isinstance(value, list) and _is_chat(value):
        return [_message(turn, ignore, where) for turn in value]
    found = "a list whose items have no 'role'" if isinstance(value, list) else type(value).__name__
    raise Refused(f"{where}: expected text or a list of messages{within}, and found {found}")


def _message(turn: Message, ignore: Collection[str], where: str) -> Message:
    rest = {key: value for key, value in turn.items() if value is not None and _plain(key) not in ignore}
    for key in [key for key in rest if _plain(key) in TURN_FIELDS]:
        if _plain(key) not in rest:
            rest[_plain(key)] = rest.pop(key)
    role = rest.pop("role" if "role" in rest else "from", None)
    content = rest.pop("content" if "content" in rest else "value", "")
    if isinstance(content, list) and all(isinstance(p, dict) and isinstance(p.get("text"), str) for p in content):
        content = "".join(part["text"] for part in content)
    if not isinstance(role, str) or not isinstance(content, str):
        raise Refused(f"{where}: each message needs a role, and its 'content' must be text")
    for call in calls if isinstance(calls := rest.get("tool_calls"), list) else ():
        if isinstance(call, dict) and isinstance(function := call.get("function"), dict) and "arguments" in function:
            function["arguments"] = _parsed(function["arguments"])
    return {"role": ROLES.get(_plain(role), role), "content": content.strip(), **rest}
