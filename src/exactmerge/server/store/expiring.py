"""Lets a model's old versions and uploads expire. A version's receipts move into their book first."""

import logging
from functools import partial

from exactmerge.errors import ExactMergeError
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Receipts
from exactmerge.rounds import receipts, retention
from exactmerge.rounds.view import Model
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import RECEIPTS

log = logging.getLogger(__name__)


async def expire(store: Store, name: str) -> bool:
    """False if a version has to wait, as for a node that holds its receipts. It holds up no other."""
    due, filed = retention.due(store.mirror.view, name).versions, set[int]()
    for number in due:
        try:
            await _file(store, store.mirror.view.model(name), number)
        except ExactMergeError as error:
            log.debug("version %d of model %s cannot expire yet: %s", number, name, error)
        else:
            filed.add(number)
        if len(filed) == retention.AT_ONCE:
            break
    if (rule := partial(retention.collect, name=name, filed=filed))(store.mirror.view):
        await store.mirror.transact(rule, "collect")
    return len(filed) == len(due)


async def _file(store: Store, model: Model, number: int) -> None:
    view = store.mirror.view
    if number not in model.versions:
        return
    copies = view.blobs.get(blob := model.version_blob(number))
    if copies is None or view.members.keys().isdisjoint(copies.holders):
        return  # They are lost. The book then lacks the round, which makes its answer `forgotten`.
    (data,) = await store.reader.read(blob, [RECEIPTS])
    for page in receipts.pages(model, number, decode(data, Receipts, f"blob {blob}")):
        await store.mirror.transact(partial(receipts.file, name=model.name, page=page, read_from=blob))
