"""Makes records of rows, from the named columns alone. No I/O."""

import bisect
import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

from exactmerge.client.tables import CUT_LETTER
from exactmerge.errors import Refused, quote
from exactmerge.train.data.fields import BadRow, field_of, fill_absent_fields
from exactmerge.train.data.headings import FIGURE
from exactmerge.train.data.records import ROLES, Message, as_written, key_in
from exactmerge.train.data.rows import Row

TEMPLATE_PART = re.compile(r"\{\{|\}\}|\\n|\{([^{}]+)\}|[{}]")
ESCAPES = {"{{": "{", "}}": "}", "\\n": "\n"}
CHAT_ROLES = ("user", "assistant", "system")


class Template:
    """Text with columns in braces, such as `Age {Age}: {Note}`. Without braces it is one column's name."""

    def __init__(self, text: str, may_be_fixed: bool = False) -> None:
        self._text = text if may_be_fixed or re.search("[{}]", text) else f"{{{text}}}"
        parts = list(TEMPLATE_PART.finditer(self._text))
        self.names = [part[1].strip() for part in parts if part[1]]
        if any(part[0] in "{}" for part in parts) or not (self.names or may_be_fixed):
            raise Refused(f"{quote(text)} must name its columns as in '{{Note}}'; write {{{{ or }}}} for a brace")

    def fill(self, value: Any) -> str:
        cells = {name: _text(field_of(value, name), name) for name in self.names}
        if cells and not any(cells.values()):
            raise BadRow(f"{' and '.join(map(quote, cells))} {'is' if len(cells) == 1 else 'are'} empty")
        return TEMPLATE_PART.sub(lambda it: cells[it[1].strip()] if it[1] else ESCAPES[it[0]], self._text).strip()


def _text(value: Any, name: str) -> str:
    """A list gives a line for each item. An object is never written, since nobody has named its fields."""
    if isinstance(value, dict):
        raise BadRow(f"{quote(name)} holds an object; name one of its fields")
    if isinstance(value, list):
        return "\n".join(filter(None, (_text(item, name) for item in value)))
    text = "" if value is None else str(as_written(value)).strip()
    if "\0" in text or (not text.isascii() and CUT_LETTER.search(text)):
        raise BadRow(f"{quote(name)} has a zero byte, or a letter that is cut or is not UTF-8")
    return text


class Made(NamedTuple):
    record: dict[str, Any]
    patient: str


class Fault(NamedTuple):
    where: str
    cause: str


@dataclass(frozen=True)
class Form:
    """How rows become records."""

    fields: Mapping[str, Template]  # by the record's field; for a chat, a turn's `role` and `content`
    system: Template | None
    by: Template | None  # a row's patient
    chat: Template | None  # what the rows of one conversation share
    turns: str | None  # the JSON field that holds a conversation's turns
    roles: Mapping[str, str]  # by the speaker's name in lower case

    @property
    def names(self) -> list[str]:
        """Those that a row must have."""
        own = () if self.turns else self.fields.values()
        found = [name for each in (*own, self.system, self.by, self.chat) if each for name in each.names]
        return list(dict.fromkeys([*found, *filter(None, [self.turns])]))

    def records(self, rows: Sequence[Row]) -> tuple[list[Made], list[Fault]]:
        """A conversation that has a bad row, or may have one, is left out whole."""
        values = [row.value for row in rows if not row.fault]
        _check_found(self.names, values)
        groups, faults = defaultdict[object, list[Row]](list), list[Fault]()
        strays = list[int]()
        for at, row in enumerate(rows):
            try:
                if row.fault:
                    raise BadRow(row.fault)
                groups[self.chat.fill(row.value) if self.chat else row.where].append(row)
            except BadRow as cause:
                faults.append(Fault(row.where, str(cause)))
                strays.append(at)
        doubtful = _suspects(rows, strays, self.chat) if self.chat and strays else {}
        for at, stray in enumerate(strays if doubtful else ()):
            if firsts := [groups[chat][0].where for chat in doubtful[stray]]:
                said = f"{faults[at].cause}. It may belong to the conversation from {' or from '.join(firsts)}"
                faults[at] = Fault(faults[at].where, f"{said}, which is left out too")
        broken = {chat for chats in doubtful.values() for chat in chats}
        if self.turns:
            lists = (_field_or_none(value, self.turns) for value in values)
            turns = [turn for each in lists if isinstance(each, list) for turn in each]
            _check_found([name for each in self.fields.values() for name in each.names], turns)
        made = [it for chat, group in groups.items() if (it := self._made(group, faults)) and chat not in broken]
        order = {row.where: at for at, row in enumerate(rows)} if faults else {}
        return made, sorted(faults, key=lambda fault: order[fault.where])

    def _made(self, rows: Sequence[Row], faults: list[Fault]) -> Made | None:
        """Adds to `faults` if the rows make no record."""
        parts, patients, before = list[dict[str, str]](), set[str](), len(faults)
        for row in rows:
            try:
                parts += map(self._filled, self._turns_in(row.value) if self.turns else [row.value])
                # A spreadsheet drops an id's leading zeros, and pandas may make it a decimal.
                patients.add(self.by.fill(row.value).casefold().lstrip("0").removesuffix(".0") if self.by else "")
            except BadRow as cause:
                faults.append(Fault(row.where, str(cause)))
        if len(faults) > before:
            return None
        try:
            if len(patients) > 1:
                raise BadRow("the rows of its conversation differ in the column of --by")
            record: dict[str, Any] = {"messages": _messages(parts)} if "role" in self.fields else parts[0]
            return Made({"system": self.system.fill(rows[0].value)} | record if self.system else record, *patients)
        except BadRow as cause:
            faults.append(Fault(rows[0].where, str(cause)))
            return None

    def _turns_in(self, value: Any) -> list[Any]:
        if not isinstance(turns := field_of(value, self.turns or ""), list):
            raise BadRow(f"{quote(self.turns)} holds no list of turns")
        return turns

    def _filled(self, value: Any) -> dict[str, str]:
        part = {field: template.fill(value) for field, template in self.fields.items()}
        if speaker := part.get("role"):
            if not (role := self.roles.get(speaker.casefold()) or ROLES.get(speaker.casefold())):
                raise BadRow("its speaker has no role; give each speaker one with --roles")
            part["role"] = role
        return part


def _suspects(rows: Sequence[Row], strays: Sequence[int], chat: Template) -> dict[int, list[str]]:
    """For each bad row, the conversations whose id it holds. Unless its own id is certain, those beside it too."""
    places = sorted(set(range(len(rows))).difference(strays))
    chats = [chat.fill(rows[at].value) for at in places]
    by_part = defaultdict[str, list[tuple[str, set[str]]]](list)
    for key, at in dict(zip(chats, places, strict=True)).items():
        parts = {_text(field_of(rows[at].value, name), name) for name in chat.names} - {""}
        by_part[max(parts, key=len)].append((key, parts))
    found = {}
    for at in strays:
        row, pieces, after = rows[at], set(rows[at].pieces), bisect.bisect(places, at)
        named = [key for piece in pieces for key, parts in by_part.get(piece, ()) if parts <= pieces]
        is_certain = row.fault and all(row.value.get(key_in(row.value, name)) for name in chat.names)
        found[at] = sorted({*named, *([] if is_certain else chats[max(0, after - 1) : after + 1])})
    return found


def _messages(turns: Sequence[Message]) -> list[Message]:
    """Turns of one role in a row are joined, since many chat templates want the roles to alternate."""
    messages: list[Message] = []
    for turn in turns:
        if messages and messages[-1]["role"] == turn["role"]:
            messages[-1]["content"] += "\n\n" + turn["content"]
        else:
            messages.append(turn)
    if not any(message["role"] == "assistant" for message in messages):
        raise BadRow("its conversation has no turn of the assistant's")
    return messages


def _field_or_none(value: Any, name: str) -> Any:
    with suppress(BadRow):
        return field_of(value, name)
    return None


def _check_found(names: Iterable[str], values: Sequence[Any]) -> None:
    """A mistyped field would otherwise pass for one that is always empty."""
    for name in fill_absent_fields(names, values) if values else ():
        if all(_finds_nothing(value, name) for value in values):
            raise Refused(f"{quote(name)} finds a value in no record{_usual_fields(values)}")


def _finds_nothing(value: Any, name: str) -> bool:
    with suppress(BadRow):  # That row is listed with its cause.
        return field_of(value, name) in (None, [])
    return False


def _usual_fields(values: Sequence[Any]) -> str:
    """A key that only one record has may be a patient's."""
    if len(values) == 1:
        return ". The file is one record; if it has a key for each patient, export it as a list"
    counts = Counter(key for value in values if isinstance(value, dict) for key in value)
    keys = [key for key, count in counts.items() if count == len(values) and not FIGURE.search(key)]
    is_keyed = all(isinstance(values[0][key], dict | list) for key in keys)
    return "" if is_keyed else f"; all have {quote(keys, 600)}"


def role_map(pairs: Iterable[str]) -> dict[str, str]:
    """From pairs such as nurse=assistant."""
    roles = {}
    for pair in pairs:
        speaker, _, role = (part.strip().casefold() for part in pair.rpartition("="))
        if not speaker or role not in CHAT_ROLES:
            raise Refused(f"--roles cannot use {quote(pair)}; give SPEAKER=user, SPEAKER=assistant or SPEAKER=system")
        roles[speaker] = role
    return roles


def is_held_out(patient: str, share: float) -> bool:
    """It depends on nothing else, so a patient stays on one side in every later export."""
    return int.from_bytes(hashlib.sha256(patient.encode(errors="replace")).digest()[:8]) < share * 2**64
