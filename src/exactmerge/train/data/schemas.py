"""What a tool's JSON schema says of a place in its arguments, through references and choices."""

import re
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

TYPES_OF_VALUES = ("string", "number", "integer", "boolean", "array", "object")
CHOICES = ("anyOf", "oneOf", "allOf")


@dataclass(frozen=True)
class Schema:
    """All the parts of a tool's schema that may describe one place. It is false if there are none."""

    root: Any
    parts: Sequence[dict[str, Any]]

    @classmethod
    def of(cls, root: Any) -> "Schema":
        return cls(root, ())._with([root])

    def __bool__(self) -> bool:
        return bool(self.parts)

    def field(self, key: str) -> "Schema":
        return self._with(each for part in self.parts for each in _of_field(part, key))

    def item(self, at: int) -> "Schema":
        def own(part: dict[str, Any]) -> Any:
            first = items(part.get("prefixItems")) or items(part.get("items"))
            return first[at] if at < len(first) else part.get("items")

        return self._with(map(own, self.parts))

    def at(self, path: Sequence[str]) -> "Schema":
        """The path leaves out positions in lists."""
        for key in path:
            self = Schema(self.root, [*self.parts, *self.item(0).parts]).field(key)
        return self

    def fitting(self, value: dict[str, Any]) -> "Schema":
        """Without the members of a union that this object's constants rule out."""

        def fits(part: dict[str, Any]) -> bool:
            constants = ((get(get(part.get("properties"), key), "const"), item) for key, item in value.items())
            return all(constant in (None, item) for constant, item in constants)

        return Schema(self.root, list(filter(fits, self.parts)))

    def required_of(self, value: dict[str, Any]) -> list[Any]:
        """The keys that it must have. A member of a union has no say if the object cannot be of that member."""
        is_union = any("anyOf" in part or "oneOf" in part for part in self.parts)
        parts = [part for part in self.parts if not (is_union and self._rules_out(part, value))]
        return [key for part in parts for key in items(part.get("required"))]

    def _rules_out(self, part: dict[str, Any], value: dict[str, Any]) -> bool:
        def is_wrong(key: str) -> bool:
            own = self._with(_of_field(part, key))
            if value[key] is None:
                return (own or self.field(key)).forbids_null
            enums = [items(leaf.get("enum")) for leaf in own._leaves]
            return bool(enums) and all(enum and value[key] not in enum for enum in enums)

        return any(is_wrong(key) for key in value if key in items(part.get("required")))

    @property
    def lists_its_keys(self) -> bool:
        is_open = any(part.get("additionalProperties") for part in self.parts)
        return not is_open and any(isinstance(part.get("properties"), dict) for part in self.parts)

    @property
    def has_null_default(self) -> bool:
        return any(part.get("default", ...) is None for part in self.parts)

    @property
    def _leaves(self) -> list[dict[str, Any]]:
        return [part for part in self.parts if "type" in part or part.keys().isdisjoint(("$ref", *CHOICES))]

    @property
    def forbids_null(self) -> bool:
        kinds = [kind for part in self._leaves for kind in _types(part)]
        return bool(kinds) and all(kind in TYPES_OF_VALUES for kind in kinds) and not any(map(allows_null, self.parts))

    def _with(self, schemas: Iterable[Any]) -> "Schema":
        parts, waiting = dict[int, dict[str, Any]](), list(schemas)
        while waiting:
            if isinstance(part := waiting.pop(), dict) and id(part) not in parts:
                parts[id(part)] = part
                waiting += [each for word in CHOICES for each in items(part.get(word))]
                waiting += [_resolved(part["$ref"], self.root)] if isinstance(part.get("$ref"), str) else []
        return Schema(self.root, list(parts.values()))


def _resolved(reference: str, root: Any) -> Any:
    """Within the tool's own schema. Nothing is fetched, and what is not found allows anything."""
    from referencing import Registry
    from referencing.exceptions import Unresolvable
    from referencing.jsonschema import DRAFT202012

    with suppress(Unresolvable, AttributeError, TypeError, ValueError):  # The others are from a malformed schema.
        return Registry().resolver_with_root(DRAFT202012.create_resource(root)).lookup(reference).contents
    return {}


def _of_field(part: dict[str, Any], key: str) -> list[Any]:
    found, patterns = [get(part.get("properties"), key)], part.get("patternProperties")
    with suppress(re.error):
        found += [patterns[each] for each in patterns if re.search(each, key)] if isinstance(patterns, dict) else []
    return [each for each in found if each is not None] or [part.get("additionalProperties")]


def _types(schema: Any) -> list[Any]:
    return items(get(schema, "type")) or [get(schema, "type")]


def allows_null(schema: dict[str, Any]) -> bool:
    """Whether it says so itself, or one of its choices does."""
    parts = [schema, *(each for word in CHOICES for each in items(schema.get(word)))]
    return any(get(part, "nullable") is True or "null" in _types(part) for part in parts)


def get(value: Any, key: str) -> Any:
    return value.get(key) if isinstance(value, dict) else None


def items(value: Any) -> list[Any]:
    return value if isinstance(value, list) else []
