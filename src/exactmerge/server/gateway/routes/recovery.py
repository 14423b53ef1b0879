"""The routes by which `exactmerge recover` and other nodes learn what this one has seen. They need no ledger."""

from contextlib import suppress
from functools import partial

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import Action
from exactmerge.rounds.archive.witness import Note, Witness
from exactmerge.rounds.state.lineage import Position
from exactmerge.server.gateway.call import Access, Call, Routes
from exactmerge.server.store.witness.folder import Report

routes = Routes()


@routes.add("GET", "/peer/witness", Access.PEER)
async def witness(call: Call) -> Witness:
    """What this node has seen of the ledger."""
    return call.services.store.memory.witness


@routes.add("PUT", "/peer/witness", Access.PEER, body=Witness)
async def hear_witness(call: Call) -> None:
    """The same of a node that refuses the ledger."""
    told = await call.json(Witness)
    with suppress(Unavailable):
        await call.services.store.hearing.heed([told])


@routes.add("PUT", "/peer/witness/{stretch}/{revision}", Access.PEER)
async def second_write(call: Call) -> int:
    """Save that the ledger has this write of another node. The answer is the revision that is saved."""
    return await call.services.store.confirmer.second(Position(call.path("stretch"), call.number("revision")))


@routes.add("GET", "/peer/history", Access.PEER)
async def history(call: Call) -> Report:
    """What this node has seen of the ledger, and which notes it has."""
    return await call.services.store.memory.report()


@routes.add("GET", "/peer/history/notes/{which}", Access.PEER)
async def note(call: Call) -> Note:
    """One of those notes."""
    if found := await call.services.store.memory.note(call.path("which")):
        return found
    raise Refused("this node has no such note", "not_found")


@routes.add("GET", "/peer/history/blobs", Access.PEER)
async def blobs(call: Call) -> set[str]:
    """The blobs on this node's disk, of any history."""
    store = call.services.store
    return await store.disk.wait_for(store.memory.folder.blobs)


@routes.add("GET", "/peer/history/log/{blob}", Access.PEER)
async def log_volume(call: Call) -> list[Action]:
    """The lines in one of those blobs, if it is a whole volume of the log."""
    store = call.services.store
    return await store.disk.wait_for(partial(store.memory.folder.log_volume, call.path("blob")))


@routes.add("PUT", "/peer/history/retired/{ledgers}", Access.PEER)
async def retire(call: Call) -> bool:
    """Never use these ledgers again. Their ids have commas between them."""
    await call.services.store.memory.retire(call.path("ledgers").split(","))
    return True


@routes.add("DELETE", "/peer/history/left", Access.PEER)
async def prune(call: Call) -> bool:
    """Delete the notes and blobs of the histories that recoveries have left."""
    await call.services.store.memory.prune()
    return True
