"""Finds an erased site's files of unpublished rounds that the ledger does not list, by what they say themselves.

Those are uploads that were refused, cut or never answered, and the receipts of merges that were withdrawn. The sweep
spares them until the round is over, which a programme's last round never is.
"""

from contextlib import suppress
from functools import partial
from pathlib import Path

from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Receipts
from exactmerge.formats.pack import Buffer
from exactmerge.formats.upload import COVER_BYTES, Cover
from exactmerge.rounds.identity import erasure
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import Model
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.catalog import RECEIPTS
from exactmerge.server.store.disk import header_of, read_exactly


class Traces:
    def __init__(self, store: Store) -> None:
        self._mirror, self._disk = store.mirror, store.disk
        self._sites: dict[Path, frozenset[str]] = {}  # that each file names

    async def find(self) -> set[BlobId]:
        found, known, self._sites = set[BlobId](), self._sites, {}
        for model in list(self._mirror.view.models.values()):
            for path, blob in self._unlisted(model).items():
                with suppress(Unavailable):  # It is gone, or is tried again.
                    if path not in known:
                        known[path] = await self._disk.read([path], partial(self._sites_in, path, blob))
                    self._sites[path] = known[path]
                    if any(erasure.may_be_erased(self._mirror.view, model, site, blob.round) for site in known[path]):
                        found.add(blob)
        return found

    def _unlisted(self, model: Model) -> dict[Path, BlobId]:
        if model.version < 0 or not erasure.has_had_one(self._mirror.view, model):
            return {}
        listed, disk = self._mirror.view.blobs, self._disk
        files = {disk.path(blob): blob for blob in disk.added_at if blob not in listed}
        files |= {path: blob for path, (blob, _) in disk.cut.items() if blob not in listed}
        model_id = model.round.model_id
        return {path: blob for path, blob in files.items() if blob.model_id == model_id and blob.round > model.version}

    def _sites_in(self, path: Path, blob: BlobId) -> frozenset[str]:
        def part(number: int) -> Buffer:
            return read_exactly(file, header.offsets[number], header.sizes[number])

        with suppress(Damaged, Refused):
            header = header_of(file := self._disk.reads.open(path), blob)
            if header.sizes[0] <= COVER_BYTES:
                with suppress(Refused):
                    return frozenset([decode(part(0), Cover, "a cover").site])
            if len(header.sizes) == RECEIPTS + 1:
                receipts = decode(part(RECEIPTS), Receipts, "receipts")
                return frozenset(receipt.site for receipt in (*receipts.counted, *receipts.dropped))
        return frozenset()
