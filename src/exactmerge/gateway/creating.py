"""Creating a model: declare its layout, send its chunks, publish version 0."""

import math
import secrets
import time

import numpy as np
from msgspec import Struct

from exactmerge import limits
from exactmerge.arithmetic.bounds import norm
from exactmerge.arithmetic.types import FLOATS
from exactmerge.checkpoints.tensorfile import transpose
from exactmerge.errors import Damaged, Refused, Unavailable
from exactmerge.formats.api import Draft, ModelStatus, NewModel
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Fixed, Piece
from exactmerge.formats.names import check_name
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.gateway.call import BYTES, MODEL, Access, Call, Routes
from exactmerge.gateway.models import status_of
from exactmerge.merger import results
from exactmerge.merger.publishing import publish
from exactmerge.rounds import admin, rules
from exactmerge.rounds.facts import Recorded
from exactmerge.rounds.view import Model
from exactmerge.store.intake import Source

routes = Routes()


class DraftQuery(Struct):
    id: str
    hash: str | None = None  # the BLAKE3 of the body


@routes.add("POST", "/v1/models", Access.ADMIN, body=NewModel, answer=Draft)
async def create_model(call: Call) -> Draft:
    """Begin a model. Then PUT each chunk that the answer lists, and POST to `ready`."""
    new, mirror = await call.json(NewModel), call.services.mirror
    check_name(new.name, "model")
    new.layout.check()
    admin.check_policy(new.policy)
    model_id = new.id or secrets.token_hex(8)
    if not admin.is_created(mirror.view, new.name, model_id):
        admin.check_not_deleted(mirror.view, new.name, model_id)
        placed = await call.services.store.put(model_id, 0, [encode(new.layout)])
        await mirror.transact(
            lambda view: admin.create_model(view, new.name, new.layout, new.policy, placed, time.time())
        )
    return Draft(model_id, new.layout.chunks())


def _draft(call: Call) -> Model:
    model = call.services.view.model(call.path("model"), unfinished=True)
    if model.round.model_id != call.query(DraftQuery).id:
        raise Refused(f"model {model.name} was created by another request meanwhile", "conflict")
    return model


def _prepare(layout: Layout, number: int, data: bytes, inputs: str, node: str) -> tuple[Recorded, Header, list[Buffer]]:
    if number >= len(layout.matrices):
        header = Header.of([data])
        return Recorded(inputs, node, fixed=Fixed(header.name, Piece(len(data), header.hash_of(0)))), header, [data]
    spec = layout.matrices[number]
    stored = np.frombuffer(data, FLOATS[spec.dtype]).reshape(spec.stored_shape)
    size = norm(stored)
    if not math.isfinite(size):
        raise Refused(f"{spec.module}: the base matrix holds NaN or infinite values")
    made = results.first_version(transpose(stored) if spec.transposed else stored, layout.head_rank(number), number)
    return Recorded(inputs, node, made.result, norm=size), made.header, made.parts


@routes.add("PUT", MODEL + "/chunks/{number}", Access.ADMIN, query=DraftQuery, body=BYTES)
async def put_chunk(call: Call) -> None:
    """One chunk of the base, as the checkpoint's file has it."""
    services, model, number = call.services, _draft(call), call.number("number")
    layout, model_id = await services.catalog.layout(model), model.round.model_id
    chunks = layout.chunks()
    if number >= len(chunks):
        raise Refused(f"the model has only {len(chunks)} chunks", "not_found")
    if model.version >= 0 or rules.has_result(services.view, model, number):
        return
    if call.length(chunks[number].size) != chunks[number].size:
        raise Refused(f"chunk {number} must have {chunks[number].size} bytes")
    expected = call.query(DraftQuery).hash

    def prepare(received: list[bytes]) -> tuple[Recorded, Header, list[Buffer]]:
        data = b"".join(received)
        received.clear()
        if expected and digest(data) != expected:
            raise Damaged(f"chunk {number} does not match its hash")
        return _prepare(layout, number, data, inputs, services.store.node)

    inputs = model.inputs
    async with services.bulk.claim(2 * chunks[number].size, limits.QUEUE_S):
        recorded, header, parts = await services.threads.run(
            prepare, await Source(call.body()).take(chunks[number].size)
        )
        placed = await services.store.put(model_id, 0, parts, header)
    await services.mirror.transact(lambda view: rules.record(view, model.name, number, recorded, placed), "chunk")


@routes.add("POST", MODEL + "/ready", Access.ADMIN, query=DraftQuery, answer=ModelStatus)
async def finish_model(call: Call) -> ModelStatus:
    """Publish version 0 and open round 1."""
    services, model = call.services, _draft(call)
    if model.version < 0:
        count = len((await services.catalog.layout(model)).chunks())
        if missing := [number for number in range(count) if number not in model.results]:
            raise Refused(f"{len(missing)} chunks have not been sent, such as {missing[:10]}", "conflict")
        await publish(services.store, services.catalog, model.name)
        if _draft(call).version < 0:
            raise Unavailable("some chunks of the base are short of copies just now", "no_quorum")
    return await status_of(services, model.name)
