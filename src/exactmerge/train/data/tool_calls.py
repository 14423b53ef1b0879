"""Tool calls and the tools' schemas, as a chat template needs them. See journal/tool-calls.md.

Arrow and Parquet give each object the keys of all others in its column, with null. JSON within a string is spared that.
"""

import json
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from exactmerge.errors import Refused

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


def schema_without_padding(schema: Any) -> Any:
    """Null means something only as the default or the constant of a type that allows it."""
    if isinstance(schema, list):
        return list(map(schema_without_padding, schema))
    if not isinstance(schema, dict):
        return schema
    meant = ("default", "const") if _allows_null(schema) else ()
    return {key: schema_without_padding(item) for key, item in schema.items() if item is not None or key in meant}


def _allows_null(schema: dict[str, Any]) -> bool:
    choices = (schema, *_items(schema.get("anyOf")), *_items(schema.get("oneOf")))
    kinds = [_get(choice, "type") for choice in choices]
    return schema.get("nullable") is True or any(kind == "null" or "null" in _items(kind) for kind in kinds)


def with_calls_read(message: Message, tools: list[Any] | None) -> Message:
    """Its calls have their arguments as values, and no padding."""
    functions = [_get(tool, "function") or tool for tool in tools or ()]

    def read(call: Any) -> Any:
        if not isinstance(call, dict):
            return call
        kept = {key: item for key, item in call.items() if item is not None}
        if "function" in kept:
            return kept | {"function": read(kept["function"])}
        schema = next((_get(each, "parameters") for each in functions if _get(each, "name") == call.get("name")), None)
        if "parameters" in kept:  # Llama's word for them
            kept["parameters"] = _without_padding(kept["parameters"], schema)
        if "arguments" in call:
            kept["arguments"] = _arguments(call["arguments"], schema)
        return kept

    calls = message.get("tool_calls")
    return message | {"tool_calls": list(map(read, calls))} if isinstance(calls, list) else message


def _arguments(given: Any, schema: Any) -> Any:
    if given in (None, ""):
        return {}
    if not isinstance(given, str):
        return _without_padding(given, schema)
    if isinstance(value := parsed(given), dict):
        value = _Parsed(value)
        value.text = given
    return value


def _without_padding(value: Any, schema: Any) -> Any:
    """A null stays only where the tool requires that argument."""
    if isinstance(value, list):
        return [_without_padding(item, _get(schema, "items")) for item in value]
    if not isinstance(value, dict):
        return value
    required, inner = _items(_get(schema, "required")), _get(schema, "properties")
    kept = (key for key in value if value[key] is not None or key in required)
    return {key: _without_padding(value[key], _get(inner, key)) for key in kept}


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
        if _get(call, "function"):
            return call | {"function": changed(call["function"])}
        return call if _get(call, "arguments") is None else call | {"arguments": form(call["arguments"])}

    calls = message.get("tool_calls")
    return message | {"tool_calls": list(map(changed, calls))} if isinstance(calls, list) else message


def _get(value: Any, key: str) -> Any:
    return value.get(key) if isinstance(value, dict) else None


def _items(value: Any) -> list[Any]:
    return value if isinstance(value, list) else []
