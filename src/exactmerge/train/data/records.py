"""A site's training file: plain text with a record on each line, or JSON records. Messages never quote a record."""

import json
import re
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from exactmerge.errors import Refused, quote
from exactmerge.train.data import nulls
from exactmerge.train.data.tables import separator_of
from exactmerge.train.data.tool_calls import objects_in, parsed, with_calls_read

Message = dict[str, Any]
Place = tuple[Any, ...]  # within a JSON value


class Conversation(NamedTuple):
    messages: list[Message]
    tools: list[Any] | None = None
    where: str = "a conversation"  # its file and line, for errors
    untrained: tuple[int, ...] = ()  # the messages that are marked as context only
    # Of a prompt that has been through the chat template: the dates that it wrote, and its `enable_thinking`.
    dates: tuple[str, ...] = ()
    thinks: bool | None = None


class Flattened(str):
    """A record's text, where its turns are given beside it. Nothing shows which part of the text is an answer."""

    where: str
    field: str


class Labelled(str):
    """A classifier's record: a text, with its class beside it."""

    where: str
    label: str
    is_only_text: bool  # The label is empty or in the text, so a language model loses nothing without it.


Record = str | Conversation

FILE_BYTES = 1 << 30
JSON_SUFFIXES = (".jsonl", ".ndjson", ".json")
TABLE_SUFFIXES = (".csv", ".tsv", ".xlsx", ".xls", ".parquet")
FROM_A_TABLE = "make JSON Lines of the columns that you choose with `exactmerge records`"
NOT_JSON = (
    ". If each line is a text to train on, name the file .txt, or add --lines to a command. If it is a table, "
    + FROM_A_TABLE
)
CHAT_FIELDS = ("messages", "conversations")
TEXT_FIELDS = ("text", "content", *CHAT_FIELDS)
TURN_FIELDS = ("role", "from", "content", "value")
SYSTEM_FIELDS = ("system", "system_prompt")
# In the order in which they are joined to make the user's turn.
ASKING_FIELDS = ("instruction", "prompt", "context", "input", "question", "query")
ANSWER_FIELDS = ("completion", "response", "answer", "output")
# These say where a record is from. Any other field that holds text is trained on or refused.
LABEL_WORDS = "id|uuid|guid|date|time|timestamp|url"
LABELS = re.compile(
    rf"{LABEL_WORDS}|(created|updated)(_at)?|meta|metadata|source|dataset|split|category|lang|language|license"
    r"|idx|index|__index_level_\d+__"
)
# So may `visit_date`, but not `treatment_to_date`. What they hold tells them apart.
LABEL_ENDINGS = re.compile(rf".*[_ -]({LABEL_WORDS})")
CODE_OR_ADDRESS = re.compile(r"[!-~]+|\w+://\S+")
LETTERS_OF_A_DATE, LETTERS_OF_A_BLANK = 48, 16  # with its weekday and zone; and such as "not recorded"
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
MEASURES = ("weight", "loss")  # Of a whole record, any number but 0 may be a patient's or a statistic.
PAIR_FIELDS = (*ASKING_FIELDS, *ANSWER_FIELDS)
TURNS_FIELDS = (*CHAT_FIELDS, "history", *PAIR_FIELDS)
FIELDS_LISTED = 12  # An object with more may have a key for each patient.
BY_CHANCE = 30  # A text of up to so many characters may occur in another by chance.
# What may follow the answer at the end of a flattened record: a stop, and a template's markers.
AFTER_ANSWER = r"(?:[\s.\u3002\"'}]|<[^<>]*>|\[/?[A-Z_]+\]|#+ ?End)*\Z"
# Files that were joined with `cat` keep a byte order mark at each seam.
BETWEEN_RECORDS = re.compile(r"[\s\ufeff]*")
_SIMPLE = r'(?:"(?:[^"\\\n]|\\.)*+"|null|{})'
_OBJECT = r'[\s\[]*\{\s*"'
# Editors add `.txt` to any name. As text, such records would be trained on with all their fields.
JSON_START = re.compile(rf"(?:\s*(?:null|{{}})\s)*+{_OBJECT}|\s*\[\s*{_SIMPLE}\s*(?:,|\]\s*\Z)")
END_OF_LINE = re.compile(r"[ \t]*(?:\n|\Z)")


class _Number(float):
    """Keeps its spelling, since a dose of 4.50 is learnt as it was written."""

    def __init__(self, text: str) -> None:
        self.text = text


_Number.__name__ = "float"  # JMESPath knows a type by its name.


def read_records(
    path: Path, field: str | None = None, ignore: Collection[str] = (), lines: bool = False, ended_lines: bool = False
) -> list[Record]:
    """`field` names the one JSON field to train on. `ignore` names fields of records or messages to leave out.

    `lines` reads the file as if it were named `.txt`. `ended_lines` leaves out whatever follows the last line break.
    """
    records = records_of(read_values(path, field, lines, ended_lines), field, ignore)
    if not any(records):
        raise Refused(f"{path.name} has no text to train on")
    return [record for record in records if record]


def read_values(
    path: Path, field: str | None = None, lines: bool = False, ended_lines: bool = False
) -> Iterator[tuple[str, Any]]:
    """Each JSON value or line of text, after its place in the file."""
    if (suffix := path.suffix.lower()) in TABLE_SUFFIXES:
        raise Refused(f"{path.name} is a table; {FROM_A_TABLE}")
    text, name = _read_text(path, ended_lines), path.name
    is_json = field or suffix in JSON_SUFFIXES or JSON_START.match(text)
    if is_json or not (lines or suffix == ".txt"):
        advice = "" if is_json else NOT_JSON
        return ((f"{name}, {place}", value) for place, value in _json_values(text, name, field, advice))
    if separator := separator_of(text):
        raise Refused(
            f"{name} looks like a table, with {separator} between its columns, and all of them would be trained on; "
            + FROM_A_TABLE
        )
    return ((f"{name}, line {number}", line.lstrip("\ufeff")) for number, line in enumerate(text.split("\n"), 1))


def _read_text(path: Path, ended_lines: bool) -> str:
    try:
        with path.open("rb") as file:
            data = None if path.stat().st_size > FILE_BYTES else file.read(FILE_BYTES + 1)
        if data is None or len(data) > FILE_BYTES:
            raise Refused(f"{path.name} is over the limit of {FILE_BYTES} bytes; use the Learner with a data set")
        data = data[: data.rfind(b"\n") + 1] if ended_lines else data
        text = data.decode("utf-8-sig").replace("\r\n", "\n").replace("\r", "\n")
    except OSError as error:
        raise Refused(f"cannot read {quote(str(path))}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise Refused(f"{path.name} is not UTF-8 text, from line {line}; save it as UTF-8, uncompressed") from None
    if "\0" in text:
        raise Refused(f"{path.name} is not UTF-8 text, since it has zero bytes; save it as UTF-8")
    return text


def _json_values(text: str, name: str, field: str | None, advice: str) -> Iterator[tuple[str, Any]]:
    """Values one after another, however they are spread over lines. An array that is the whole file is unpacked."""
    line, counted, end = 1, 0, 0
    while (start := _skip_space(text, end)) < len(text):
        line, counted, first = line + text.count("\n", counted, start), start, not end
        try:
            value, end = DECODER.raw_decode(text, start)
            if not (isinstance(value, dict | list) or END_OF_LINE.match(text, end)):  # as in a table's quoted cells
                raise json.JSONDecodeError("Extra data", text, end)
        except json.JSONDecodeError as error:
            is_array = first and text[start] == "["
            what = "the array" if is_array else f"the record that starts on line {line}"
            cause = f"{error.msg.removesuffix(' at')} at line {error.lineno}, column {error.colno}"
            raise Refused(f"{name}: {what} is not valid JSON ({cause}){advice}") from None
        except (ValueError, RecursionError):
            raise Refused(
                f"{name}: what starts on line {line} is not valid JSON (it is too deep or too long)"
            ) from None
        is_the_file = first and isinstance(value, list) and _skip_space(text, end) == len(text)
        if is_the_file and (field or not _is_one_conversation(value)):
            yield from ((f"record {number}", item) for number, item in enumerate(value, 1))
        else:
            yield f"line {line}", value


def _constant(name: str) -> _Number | None:
    """NaN is how Python writes a table's empty cell."""
    return None if name == "NaN" else _Number(name)


DECODER = json.JSONDecoder(strict=False, parse_float=_Number, parse_constant=_constant)


def as_written(value: Any) -> Any:
    """Where text is expected, a table's cell may hold a number or a truth value."""
    if isinstance(value, _Number):
        return value.text
    return json.dumps(value) if isinstance(value, int | float) else value


def _skip_space(text: str, position: int) -> int:
    match = BETWEEN_RECORDS.match(text, position)
    return match.end() if match else position


def _is_chat(value: list[Any]) -> bool:
    return all(isinstance(turn, dict) and not {"role", "from"}.isdisjoint(map(_plain, turn)) for turn in value)


def _is_one_conversation(items: list[Any]) -> bool:
    """Records can have a column `from` or `role` too, so some item must be a known speaker's turn."""
    turns = ({_plain(key): value for key, value in item.items()} for item in items)
    return _is_chat(items) and any(
        _plain(str(turn.get("role", turn.get("from")))) in ROLES and ("content" in turn or "value" in turn)
        for turn in turns
    )


def is_label(name: str, value: Any) -> bool:
    return bool(LABELS.fullmatch(name) or (LABEL_ENDINGS.fullmatch(name) and not any(map(_is_prose, texts_in(value)))))


def _is_prose(text: str) -> bool:
    most = LETTERS_OF_A_DATE if any(map(str.isdigit, text)) else LETTERS_OF_A_BLANK
    return not CODE_OR_ADDRESS.fullmatch(text) and sum(map(str.isalpha, text)) > most


def texts_in(value: Any) -> Iterator[str]:
    """Every string in a JSON value that is not blank, but for the keys."""
    return (leaf.strip() for leaf in _leaves(value) if isinstance(leaf, str) and leaf.strip())


def _leaves(value: Any) -> Iterator[Any]:
    waiting = [value]
    while waiting:
        value = waiting.pop()
        if isinstance(value, dict | list):
            waiting += reversed(value.values() if isinstance(value, dict) else value)
        else:
            yield value


def prose_in(value: Any) -> Iterator[Place]:
    """The keys and positions that lead to each string that is not blank, a label or a kind."""
    waiting: list[tuple[Place, Any]] = [((), value)]
    while waiting:
        place, value = waiting.pop()
        if isinstance(value, str) and value.strip():
            yield place
        elif isinstance(value, list):
            waiting += [((*place, at), item) for at, item in enumerate(value)]
        elif isinstance(value, dict):
            waiting += [
                ((*place, key), item) for key, item in value.items() if key != "type" and not is_label(key, item)
            ]


def _plain(name: str) -> str:
    return name.strip().lower()


def key_in(value: Any, field: str) -> str | None:
    """As a JSON object spells this field."""
    if not isinstance(value, dict):
        return None
    return field if field in value else next((key for key in value if _plain(key) == _plain(field)), None)


def records_of(values: Iterable[tuple[str, Any]], field: str | None, ignore: Collection[str]) -> list[Record]:
    """One for each of a file's values, which follow their places in it."""
    ignore, records, calls = {_plain(name) for name in ignore}, [], []
    for where, value in values:
        records.append(record := _record_of(value, field, ignore, where))
        if isinstance(record, Conversation) and (objects := list(objects_in(record.messages, record.tools))):
            fields = value if isinstance(value, dict) else {"messages": value}
            is_padded = nulls.is_padded(fields.values(), fields.get(key_in(fields, "tools")))
            calls += [nulls.Call(*each, where, is_padded) for each in objects]
    nulls.remove_padding(calls, nulls.IGNORE_WORD in ignore)
    return records


def record_of(value: Any, field: str | None, ignore: Collection[str], where: str) -> Record:
    """As if it were a file by itself."""
    return records_of([(where, value)], field, ignore)[0]


def _record_of(value: Any, field: str | None, ignore: Collection[str], where: str) -> Record:
    if field and value and isinstance(value, list):
        raise Refused(f"{where}: the record is a list, so it has no field {quote(field)}; give one array, or none")
    if not isinstance(value, dict):
        content = _content(value, ignore, where)
    elif field:
        if (key := key_in(value, field)) is None:
            raise _lacks(f"field {quote(field)}", value, where)
        content = _field(key, value[key], ignore, where)
        _check_marks({name: item for name, item in value.items() if name != key}, ignore, where)
    else:
        return _whole_record({key: item for key, item in value.items() if _plain(key) not in ignore}, ignore, where)
    return _as_record(content, None, where)


def _whole_record(fields: dict[str, Any], ignore: Collection[str], where: str) -> Record:
    fields = {key: as_written(item) if _plain(key) in PAIR_FIELDS else item for key, item in fields.items()}
    keys, left = {_plain(key): key for key in fields}, dict(fields)

    def take(*names: str) -> list[str | list[Message]]:
        return [_field(keys[name], left.pop(keys[name]), ignore, where) for name in names if name in keys]

    def turns(role: str, parts: list[str | list[Message]]) -> list[Message]:
        text = "\n\n".join(part for part in parts if part and isinstance(part, str))
        messages = [message for part in parts if isinstance(part, list) for message in part]
        return messages + ([{"role": role, "content": text}] if text else [])

    def present(names: tuple[str, ...]) -> list[str]:
        """Those that hold text come first: exports often give every record every column."""
        return sorted((name for name in names if name in keys), key=lambda name: not holds_text(name))

    def holds_text(*names: str) -> bool:
        values = (fields[keys[name]] for name in names if name in keys)
        return any(value.strip() not in ("", "[]") if isinstance(value, str) else value for value in values)

    bodies, answers = present(TEXT_FIELDS), present(ANSWER_FIELDS)
    body: str | list[Message]
    is_pair = answers and present(ASKING_FIELDS) and not holds_text("text")
    if is_pair and (holds_text(*PAIR_FIELDS) or not holds_text(*TEXT_FIELDS)):
        body = turns("user", take(*ASKING_FIELDS)) + turns("assistant", take(answers[0]))
    elif bodies:
        body = take(bodies[0])[0]
    else:
        raise _lacks("text, messages, or prompt and completion", fields, where)
    tools = None
    if isinstance(body, list):
        body = turns("user", take("history")) + body
        body = [turn for turn in turns("system", take(*SYSTEM_FIELDS)) if turn not in body] + body
        tools = parsed(left.pop(keys.get("tools", ""), None)) or None
        if tools and not isinstance(tools, list):
            raise Refused(f"{where}: the field 'tools' must be a list")
    if isinstance(body, str) and "label" in keys:
        body = _labelled(body, keys["label"], left.pop(keys["label"]), where)
    _check_marks(left, ignore, where)
    for key in left:
        if is_figure(key, left[key]):
            raise unfollowed(key, where)
        is_empty = not any(texts_in(left[key])) or (_plain(key) in TURNS_FIELDS and left[key] == "[]")
        if not (is_empty or is_label(_plain(key), left[key]) or _repeats(body, left, key)):
            raise Refused(
                f"{where}: the text in the field {quote(key)} would not be trained on. Leave it out with "
                f"--ignore {quote(key)}, or choose the fields to train on with `exactmerge records`"
            )
    has_turns = any(left.get(keys.get(name, "")) for name in (*ANSWER_FIELDS, *CHAT_FIELDS))
    if isinstance(body, str) and has_turns and (not isinstance(body, Labelled) or body.is_only_text):
        body = Flattened(body)
        body.where, body.field = where, keys[bodies[0]]
    return _as_record(body, tools, where, may_be_padded=isinstance(fields.get(keys.get("tools", "")), list))


def _labelled(text: str, key: str, value: Any, where: str) -> Labelled:
    if isinstance(value, dict | list):
        raise Refused(
            f"{where}: {quote(key)} must be one name or number, and several labels need a Learner. For a language "
            f"model, leave it out with --ignore {quote(key)}"
        )
    record = Labelled(text)
    record.where, record.label = where, (as_written(value) or "").strip()
    record.is_only_text = isinstance(value, str | None) and _repeats(text, {key: value}, key)
    return record


def is_figure(key: str, value: Any) -> bool:
    """A number may be a finding that the answer rests on, and a truth value may say that the answer is wrong."""
    if _plain(key) in (*MARKS, *TURNS_FIELDS) or is_label(_plain(key), value) or any(texts_in(value)):
        return False
    return any(isinstance(leaf, int | float) for leaf in _leaves(value))


def unfollowed(key: str, where: str) -> Refused:
    return Refused(
        f"{where}: the field {quote(key)} would be neither trained on nor followed. Remove any records that it marks "
        f"as bad, and leave it out with --ignore {quote(key)}"
    )


def _check_marks(left: dict[str, Any], ignore: Collection[str], where: str) -> None:
    """Among the fields beside what is trained on, where no mark can be followed."""
    for key, item in left.items():
        name = _plain(key)
        if name in ignore:
            continue
        if name in MARKS and _bars_record(name, _mark(item)):
            raise Refused(
                f"{where}: the record's {quote(key)} would not be followed, since only a message can be marked as not "
                f"to be trained on. Remove the record, mark its messages, or add --ignore {quote(key)}"
            )
        if name in TURNS_FIELDS and _holds_mark(parsed(item), ignore, where):
            raise Refused(
                f"{where}: a message in the field {quote(key)} is marked as not to be trained on, and that would not "
                f"be followed, since the record is trained on from another field. Choose it with --field {quote(key)}"
            )


def _bars_record(name: str, mark: Any) -> bool:
    """Whether it says that the record is not to be trained on, or may mean that."""
    if isinstance(mark, str):
        return bool(mark.strip()) and not (name in MEASURES and re.search(r"\d", mark))
    if isinstance(mark, int | float):
        return mark == MARKS[name] or (name not in MEASURES and mark not in (0, 1))
    return mark is not None


def _holds_mark(items: Any, ignore: Collection[str], where: str) -> bool:
    """Of a list of messages, or of a message's parts or calls."""
    for item in items if isinstance(items, list) else ():
        if isinstance(item, dict):
            fields = {key: value for key, value in item.items() if value is not None and _plain(key) not in ignore}
            inner = (value for key, value in fields.items() if _plain(key) in (*TURN_FIELDS, "tool_calls"))
            if _is_untrained(fields, where) or any(_holds_mark(value, ignore, where) for value in inner):
                return True
    return False


def _repeats(body: str | list[Message], left: dict[str, Any], key: str) -> bool:
    """Whether the body has this field's text too. Many data sets give the prompt and the answer beside the whole."""
    whole = "\n".join(texts_in(body))
    answering, ending = whole, ""
    if _plain(key) in ANSWER_FIELDS and isinstance(body, list):
        answering = "\n".join(texts_in([turn for turn in body if turn["role"] == "assistant"]))
    elif _plain(key) in ANSWER_FIELDS:
        prompts = list(texts_in([item for name, item in left.items() if _plain(name) in ASKING_FIELDS]))
        answering = whole[max((whole.find(prompt) + len(prompt) for prompt in prompts), default=0) :]
        ending = "" if prompts else AFTER_ANSWER
    texts = texts_in(left[key])
    return all(text in whole if len(text) > BY_CHANCE else _has_words(answering, text, ending) for text in texts)


def _has_words(text: str, words: str, ending: str) -> bool:
    """As whole words. Only ASCII can show that, since other scripts may have no spaces."""
    start, stop = -1, re.compile(ending)
    while (start := text.find(words, start + 1)) >= 0:
        end = start + len(words)
        seams = (text[max(0, start - 1) : start + 1], text[end - 1 : end + 1])
        if not any(len(seam) == 2 and seam.isascii() and seam.isalnum() for seam in seams) and stop.match(text, end):
            return True
    return False


def _as_record(body: str | list[Message], tools: list[Any] | None, where: str, may_be_padded: bool = False) -> Record:
    if isinstance(body, str) or not body:
        return body if isinstance(body, str) else ""
    untrained = tuple(number for number, message in enumerate(body) if _is_untrained(message, where))
    messages = [{key: value for key, value in message.items() if _plain(key) not in MARKS} for message in body]
    try:
        tools = nulls.schema_without_padding(tools) if may_be_padded else tools
        return Conversation(list(map(with_calls_read, messages)), tools, where, untrained)
    except RecursionError:
        raise Refused(f"{where}: its tools or their arguments are nested too deeply") from None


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
    return parsed(value.lower()) if isinstance(value, str) else value


def _lacks(wanted: str, fields: dict[str, Any], where: str) -> Refused:
    inner = {type(value) for value in fields.values() if value is not None}
    if inner == {dict} or len(fields) > (1 if inner == {list} else FIELDS_LISTED):
        return Refused(
            f"{where}: the record has no {wanted}. Its keys may be patients, so they are not shown; give one record on "
            "each line, or choose nested fields with `exactmerge records`"
        )
    return Refused(
        f"{where}: the record has no {wanted}. Its fields are {quote(list(fields))}; choose one with --field, or "
        "several with `exactmerge records`"
    )


def _history(value: Any) -> Any:
    """Earlier turns, which some data sets give as pairs of a question and its answer."""
    if isinstance(value, list) and all(isinstance(pair, list) and len(pair) == 2 for pair in value):
        roles = ("user", "assistant")
        return [{"role": role, "content": text} for pair in value for role, text in zip(roles, pair, strict=True)]
    return value


def _field(key: str, value: Any, ignore: Collection[str], where: str) -> str | list[Message]:
    name = _plain(key)
    # A table's cell holds a list as text.
    if name in (*CHAT_FIELDS, "history") and isinstance(value, str) and re.match(r"\s*\[\s*[\[\]{]", value):
        value = parsed(value)
        if isinstance(value, str):
            raise Refused(f"{where}: the field {quote(key)} holds a list as text that is not JSON; save it as JSON")
    return _content(
        _history(value) if name == "history" else as_written(value), ignore, where, f" in the field {quote(key)}"
    )


def _content(value: Any, ignore: Collection[str], where: str, within: str = "") -> str | list[Message]:
    if value is None or isinstance(value, str):
        return (value or "").strip()
    if isinstance(value, list) and _is_chat(value):
        return [_message(turn, ignore, where) for turn in value]
    found = "a list whose items have no 'role'" if isinstance(value, list) else type(value).__name__
    raise Refused(f"{where}: expected text or a list of messages{within}, and found {found}")


def _part_text(part: dict[str, Any], ignore: Collection[str], where: str) -> str:
    for key, item in part.items():
        if _plain(key) not in ignore and is_figure(key, item):
            raise unfollowed(key, where)
        if key != "text" and _plain(key) not in (*ignore, *MARKS) and any(prose_in({key: item})):
            raise Refused(
                f"{where}: the text in {quote(key)}, within a message's content, would not be trained on. Leave it "
                f"out with --ignore {quote(key)}"
            )
    return str(part["text"])


def _message(turn: Message, ignore: Collection[str], where: str) -> Message:
    rest = {key: value for key, value in turn.items() if value is not None and _plain(key) not in ignore}
    for key in [key for key in rest if _plain(key) in TURN_FIELDS]:
        if _plain(key) not in rest:
            rest[_plain(key)] = rest.pop(key)
    role = rest.pop("role" if "role" in rest else "from", None)
    content = as_written(rest.pop("content" if "content" in rest else "value", ""))
    if "tool_calls" in rest:
        calls = parsed(rest["tool_calls"])
        rest["tool_calls"] = [calls] if calls and isinstance(calls, dict) else calls
    marked_within = _holds_mark(content, ignore, where) or _holds_mark(rest.get("tool_calls"), ignore, where)
    if marked_within and not _is_untrained(rest, where):
        raise Refused(
            f"{where}: a part of a message is marked as not to be trained on, and a turn is trained on whole or not "
            "at all. Mark the message, or give that part a message of its own"
        )
    if isinstance(content, list) and all(isinstance(p, dict) and isinstance(p.get("text"), str) for p in content):
        content = "".join(_part_text(part, ignore, where) for part in content)
    if not isinstance(role, str) or not isinstance(content, str):
        raise Refused(f"{where}: each message needs a role, and its 'content' must be text")
    return {"role": ROLES.get(_plain(role), role), "content": content.strip(), **rest}
