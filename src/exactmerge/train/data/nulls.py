"""Tells the null arguments of tool calls that are meant from those that Arrow added. See journal/tool-calls.md.

Arrow and Parquet give each object the keys of all others in its column, with null. JSON within a string is spared that.
A record is read by itself, since privacy bounds only what a record does to its own gradient. The rest of its file can
get it refused, and cannot change it.
"""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from exactmerge.errors import Refused, quote
from exactmerge.train.data.schemas import Schema, allows_null, get, items

IGNORE_WORD = "null"  # Among the fields to ignore, it stands for every null argument that a schema does not require.


class Call(NamedTuple):
    """One whose arguments are an object."""

    tool: str
    arguments: dict[str, Any]
    schema: Any
    offered: list[Any]  # the schemas of all its record's tools
    where: str
    is_in_a_padded_record: bool


class _Argument(NamedTuple):
    within: dict[str, Any]
    path: tuple[str, ...]
    schema: Schema
    is_required: bool  # known only for a null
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
    meant = ("default", "const") if allows_null(schema) else ()
    return {key: schema_without_padding(item) for key, item in schema.items() if item is not None or key in meant}


def remove_padding(calls: Sequence[Call], ignores_nulls: bool) -> None:
    """From all the calls of one file. Refuses a null that may be padding and may be meant."""
    found = [(call, frozenset(call.arguments), list(_arguments_in(call))) for call in calls]
    padded = _padded_together(found)
    for call, keys, arguments in found:
        nulls = [each for each in arguments if each.is_null and not each.is_required]
        shows_padding = call.is_in_a_padded_record or any(_is_another_tools(each, call) for each in nulls)
        for null in nulls:
            is_harmless = null.schema.has_null_default or null.is_unknown
            if ignores_nulls or null.schema.forbids_null or (shows_padding and is_harmless):
                del null.within[null.path[-1]]
            elif shows_padding or (keys in padded and not null.schema.has_null_default):
                raise Refused(
                    f"{call.where}: the null in a tool call's argument {quote('.'.join(null.path))} may be meant, "
                    "or may be padding from Arrow or Parquet. If such nulls are padding, leave them out with --ignore "
                    f"{IGNORE_WORD}. If any is meant, save the arguments from their source as JSON text"
                )


def _is_another_tools(null: _Argument, call: Call) -> bool:
    return null.is_unknown and any(Schema.of(each).at(null.path) for each in call.offered)


def _padded_together(found: Sequence[tuple[Call, frozenset[str], list[_Argument]]]) -> set[frozenset[str]]:
    """The keys of calls of which one has a null that only another tool fills. A file may be several files joined."""
    takers: dict[tuple[frozenset[str], tuple[str, ...]], set[str]] = {}
    for call, keys, arguments in found:
        for argument in (each for each in arguments if not each.is_null):
            takers.setdefault((keys, argument.path), set()).add(call.tool)
    return {
        keys
        for call, keys, arguments in found
        for each in arguments
        if each.is_null and not each.schema and call.tool not in takers.get((keys, each.path), [call.tool])
    }


def is_padded(fields: Iterable[Any], tools: Any) -> bool:
    """Whether a record's messages all have the same keys, or the `tools` that it gives have been padded."""
    with_calls = (
        turns for turns in fields if any(isinstance(get(turn, "tool_calls"), list | dict) for turn in items(turns))
    )
    turns: list[Any] = next(with_calls, [])  # Calls within a string cannot have been padded.
    is_even = len(turns) > 1 and all(isinstance(it, dict) and it.keys() == turns[0].keys() for it in turns)
    listed = [part.get("properties") for tool in items(tools) for part in _parameters(tool).parts]
    return is_even or any(isinstance(keys, dict) and None in keys.values() for keys in listed)


def _parameters(tool: Any) -> Schema:
    return Schema.of(get(get(tool, "function") or tool, "parameters"))


def _arguments_in(call: Call) -> Iterator[_Argument]:
    waiting: list[tuple[Any, Schema, tuple[str, ...]]] = [(call.arguments, Schema.of(call.schema), ())]
    while waiting:
        value, schema, path = waiting.pop()
        waiting += [(item, schema.item(at), path) for at, item in enumerate(items(value))]
        if isinstance(value, dict):
            schema = schema.fitting(value)
            required = schema.required_of(value) if None in value.values() else []
            for key, item in value.items():
                own = schema.field(key)
                yield _Argument(value, (*path, key), own, key in required, schema.lists_its_keys and not own)
                if isinstance(item, dict | list):
                    waiting.append((item, own, (*path, key)))
