"""Files each version's receipts in their book, and lets old versions and uploads expire."""

import logging
from functools import partial

from exactmerge.errors import ExactMergeError
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Receipts
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.state import receipts
from exactmerge.rounds.state.books import Title
from exactmerge.rounds.state.receipts import Page
from exactmerge.rounds.state.view import Model
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care import log_compaction
from exactmerge.server.store.catalog import RECEIPTS

log = logging.getLogger(__name__)


async def file_and_expire(store: Store, name: str, may_collect: bool) -> bool:
    """False if a version has to wait, as for a node that holds its receipts. It holds up no other."""
    view = store.mirror.view
    if (model := view.models.get(name)) is None or model.version < 0:
        return True
    last, due = receipts.last_filed(view, model), retention.due(view, name).versions if may_collect else []
    wanted = sorted({*due, *(number for number in model.versions if number > last)})
    filed = set[int]()
    for number in wanted:
        try:
            await file_receipts(store, model, number)
            filed.add(number)
        except ExactMergeError as error:
            log.debug("the receipts of version %d of model %s cannot be filed yet: %s", number, name, error)
    if may_collect and (rule := partial(retention.collect, name=name, filed=filed))(store.mirror.view):
        await store.mirror.transact(rule, "collect")
    return len(filed) == len(wanted)


async def file_receipts(store: Store, model: Model, number: int) -> None:
    """Writes the pages that the book lacks."""
    keys = receipts.key(number, 0), receipts.key(number, count := receipts.page_count(model))
    pages = log_compaction.rows(store, Title(model.name, receipts.BOOK), Page, *keys, skips_lost=True)
    lacking, view = set(range(count)) - {page.index async for page in pages}, store.mirror.view
    if not lacking or number not in model.versions:
        return
    copies = view.blobs.get(blob := model.version_blob(number))
    if copies is None or view.members.keys().isdisjoint(copies.holders):
        return  # They are lost. The book then lacks the round, which makes its answer `forgotten`.
    (data,) = await store.reader.read(blob, [RECEIPTS])
    for page in receipts.pages(model, number, decode(data, Receipts, f"blob {blob}")):
        if page.index in lacking:
            await store.mirror.transact(partial(receipts.file, name=model.name, page=page, read_from=blob))
