"""Reads the scores of some versions from a model's book."""

from collections.abc import Iterable
from itertools import groupby
from typing import Protocol

import msgspec

from exactmerge.rounds.scores.filing import BOOK, first_key
from exactmerge.rounds.scores.sheets import Batch, Sheet, sheets_in, sheets_of
from exactmerge.rounds.state import books
from exactmerge.rounds.state.view import Model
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


async def read_own_sheets(store: Store, model: Model, version: int, site: str, number: int) -> list[Sheet]:
    """One site's, without lost volumes. A whole crowd may ask, so only rows that may have its line are decoded."""
    keys, line_start = (first_key(version), first_key(version + 1)), b"[%d," % number
    rows = log_compaction.rows(store, books.Title(model.name, BOOK), msgspec.Raw, *keys, skips_lost=True)
    batches = [msgspec.json.decode(row, type=Batch) async for row in rows if line_start in bytes(row)]
    return sheets_in(batches, {number: site})
