"""One metric's scores of a model, kept in memory volume by volume. See journal/scores-in-memory.md.

A volume never changes under its hash, so an erasure or a restore needs no word to this cache.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterable, Mapping
from functools import partial

import msgspec

from exactmerge.rounds.scores.filing import BOOK, first_key
from exactmerge.rounds.scores.sheets import Batch, Sheet, joined, names_of, sheets_in
from exactmerge.rounds.state import books
from exactmerge.rounds.state.books import Row
from exactmerge.rounds.state.facts import Volume
from exactmerge.rounds.state.view import Model
from exactmerge.server.gateway.scores.reading import Sources
from exactmerge.server.store.care import log_compaction

Part = Volume | tuple[bytes, ...]  # or the rows of one version that are still in the ledger
Joined = dict[tuple[int, str], tuple[list[Sheet], Sheet]]  # by version and manifest: the pieces, and their sheet


def _join(parts: Iterable[list[Sheet]], known: Joined, versions: Container[int]) -> Joined:
    pieces = defaultdict[tuple[int, str], list[Sheet]](list)
    for sheet in (sheet for part in parts for sheet in part if sheet.version in versions):
        pieces[sheet.version, sheet.manifest].append(sheet)
    same = {key for key in known.keys() & pieces if set(map(id, known[key][0])) == set(map(id, pieces[key]))}
    return {key: known[key] if key in same else (each, joined(each)) for key, each in sorted(pieces.items())}


class ColumnCache:
    """For one caller at a time. While a version gets no score, its sheet stays the same object."""

    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self._read_for: object = None  # the metric and the sites' names
        self._parts: dict[Part, list[Sheet]] = {}
        self._joined: Joined = {}

    async def sheets(self, model: Model, versions: Collection[int], metric: str) -> list[Sheet]:
        """By version, as of one revision and without lost volumes. Other versions are forgotten."""
        reporter, store, title = self._sources.reporter, self._sources.store, books.Title(model.name, BOOK)
        view, keys = store.mirror.view, list(map(first_key, versions))
        volumes = {
            volume: index
            for index, volume in enumerate(books.volumes(view, title))
            if any(volume.first[: len(key)] <= key <= volume.last for key in keys)
            and not books.is_lost(view, title, volume)
        }
        loose = defaultdict[str, list[Row]](list)
        for key, value in books.loose(view, title):
            loose[key.partition("/")[0] + "/"].append((key, value))
        fresh = {tuple(bytes(value) for _, value in loose[key]): loose[key] for key in keys if key in loose}

        names = await reporter.read_alone(model, names_of)
        if self._read_for != (metric, names):
            self._read_for, self._parts, self._joined = (metric, names), {}, {}
        self._parts = {part: sheets for part, sheets in self._parts.items() if part in volumes or part in fresh}
        for volume, index in volumes.items():
            if volume not in self._parts:
                await self._take({volume: await log_compaction.read_volume(store, title, index, volume)}, names, metric)
        await self._take({part: rows for part, rows in fresh.items() if part not in self._parts}, names, metric)
        self._joined = await reporter.compute(partial(_join, list(self._parts.values()), self._joined, set(versions)))
        return [sheet for _, sheet in self._joined.values() if sheet.columns]

    async def _take(self, parts: Mapping[Part, list[Row]], names: Mapping[int, str], metric: str) -> None:
        def decoded(rows: list[Row]) -> list[Sheet]:
            return sheets_in((msgspec.json.decode(value, type=Batch) for _, value in rows), names, metric)

        self._parts |= await self._sources.reporter.compute(lambda: {part: decoded(parts[part]) for part in parts})
