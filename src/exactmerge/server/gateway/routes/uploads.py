"""The routes for uploads in the cluster's own format, which can be resumed through any node."""

from itertools import chain
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct

from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.flow.constants import PASSED_OVER_S
from exactmerge.formats import upload
from exactmerge.formats.api import UploadState
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import BadPrefix, Buffer
from exactmerge.formats.resumption import SENT_HEADER, VALUES_HEADER, WAITED_HEADER, Sent
from exactmerge.rounds import refusals
from exactmerge.rounds.state.facts import BlobId
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.gateway import access_log
from exactmerge.server.gateway.call import BYTES, MODEL, Access, Call, Number, Routes
from exactmerge.server.gateway.routes.internal import PartsQuery, parts_asked
from exactmerge.server.gateway.upload import starts
from exactmerge.server.gateway.upload.accepting import Incoming, metrics_in
from exactmerge.server.gateway.upload.receiving import buffer_bytes
from exactmerge.server.gateway.upload.tries import Try

UPLOAD = MODEL + "/rounds/{round}/uploads/{name:[0-9a-f]+}"
PACKS = MODEL + "/rounds/{round}/uploads/{name:[0-9a-f,]+}/pack"
PARTS_A_READ, READS_AT_ONCE = 8, 4
ADAPTER_CHARACTERS = 100  # More than any `adapter_name` has. A refusal keeps it in the ledger.

routes = Routes()


class AdapterQuery(Struct):
    adapter: str = ""  # FACTORS.EXAMPLES as in the cover. With it, a repeat that is coded otherwise gets its receipt


class OffsetQuery(AdapterQuery):
    offset: Number = 0  # of the body within the pack
    waited: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # seconds since the site's first attempt, for the dashboard
    again: Number = 0  # the number of the site's last refusal, to send an upload that was refused before
    had_receipt: bool = False  # which a restore or a recovery has lost. A later setting `epsilon` does not bar it.


def _incoming(call: Call, again: int = 0, had_receipt: bool = False) -> Incoming:
    if len(call.path("name")) != 64:
        raise Refused("an upload's name is the 64 hex digits of its header's BLAKE3")
    values = call.request.headers.get(VALUES_HEADER, "").encode("ascii", "replace").decode()
    names = (name[:ADAPTER_CHARACTERS] for name in (call.query(AdapterQuery).adapter, values))
    named = refusals.Named(call.number("round"), call.path("name"), *names)
    return Incoming(call, call.site or "", named, again, metrics_in(call), had_receipt=had_receipt)


@routes.add("PUT", UPLOAD, Access.SITE, query=OffsetQuery, body=BYTES, answer=Receipt, current=False, final=True)
async def put_upload(call: Call) -> Receipt:
    """Send an upload's pack, or the rest of it. The same upload again gets the same receipt."""
    services, asked, began_at = call.services, call.query(OffsetQuery), host.now()
    incoming = _incoming(call, asked.again, asked.had_receipt)
    offset, call.began = asked.offset, call.began - asked.waited
    if receipt := await incoming.receipt():
        return receipt
    layout = await services.catalog.layout(call.model)
    size = offset + call.length(upload.largest_upload(layout))
    blob = call.model.blob(incoming.name, incoming.round)
    services.store.writer.check_quorum()
    # Without that header it may only have waited at the door. But old sites never send it, nor does a repeated push.
    is_resumed = offset > 0 or asked.waited > PASSED_OVER_S * (1 if SENT_HEADER in call.request.headers else 2)
    this_try, sender = Try(call, blob, offset, size, began_at), call.request.transport

    async def take(has_waited: bool) -> Receipt:
        if has_waited and (receipt := await incoming.receipt()):
            return receipt
        buffer, model = buffer_bytes(layout, size), call.model.name
        async with services.admission.slot(size, buffer, sender, call.caller, is_resumed, model, asked.waited):
            try:
                return await incoming.accept(this_try.source, size)
            except (Damaged, BadPrefix) as error:
                if not offset:
                    raise
                # A start that was never synced can come back wrong after a power cut.
                await services.store.peers.ask_all("DELETE", f"starts/{blob}", bool, services.view.live)
                raise Unavailable(f"the upload must start over: {error}", "resume") from error

    return await this_try.answer(take)


@routes.add("GET", UPLOAD, Access.SITE, query=AdapterQuery, answer=UploadState, final=True)
async def upload_state(call: Call) -> UploadState:
    """After a cut: the receipt if the upload was accepted, or else the offset from which to go on."""
    incoming = _incoming(call)
    if receipt := await incoming.receipt():
        return UploadState(receipt, 0)
    sent = Sent.parse(call.request.headers.get(SENT_HEADER, ""))
    blob, waited = call.model.blob(incoming.name, incoming.round), call.request.headers.get(WAITED_HEADER, "")
    waited_s = float(waited) if waited.isascii() and waited.isdigit() and len(waited) < 10 else 0.0
    sizes = await starts.find(call.services.store, blob, sent, waited_s=waited_s)
    return UploadState(None, max(sizes.values()), refusals.of(call.model, incoming.site).count)


@routes.add("GET", PACKS, Access.AUDITOR, query=PartsQuery, answer=BYTES, current=False)
async def read_uploads(call: Call) -> web.StreamResponse:
    """For audits: a kept upload's header, followed by all its parts or by those listed.

    Several uploads, named with commas between, come end to end.
    """
    services = call.services

    async def read(blob: BlobId, first: int) -> list[Buffer]:
        header, found = await services.store.reader.read_with_header(blob, parts[first : first + PARTS_A_READ])
        return [*found] if first else [header.raw, *found]

    services.check_serving()
    await services.mirror.check(lambda _: call.model)
    blobs = [call.model.blob(name, call.number("round")) for name in call.path("name").split(",")]
    parts = parts_asked(call, 1 + len((await services.catalog.layout(call.model)).parts))
    await access_log.release_uploads(call, call.model, blobs, "read_uploads")
    reads = [(blob, first) for blob in blobs for first in range(0, len(parts) or 1, PARTS_A_READ)]
    for start in range(0, len(reads), READS_AT_ONCE):
        found = await all_of(*(read(*item) for item in reads[start : start + READS_AT_ONCE]))
        response = call.response or await call.start(None)
        for data in chain.from_iterable(found):
            await call.write(data)
    return response
