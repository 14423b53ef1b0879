"""Tells the null arguments of tool calls that are meant from those that Arrow added. See journal/tool-calls.md.

Arrow and Parquet give each object the keys of all others in its column, with null. JSON within a string is spared that.
"""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from exactmerge.errors import Refused, quote

IGNORE_WORD = "null"  # Among the fields to ignore, it stands for every null argument that a schema does not require.
TYPES_OF_VALUES = ("string", "number", "integer", "boolean", "array", "object")


class Call(NamedTuple):
    """One whose arguments are an object."""

    tool: str
    arguments: dict[str, Any]
    schema: Any
    where: str
    even_turns: int  # the messages beside it and its own, if all have the same keys, as after Arrow. Otherwise 0


class _Argument(NamedTuple):
    within: dict[str, Any]
    path: tuple[str, ...]
    schema: Any
    is_required: bool
    is_unknown: bool  # to a schema that lists the keys

    @property
    def is_null(self) -> bool:
        return self.within[self.path[-1]] is None


def schema_without_padding(schema: Any) -> Any:
    """Null means something only as the default or the constant of a type that allows it."""
    if isinstance(schema, list):
        return list(map(schema_without_padding, schema))
    if not isinstance(schema, dict):
        return schema
    meant = ("default", "const") if _allows_null(schema) else ()
    return {key: schema_without_padding(item) for key, item in schema.items() if item is not None or key in meant}


def remove_padding(calls: list[Call], ignores_nulls: bool) -> None:
    """From all the calls of one file. Refuses a null that may be padding and may be meant.

    The calls that Arrow padded together have the same keys, and a file may be several such files joined.
    """
    takers: dict[tuple[str, ...], set[str]] = {}  # of each argument, the tools that are ever given a value for it
    nulls = []
    for call in calls:
        for argument in _arguments_in(call.arguments, call.schema):
            if not argument.is_null:
                takers.setdefault(argument.path, set()).add(call.tool)
            elif not argument.is_required:
                nulls.append((call, frozenset(call.arguments), argument))
    tools: dict[frozenset[str], set[str]] = {}  # by the keys of their calls
    for call in calls:
        tools.setdefault(frozenset(call.arguments), set()).add(call.tool)

    def is_its_own(call: Call, argument: _Argument) -> bool:
        return argument.schema is not None or call.tool in takers.get(argument.path, ())

    foreign = [(call, keys, argument) for call, keys, argument in nulls if not is_its_own(call, argument)]
    unknown = {keys for _, keys, argument in foreign if argument.is_unknown}
    borrowed = {keys for _, keys, argument in foreign if not tools[keys].isdisjoint(takers.get(argument.path, ()))}
    for call, keys, argument in nulls:
        is_padded = keys in unknown or (keys in borrowed and call.even_turns > 0)
        may_be_padded = is_padded or keys in borrowed or call.even_turns > 1
        if not (ignores_nulls or argument.is_unknown or _forbids_null(argument.schema)):
            if not may_be_padded:
                continue
            says_the_same = isinstance(argument.schema, dict) and argument.schema.get("default", ...) is None
            if not (says_the_same or (is_padded and not is_its_own(call, argument))):
                raise Refused(
                    f"{call.where}: the null in a tool call's argument {quote('.'.join(argument.path))} may be meant, "
                    "or may be padding from Arrow or Parquet. If such nulls are padding, leave them out with --ignore "
                    f"{IGNORE_WORD}. If any is meant, save the arguments from their source as JSON text"
                )
        del argument.within[argument.path[-1]]


def even_turns(lists: Iterable[Any]) -> int:
    """See `Call`. Of a record's fields, only a list that holds calls as a list can have been padded."""
    for turns in lists:
        if any(isinstance(get(turn, "tool_calls"), list | dict) for turn in _items(turns)):
            return len(turns) if all(isinstance(it, dict) and it.keys() == turns[0].keys() for it in turns) else 0
    return 0


def _arguments_in(arguments: dict[str, Any], schema: Any) -> Iterator[_Argument]:
    waiting: list[tuple[Any, Any, tuple[str, ...]]] = [(arguments, schema, ())]
    while waiting:
        value, schema, path = waiting.pop()
        waiting += [(item, get(schema, "items"), path) for item in _items(value)]
        known, required = get(schema, "properties"), _items(get(schema, "required"))
        is_closed = isinstance(known, dict) and not get(schema, "additionalProperties")
        for key in value if isinstance(value, dict) else ():
            own = get(known, key)
            yield _Argument(value, (*path, key), own, key in required, is_closed and own is None)
            waiting.append((value[key], own, (*path, key)))


def _types_of(schema: Any) -> list[Any]:
    """With None for a choice that names no type."""
    choices = [*_items(get(schema, "anyOf")), *_items(get(schema, "oneOf"))]
    kinds = [get(choice, "type") for choice in [*choices, *[schema] * (not choices or "type" in schema)]]
    return [each for kind in kinds for each in _items(kind) or [kind]]


def _allows_null(schema: Any) -> bool:
    return get(schema, "nullable") is True or "null" in _types_of(schema)


def _forbids_null(schema: Any) -> bool:
    return not _allows_null(schema) and all(kind in TYPES_OF_VALUES for kind in _types_of(schema))


def get(value: Any, key: str) -> Any:
    return value.get(key) if isinstance(value, dict) else None


def _items(value: Any) -> list[Any]:
    return value if isinstance(value, list) else []
