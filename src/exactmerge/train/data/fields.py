"""Finds a named field in a JSON value, and reads what FHIR wraps: Bundles and attachments. No I/O."""

import base64
import functools
import re
from collections.abc import Collection, Iterable, Sequence
from typing import Any

import jmespath
from jmespath.functions import Functions, signature

from exactmerge.client.tables import encoding_of
from exactmerge.errors import quote
from exactmerge.train.data.records import key_in
from exactmerge.train.data.schemas import get, items

CHARSET = re.compile(r"(?i)charset\s*=\s*\"?([\w.:-]+)")
MARKUP = re.compile(r"(?i)\s*(\{\\rtf|%PDF|<(!doctype|html|\?xml))")


class BadRow(Exception):
    """Why one row makes no record."""


class _Encoded(str):
    """An attachment's data, with the character set that is stated beside it."""

    charset: str


_Encoded.__name__ = "str"  # JMESPath knows a type by its name.


class _Functions(Functions):  # type: ignore[misc]
    @signature({"types": ["string", "null"]})  # type: ignore[untyped-decorator]
    def _func_from_base64(self, data: str | None) -> str | None:
        """FHIR holds a note's text so."""
        if not data:
            return data
        content, stated = base64.b64decode("".join(data.split()), validate=True), getattr(data, "charset", None)
        try:
            text = content.decode(encoding_of(content, stated)).removeprefix("\ufeff")
        except (UnicodeError, LookupError):
            charset = "the charset that its contentType states" if stated else "UTF-8, and states no other charset"
            raise BadRow(f"its attachment is not text in {charset}") from None
        if MARKUP.match(text):
            raise BadRow("its attachment is RTF, PDF, HTML or XML, which holds more than its text")
        return text.replace("\r\n", "\n")


_OPTIONS = jmespath.Options(custom_functions=_Functions())


def field_of(value: Any, name: str) -> Any:
    """The cell or the JSON field of that name, or else what the name finds as a JMESPath expression."""
    if (key := key_in(value, name)) is not None:
        return value[key]
    if "from_base64" in name:
        _note_charsets(value)
    try:
        return (path := _path(name)) and path.search(value, _OPTIONS)
    except (ValueError, TypeError, OverflowError):  # Their messages quote the value.
        raise BadRow(f"{quote(name)} has a function or a comparison that does not take this value") from None


@functools.cache
def _path(name: str) -> Any:
    try:
        return jmespath.compile(name)
    except ValueError:  # A plain name such as `Referral text`, which this record lacks
        return None


def _note_charsets(value: Any) -> None:
    waiting = [value]
    while waiting:
        value = waiting.pop()
        if isinstance(get(value, "data"), str) and (stated := CHARSET.search(str(value.get("contentType")))):
            value["data"] = _Encoded(value["data"])
            value["data"].charset = stated[1]
        waiting += value.values() if isinstance(value, dict) else items(value)


def fill_absent_fields(names: Iterable[str], values: Sequence[Any]) -> list[str]:
    """A name that any value has as a key is a field in all, and no expression. Gives the other names."""
    others = []
    for name in names:
        lacking = [value for value in values if key_in(value, name) is None]
        if len(lacking) == len(values):
            others.append(name)
        else:
            for value in (each for each in lacking if isinstance(each, dict)):
                value[name] = None
    return others


def resources_of(value: Any, names: Collection[str]) -> list[Any] | None:
    """Those of a FHIR Bundle. None for any other value, and for one patient's Bundle that is read through `entry`."""
    if get(value, "resourceType") != "Bundle":
        return None
    resources = [get(entry, "resource") for entry in items(value.get("entry"))]
    if not any(re.search(r"\bentry\b", name) for name in names):
        return resources
    patients = {str(get(get(each, "subject") or get(each, "patient"), "reference")) for each in resources} - {"None"}
    if len(patients) > 1 or value.get("type") == "searchset":
        raise BadRow("this Bundle may hold several patients; name a field of its resources, without `entry[].resource`")
    return None
