"""Reads the scores of some versions from a model's book."""

import asyncio
from collections.abc import Iterable
from itertools import groupby
from typing import Protocol

import msgspec

from exactmerge.rounds.scores.filing import BOOK, first_key, turn
from exactmerge.rounds.scores.sheets import Batch, Sheet, Subject, sheets_in, sheets_of
from exactmerge.rounds.state import books
from exactmerge.rounds.state.facts import Generation
from exactmerge.rounds.state.view import Model
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.gateway.reporter import Reporter
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care import log_compaction


class Sources(Protocol):
    store: Store
    reporter: Reporter


async def read_sheets(
    services: Sources,
    model: Model,
    versions: Iterable[int],
    site: str | None = None,
    skips_lost: bool = False,
    metric: str | None = None,
) -> list[Sheet]:
    batches: list[Batch] = []
    for _, run in groupby(enumerate(sorted(set(versions))), lambda pair: pair[1] - pair[0]):
        numbers = [number for _, number in run]
        keys = first_key(numbers[0]), first_key(numbers[-1] + 1)
        batches += [
            row
            async for row in log_compaction.rows(
                services.store, books.Title(model.name, BOOK), Batch, *keys, skips_lost
            )
        ]
    return await services.reporter.read_alone(model, lambda still: sheets_of(still, batches, site, metric))


class _Heading(msgspec.Struct, array_like=True):
    """A batch without its lines."""

    subject: Subject


class SharedRows:
    """A whole crowd may ask for a version's rows. Those that ask at once share one read, and decode little of it."""

    def __init__(self) -> None:
        self._reads: dict[tuple[Generation, int, int], asyncio.Task[list[bytes]]] = {}

    async def of(self, store: Store, model: Model, version: int) -> list[bytes]:
        """All that the view has now, without lost volumes."""
        view = store.mirror.view
        key = view.generation(model), version, turn(view, model)

        async def read() -> list[bytes]:
            title, keys = books.Title(model.name, BOOK), (first_key(version), first_key(version + 1))
            try:
                return [bytes(row) async for row in log_compaction.rows(store, title, msgspec.Raw, *keys, True)]
            finally:
                del self._reads[key]

        return await asyncio.shield(self._reads.get(key) or self._reads.setdefault(key, spawn(read())))


def published_manifest(rows: Iterable[bytes], named: str | None) -> str | None:
    subjects = (msgspec.json.decode(row, type=_Heading).subject for row in rows)
    return next((each.manifest for each in subjects if each.is_published and named in (None, each.manifest)), None)


def own_sheets(rows: Iterable[bytes], site: str, number: int) -> list[Sheet]:
    """Only rows that may have the site's line are decoded."""
    line_start = b"[%d," % number
    return sheets_in((msgspec.json.decode(row, type=Batch) for row in rows if line_start in row), {number: site})
