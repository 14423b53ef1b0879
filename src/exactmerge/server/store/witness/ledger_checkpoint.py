"""Keeps a running node's witness and note up to date, and moves the node from one ledger to the next."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.limits import MIB
from exactmerge.rounds.archive import going_back
from exactmerge.rounds.archive.migration import OldNote
from exactmerge.rounds.archive.witness import Note, Witness
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.identity import withdrawal
from exactmerge.rounds.review import returning
from exactmerge.rounds.state.lasting import Lasting
from exactmerge.rounds.state.lineage import NOWHERE, Position
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import Signal, spawn
from exactmerge.server.replica.mirror import RUSH_TABLES, Mirror
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.witness.folder import CURRENT, LEFT, NOTE, OLD_NOTE, WITNESS, Folder, Report

LOOK_S = 0.25
RUSH_LOOK_S = 1.0  # for the witness. Two nodes save it for each receipt, so the others need not keep pace.
NOTE_BYTES_PER_S = 2 * MIB  # so that the note of a large, busy ledger takes little of the disk and the loop
MISSED = (
    "the ledger lacks writes that this node has seen, since it was recovered while this node was away. "
    "`exactmerge recover --list` names them; choose with --from which history goes on"
)

log = logging.getLogger(__name__)


def load_witness(disk: Disk) -> Witness:
    """One that cannot be read may be whole, and the last memory of what the ledger had, so the node must not start."""
    try:
        return Folder(disk.files, disk.folder).witness()
    except OSError as error:
        raise Unavailable(
            f"cannot read {error.filename or disk.folder / WITNESS} ({error.strerror}), so this node could not tell an "
            "old ledger from the newest. Mend the disk or, if the other nodes are serving, remove that file"
        ) from error


class Memory:
    def __init__(self, mirror: Mirror, disk: Disk, holdings: Holdings) -> None:
        self._mirror, self._disk, self._holdings = mirror, disk, holdings
        self.folder = Folder(disk.files, disk.folder)
        self.unsaved: set[str] = set()  # the files that the disk would not take
        self.saved = NOWHERE  # of the witness on the disk
        self.saved_to = 0  # its last revision, which may be that of the node's own write
        self._on_disk: tuple[Witness, int] | None = None  # with the incarnation that saved it
        self._keeping: asyncio.Task[None] | None = None  # the last save that answers may wait for,
        self._keeping_since = 0.0  # and when it began
        self._noted_to = self._note_wanted_to = 0  # revisions: of the note on the disk, and that an answer waits for
        self._noting = Signal()  # when either has moved
        self._missed_by, self._is_pruned = "", asyncio.Event()
        self._at_start: Witness | None = mirror.witness  # until the folder is ready for the mirror's ledger
        self._saving = {WITNESS: asyncio.Lock(), NOTE: asyncio.Lock()}

    @property
    def witness(self) -> Witness:
        seen = self._mirror.witness
        return replace(self._at_start, retired=seen.retired, heard=seen.heard) if self._at_start else seen

    async def take_up(self, tell: Callable[[str | None], None]) -> None:
        """Once the mirror has a ledger, and before the node deletes or saves anything.

        If nobody has chosen to give up what only this node saw, `tell` is told, and it waits for that choice.
        """
        view, disk, before = self._mirror.view, self._disk, self.witness
        founding, blobs = view.founding, [str(blob) for blob in (*disk.blobs, *disk.aside)]
        if founding.replaces and before.ledger != founding.id:
            if (blobs or before.ledger) and not (before.ledger in founding.continues and before.is_in(view)):
                await disk.wait_for(partial(self.folder.leave, founding.id, blobs))
            await disk.wait_for(partial(self.folder.bring_back, set(map(str, view.blobs))))
            for which, note in await disk.wait_for(lambda: list(self.folder.notes())):
                if isinstance(note, Note):
                    await self._end_tokens(note.view())
                elif which == founding.id:  # It has the revocations of all the earlier notes.
                    raise Unavailable(f"{note}. Mend the disk, or remove that file")
        if await disk.wait_for(self.folder.left):
            await self._mirror.transact(partial(retention.note_left, node=self._holdings.node, has_any=True))
            log.warning("%s holds a history that was left, until `exactmerge recover --prune`", disk.folder / LEFT)
        if before.was_missed(view):
            log.error("%s", MISSED)
            tell(MISSED)
            self._missed_by = founding.id
            await self._is_pruned.wait()
            tell(None)
        if old := await disk.wait_for(partial(self.folder.load, OLD_NOTE, OldNote)):
            await self._end_tokens(old.view())
            await disk.wait_for(partial(self.folder.retire_old_note, old, blobs))
        self._at_start = None

    async def prune(self) -> None:
        """That is the operator's word for what a recovery has missed too, so a node that stayed out then joins."""
        if self._missed_by:
            await self._delete_strays()
            self._at_start = replace(self._mirror.witness, is_final=False)
            await self.save_witness()
            self._missed_by = ""
            self._is_pruned.set()
        await self._disk.wait_for(self.folder.prune)

    async def _delete_strays(self) -> None:
        """A node that stays out runs no sweep, so it may still have what was erased."""
        disk = self._disk
        await disk.discard_cut(lambda _: True)
        for blob in (*disk.blobs, *disk.aside):
            if blob not in self._mirror.view.blobs:
                await disk.delete(blob)
                if disk.has_file(blob):
                    raise Unavailable(f"{disk.path(blob)} could not be deleted")

    async def _end_tokens(self, left: View) -> None:
        """The recovery may not have reached this node."""
        for step in going_back.steps(self._mirror.view, [Lasting.of(left)], host.wall()):
            if step(self._mirror.view):
                await self._mirror.transact(step)
        rules = partial(withdrawal.set_aside_overtaken, now=host.wall()), partial(returning.hold_further, left=left)
        for step in rules:
            while step(self._mirror.view):
                await self._mirror.transact(step)

    async def _in_turn(self, name: str, write: Callable[[], int]) -> int:
        async def in_turn() -> int:
            async with self._saving[name]:
                return await self._disk.wait_for(write, self._disk.apart)

        return await asyncio.shield(in_turn())  # The thread writes on, so the next write must still wait for it.

    async def _save(self, name: str, value: object) -> int:
        try:
            size = await self._in_turn(name, partial(self.folder.save, name, value))
        except Unavailable:
            self.unsaved.add(name)
            raise
        self.unsaved.discard(name)
        return size

    async def save_witness(self) -> None:
        if self._at_start:
            await self._save(WITNESS, self.witness)
            return
        witness, incarnation = self.witness, self._holdings.incarnation
        await self._save(WITNESS, replace(witness, is_final=False))
        self._on_disk, self.saved = (witness, incarnation), witness.position
        self.saved_to = max(witness.position.revision, witness.written.revision)

    def _keep(self) -> "asyncio.Task[None]":
        if self._keeping is None or self._keeping.done():
            self._keeping, self._keeping_since = spawn(self.save_witness()), host.now()
        return self._keeping

    async def has_saved(self, revision: int, patience_s: float) -> bool:
        """Brings the witness on the disk to this revision, unless a save fails or takes that long. Callers share it."""
        while self.saved_to < min(revision, self._mirror.position.revision) and self._at_start is None:
            await asyncio.wait([save := self._keep()], timeout=self._keeping_since + patience_s - host.now())
            if not save.done() or save.cancelled() or save.exception():
                break
        return self.saved_to >= revision

    async def has_noted(self, revision: int, patience_s: float) -> bool:
        """The same for the note, once the view has that revision."""
        self._note_wanted_to = max(self._note_wanted_to, revision)
        self._noting.fire()
        return await self._noting.until(lambda: self._noted_to >= revision, patience_s)

    def _note_saved(self, position: Position) -> None:
        self._noted_to = position.revision
        self._noting.fire()

    async def keep_witness(self) -> None:
        while True:
            if (self.witness, self._holdings.incarnation) != self._on_disk:  # Its folder may be emptied.
                await asyncio.shield(self._keep())
            await self._mirror.milestone.wait(RUSH_LOOK_S if self._mirror.is_in_a_rush else LOOK_S)

    async def keep_note(self) -> None:
        """Saves it whole, and then appends what changes until it is time for that again.

        Uploads alone bring that time only once they have doubled the note, so each costs the same however many there
        are. Any other change is saved whole as soon as the pace allows, which also erases what was deleted.
        """
        mirror, view, incarnation = self._mirror, self._mirror.view, self._holdings.incarnation
        noted, log_bytes, is_outdated = view.position, 0, False
        mirror.take_touched()
        size = await self._save(NOTE, Note.of(view))
        rest_until = host.now() + size / NOTE_BYTES_PER_S

        def is_awaited() -> bool:
            return noted.revision < self._note_wanted_to <= view.position.revision

        while True:
            self._note_saved(noted)
            await self._noting.until(is_awaited, LOOK_S)
            keys = mirror.take_touched() if view.position != noted else []
            is_outdated |= log_bytes > size or not {key.partition("/")[0] for key in keys} <= RUSH_TABLES
            is_replaced = mirror.view is not view or self._holdings.incarnation != incarnation  # or its folder emptied
            if is_replaced or (is_outdated and host.now() >= rest_until):
                break
            if not keys:
                continue
            sequel, noted = Note.sequel(view, keys, noted), view.position
            try:
                log_bytes += await self._in_turn(NOTE, partial(self.folder.append, sequel))
            except Unavailable:  # The whole note has room that is kept for it.
                break
        await self._noting.until(lambda: self._noted_to < self._note_wanted_to, rest_until - host.now())

    async def save_last(self) -> None:
        """Once the node has stopped following the ledger."""
        if self._at_start is None:
            await self._save(WITNESS, self.witness)
            await self._save(NOTE, Note.of(self._mirror.view))

    async def report(self) -> Report:
        report = await self._disk.wait_for(partial(self.folder.report, self.witness))
        if self._at_start is None:
            report.notes[CURRENT] = Witness.of(self._mirror.view)
        is_stuck = self._mirror.problem is not None
        return replace(report, witness=self.witness, is_stuck=is_stuck, missed_by=self._missed_by)

    async def note(self, which: str) -> Note | None:
        if which == CURRENT and self._at_start is None:
            return Note.of(self._mirror.view)
        return await self._disk.wait_for(partial(self.folder.note, which))

    async def retire(self, ledgers: Iterable[str]) -> None:
        self._mirror.retire(ledgers)
        await self._save(WITNESS, self.witness)
