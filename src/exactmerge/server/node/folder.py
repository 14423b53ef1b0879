"""What a node remembers of the ledger, in its own folder."""

import asyncio
import logging
import math
from contextlib import suppress
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest
from exactmerge.rounds import resuming
from exactmerge.rounds.ages import Which
from exactmerge.rounds.resuming import Note
from exactmerge.rounds.witness import Mark, SeenAction, Witness
from exactmerge.server import host
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.disk import Disk

T = TypeVar("T")

# Each is one line of JSON, and one with its digest and padding.
WITNESS, MODELS, OPENINGS = "witness.json", "models.json", "openings.json"
CLOCK_STEP_S = 1.0  # from which the time of day has been set

log = logging.getLogger(__name__)


def _load(disk: Disk, name: str, kind: type[T]) -> T | None:
    path = disk.folder / name
    try:
        text, _, checksum = disk.files.read_whole(path).partition(b"\n")
        if checksum.rstrip() != digest(text).encode():
            raise Refused(f"{path} does not match its hash")
        return decode(text, kind, str(path))
    except FileNotFoundError:
        return None
    except Refused as error:  # As with an empty disk, the other nodes still remember.
        log.warning("starting with no memory of the ledger: %s", error)
        return None


async def _save(store: Store, name: str, value: object, unsaved: set[str]) -> None:
    disk, text = store.disk, encode(value)
    content = text + b"\n" + digest(text).encode()
    try:
        await disk.wait_for(partial(disk.files.write_reserved, disk.folder / name, content))
    except (OSError, Unavailable):
        unsaved.add(name)
        raise
    unsaved.discard(name)


def load_witness(disk: Disk) -> Witness:
    """One that cannot be read may be whole, and the last memory of what the ledger had, so the node must not start."""
    try:
        return _load(disk, WITNESS, Witness) or Witness()
    except OSError as error:
        raise Unavailable(
            f"cannot read {disk.folder / WITNESS} ({error.strerror}), so this node could not tell an old ledger from "
            "the newest. Mend the disk or, if the other nodes are serving, remove that file"
        ) from error


async def _load_note(disk: Disk) -> Note | None:
    noted = await disk.wait_for(partial(_load, disk, MODELS, Note))
    return noted and resuming.completed(noted, await disk.wait_for(partial(load_witness, disk)))


async def keep_witness(store: Store, unsaved: set[str]) -> None:
    """Saves the latest facts soon after they change, and again once a write of this node's has followed them."""
    mirror, saved, seen_at = store.mirror, None, 0
    while True:
        view = mirror.view
        facts, mark = Witness.of(view), Mark.of(view, store.node)
        state = (facts, store.holdings.incarnation)  # A new incarnation may have an emptied folder.
        if saved is None or saved[0] != state:
            seen_at = view.revision
        if not (is_marked := mark.revision > seen_at):
            mirror.sync_soon()
        if saved != (state, is_marked):
            await _save(store, WITNESS, replace(facts, mark=mark), unsaved)
            saved = (state, is_marked)
        await mirror.milestone.wait(0.25)


async def keep_models(store: Store, unsaved: set[str]) -> None:
    """Far larger than the witness, so it is saved only after a version, an admin's change, or a model's moving on."""
    noted, saved = None, None
    with suppress(OSError, Unavailable):  # A note that cannot be read must not keep the next from being written.
        noted = await _load_note(store.disk)
    while True:
        view = store.mirror.view
        state = (
            store.holdings.incarnation,
            SeenAction.of(view),
            [tuple(model.versions) for model in view.models.values()],
            [bool(model.accepted) for model in view.models.values() if model.round.model_id in (store.spared or ())],
        )
        if state != saved:
            noted = resuming.note(view, host.wall(), noted)
            store.spared = noted.spared
            await _save(store, MODELS, noted, unsaved)
            saved = state
        await asyncio.sleep(1)


def load_openings(disk: Disk) -> dict[Which, float]:
    with suppress(OSError):
        return dict(_load(disk, OPENINGS, list[tuple[Which, float]]) or ())
    return {}


async def keep_openings(store: Store) -> None:
    """By this node's own time of day, so that after a restart it does not matter how far that is from another's."""
    mirror, openings = store.mirror, {}
    for name, model in mirror.view.models.items():
        if model.deadline is not None and (age := mirror.age(name)).is_whole:
            openings[age.which] = host.wall() - age.at_least_s(host.now())
        elif (which := Which.of(model.round)) in mirror.openings:
            openings[which] = mirror.openings[which]
    if any(abs(at - mirror.openings.get(which, -math.inf)) > CLOCK_STEP_S for which, at in openings.items()):
        with suppress(OSError, Unavailable):  # Until a try succeeds, the ledger's time of the opening serves.
            await _save(store, OPENINGS, list(openings.items()), set())
            mirror.openings = openings


async def mend_ledger(store: Store, unsaved: set[str]) -> None:
    """For a ledger that an operator has accepted, before this node serves from it."""
    noted, mirror = await _load_note(store.disk), store.mirror
    await mirror.sync()
    for rule in resuming.steps(noted, mirror.view, host.wall()) if noted else ():
        if rule(mirror.view):
            await mirror.transact(rule)
    with suppress(OSError, Unavailable):  # Now, since an older note is read with the witness that is about to go.
        await _save(store, MODELS, resuming.first_note(mirror.view, host.wall(), noted), unsaved)
