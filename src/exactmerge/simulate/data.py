"""The records of a simulation, each with the label by which they are split."""

import json
import logging
import math
from collections.abc import Collection, Hashable, Iterable
from pathlib import Path
from typing import Any

import numpy as np

from exactmerge.errors import Refused, quote
from exactmerge.simulate.splits import Split
from exactmerge.simulate.topics import topics
from exactmerge.train.data.records import (
    SYSTEM_FIELDS,
    TEXT_FIELDS,
    TURNS_FIELDS,
    Record,
    key_in,
    read_values,
    records_of,
    texts_in,
)

log = logging.getLogger(__name__)

LABEL_FIELDS = ("label", "category", "class", "topic")

Data = str | Path | Iterable[Any]  # a file, or the values that its lines would hold


def read(
    data: Data,
    field: str | None,
    ignore: Collection[str],
    split: Split,
    draw: np.random.Generator,
    lines: bool = False,
    classifies: bool = False,
) -> tuple[list[Record], list[Hashable]]:
    if isinstance(data, str | Path):
        values = list(read_values(Path(data).expanduser(), field, lines))
    elif hasattr(data, "keys"):  # The names of its columns or parts would pass for records.
        raise Refused(f"a {type(data).__name__} is no list of records; give its rows, or one of its splits")
    else:
        values = [(f"record {number}", _without_nan(value)) for number, value in enumerate(data, 1)]
    label = split.field
    if split.kind == "dirichlet" and not label:
        label = next((name for name in LABEL_FIELDS if all(key_in(value, name) for _, value in values)), None)
    trained = (*TEXT_FIELDS, *TURNS_FIELDS, *SYSTEM_FIELDS, *["label"] * classifies)
    if label and (outer := label.partition(".")[0]).lower() not in trained:
        ignore = [*ignore, label, outer]
    kept = [(record, *value) for record, value in zip(records_of(values, field, ignore), values, strict=True) if record]
    if not (records := [record for record, _, _ in kept]):
        raise Refused("the data has no text to train on")
    if label:
        labels: list[Hashable] = [_label(value, label, where) for _, where, value in kept]
        log.info("splitting by the field %s, which has %d values", quote(label), len(set(labels)))
    elif split.kind == "dirichlet":
        labels = list(topics(list(map(_text, records)), draw))
        log.info("the records have no label, so they are split by %d topics, found from their words", len(set(labels)))
    else:
        labels = [None] * len(records)
    return records, labels


def _without_nan(value: Any) -> Any:
    """It is a table's empty cell, as in a file."""
    if isinstance(value, dict):
        return {key: _without_nan(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(_without_nan, value))
    return None if isinstance(value, float) and math.isnan(value) else value


def _label(value: Any, name: str, where: str) -> str:
    """A name such as meta.hospital leads into an object."""
    for step in [name] if key_in(value, name) else name.split("."):
        if (key := key_in(value, step)) is None:
            fields = f"Its fields are {quote(list(value))}" if isinstance(value, dict) else "It has no fields"
            raise Refused(f"{where}: the record has no field {quote(name)} to split by. {fields}")
        value = value[key]
    if isinstance(value, str) and value.strip():
        return value.strip().encode(errors="replace").decode()
    return json.dumps(value, sort_keys=True, default=str)


def _text(record: Record) -> str:
    return record if isinstance(record, str) else " ".join(texts_in([turn["content"] for turn in record.messages]))
