"""Scores as they are stored, in batches that are only ever added, and as they count.

No write looks for an earlier score. A reader keeps the latest value of each site, manifest and metric, so a repeat
counts once in whatever order the batches are read.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec import Struct

from exactmerge.formats.scores import Score, State
from exactmerge.rounds.state.view import Model


class Line(Struct, frozen=True, array_like=True, gc=False):
    site: int  # its number, so that erasing a site leaves no name here
    measured_at: float
    examples: int
    values: tuple[float, ...]
    turn: int = 0  # see filing.py; 0 if release 0.7.0 filed it


class Subject(Struct, frozen=True, array_like=True):
    """What the scores of one batch share."""

    version: int
    manifest: str
    is_published: bool  # as the scores came
    metrics: tuple[str, ...]


class Batch(Struct, frozen=True, array_like=True):
    subject: Subject
    lines: list[Line]


class Value(Struct, frozen=True, order=True, gc=False):
    measured_at: float
    value: float
    examples: int
    turn: int = 0


Column = dict[str, Value]  # by site


@dataclass
class Sheet:
    """The scores of one manifest."""

    version: int
    manifest: str
    state: State
    columns: dict[str, Column] = field(default_factory=dict)  # by metric
    rivals: dict[tuple[str, str], list[Value]] = field(default_factory=dict, compare=False)  # by metric and site

    @property
    def size(self) -> int:
        return sum(map(len, self.columns.values()))

    def add(self, batch: Batch, names: Mapping[int, str], only: str | None = None) -> None:
        lines = [(names[line.site], line) for line in batch.lines if line.site in names]
        for place, metric in enumerate(batch.subject.metrics if lines else ()):
            if only not in (None, metric):
                continue
            column = self.columns.setdefault(metric, {})
            for site, line in lines:
                value = Value(line.measured_at, line.values[place], line.examples, line.turn)
                column[site] = self._latest((metric, site), column[site], value) if site in column else value

    def take_in(self, other: "Sheet") -> None:
        if other.state == "published":
            self.state = other.state
        for metric, theirs in other.columns.items():
            column = self.columns.setdefault(metric, {})
            both = {site: column[site] for site in column.keys() & theirs.keys()}
            column.update(theirs)
            for site, value in both.items():
                column[site] = self._latest((metric, site), value, theirs[site])
        for (metric, site), values in other.rivals.items():
            self.columns[metric][site] = self._latest((metric, site), self.columns[metric][site], *values)

    def _latest(self, key: tuple[str, str], *values: Value) -> Value:
        """Only their times can order the last value that has a turn and the last that has none. Both are kept."""
        ordered = sorted((*values, *self.rivals.get(key, ())), key=lambda each: (each.turn, each))
        if len(last := {bool(each.turn): each for each in ordered}) == 1:
            return ordered[-1]
        self.rivals[key] = list(last.values())
        return max(last.values(), key=lambda each: (each.measured_at, each.turn))

    def has_another(self, site: str, subject: Subject, line: Line, turns: range) -> bool:
        """Whether the line would change a value of one of these turns."""
        known = (self.columns.get(metric, {}).get(site) for metric in subject.metrics)
        return self.manifest == subject.manifest and any(
            old and old.turn in turns and (old.value, old.examples) != (new, line.examples)
            for old, new in zip(known, line.values, strict=True)
        )

    def scores(self) -> Iterator[Score]:
        rows = defaultdict[tuple[str, int], dict[str, Value]](dict)
        for metric, column in sorted(self.columns.items()):
            for site, value in column.items():
                rows[site, value.examples][metric] = value
        for (site, examples), row in sorted(rows.items()):
            metrics = {metric: each.value for metric, each in row.items()}
            yield Score(site, self.version, metrics, examples, self.manifest, self.state, max(row.values()).measured_at)


def mean(values: Collection[Value]) -> float:
    return math.fsum(each.value * each.examples for each in values) / sum(each.examples for each in values)


def names_of(model: Model, site: str | None = None) -> dict[int, str]:
    """By number, the sites whose scores count, or only this one."""
    return {each.number: name for name, each in model.sites.items() if site in (None, name) and not each.erased}


def sheets_in(batches: Iterable[Batch], names: Mapping[int, str], metric: str | None = None) -> list[Sheet]:
    """By version. Each is published or else withdrawn, and may say no more than that."""
    sheets: dict[tuple[int, str], Sheet] = {}
    for batch in batches:
        key = batch.subject.version, batch.subject.manifest
        if key not in sheets:
            sheets[key] = Sheet(*key, "withdrawn")
        sheets[key].add(batch, names, metric)
        if batch.subject.is_published:
            sheets[key].state = "published"
    return [sheets[key] for key in sorted(sheets)]


def joined(pieces: Sequence[Sheet]) -> Sheet:
    """The sheet of all the batches that these sheets of one manifest were made from. None of them is changed."""
    if len(pieces) == 1:
        return pieces[0]
    whole = Sheet(pieces[0].version, pieces[0].manifest, "withdrawn")
    for piece in pieces:
        whole.take_in(piece)
    return whole


def sheets_of(
    model: Model, batches: Iterable[Batch], site: str | None = None, metric: str | None = None
) -> list[Sheet]:
    """By version. With `site` or `metric`, they have only its scores."""
    sheets = [sheet for sheet in sheets_in(batches, names_of(model, site), metric) if sheet.columns]
    for sheet in sheets:
        if sheet.state == "withdrawn" and model.held and model.held.manifest == sheet.manifest:
            sheet.state = "held"
    return sheets
