"""Tool calls, as a chat template needs them. See journal/tool-calls.md."""

import copy
import json
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

from exactmerge.errors import Refused
from exactmerge.train.data.schemas import get

Message = dict[str, Any]


class _Parsed(dict[str, Any]):
    """Arguments that a record gave as JSON text."""

    text: str


def parsed(value: Any) -> Any:
    """The value of JSON within a string. Anything else stays as it is."""
    try:
        return json.loads(value) if isinstance(value, str) else value
    except (ValueError, RecursionError):
        return value


def with_calls_read(message: Message) -> Message:
    """Its calls have their arguments as values. An object of them is a copy, from which nulls.py removes padding."""

    def read(call: Any) -> Any:
        if not isinstance(call, dict):
            return call
        kept = {key: item for key, item in call.items() if item is not None}
        if "function" in kept:
            return kept | {"function": read(kept["function"])}
        return copy.deepcopy(kept | ({"arguments": _arguments(call["arguments"])} if "arguments" in call else {}))

    calls = message.get("tool_calls")
    return message | {"tool_calls": list(map(read, calls))} if isinstance(calls, list) else message


def _arguments(given: Any) -> Any:
    if given in (None, ""):
        return {}
    if isinstance(value := parsed(given), dict) and isinstance(given, str):
        value = _Parsed(value)
        value.text = given
    return value


def objects_in(messages: list[Message], tools: list[Any] | None) -> Iterator[tuple[str, Message, Any, list[Any]]]:
    """The tool, the arguments, their schema and all tools' schemas, of each call whose arguments are not JSON text."""
    functions = [get(tool, "function") or tool for tool in tools or ()]
    offered = [get(each, "parameters") for each in functions]
    for calls in (message.get("tool_calls") for message in messages):
        for call in calls if isinstance(calls, list) else ():
            name = get(function := get(call, "function") or call, "name")
            schema = next((get(each, "parameters") for each in functions if get(each, "name") == name), None)
            for word in ("arguments", "parameters"):  # The second is Llama's.
                if type(arguments := get(function, word)) is dict:
                    yield str(name), arguments, schema, offered


def written(messages: list[Message], render: Callable[[list[Message]], str]) -> str:
    """What a template makes of the messages, with their calls' arguments as values or else as JSON text.

    A template that needs text either fails on values, or prints them as Python spells them.
    """
    given: list[Any] = []

    def noted_as_text(arguments: Any) -> str:
        given.append(arguments)
        return _as_text(arguments)

    def in_python(text: str) -> int:
        return sum(text.count(str(arguments)) for arguments in given if not isinstance(arguments, str))

    with_text = [_with_arguments(message, noted_as_text) for message in messages]
    try:
        text = render(messages)
    except Refused as refusal:
        if not given:
            raise
        try:
            return render(with_text)
        except Refused as other:
            if str(other) == str(refusal):
                raise
            raise Refused(f"{refusal}. With the tools' arguments as text, it is refused too. {other}") from other
    if in_python(text):
        with suppress(Refused):
            return min(text, render(with_text), key=in_python)  # A message may quote that spelling.
    return text


def _as_text(arguments: Any) -> str:
    if isinstance(arguments, _Parsed) and json.loads(arguments.text) == arguments:  # A check may have changed them.
        return arguments.text
    return arguments if isinstance(arguments, str) else json.dumps(arguments, ensure_ascii=False)


def _with_arguments(message: Message, form: Callable[[Any], Any]) -> Message:
    def changed(call: Any) -> Any:
        if get(call, "function"):
            return call | {"function": changed(call["function"])}
        return call if get(call, "arguments") is None else call | {"arguments": form(call["arguments"])}

    calls = message.get("tool_calls")
    return message | {"tool_calls": list(map(changed, calls))} if isinstance(calls, list) else message
