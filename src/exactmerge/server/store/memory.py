"""Keeps a running node's witness and note up to date, and moves the node from one ledger to the next."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from functools import partial

from msgspec.structs import replace

from exactmerge.errors import Unavailable
from exactmerge.limits import MIB
from exactmerge.rounds import ended_tokens, retention
from exactmerge.rounds.lineage import NOWHERE
from exactmerge.rounds.migration import OldNote
from exactmerge.rounds.view import View
from exactmerge.rounds.witness import Note, Witness
from exactmerge.server import host
from exactmerge.server.store.disk import Disk
from exactmerge.server.store.folder import CURRENT, LEFT, NOTE, OLD_NOTE, WITNESS, Folder, Report
from exactmerge.server.store.holdings import Holdings
from exactmerge.server.store.mirror import RUSH_TABLES, Mirror
from exactmerge.server.store.waiting import persist

LOOK_S = 0.25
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
        self.is_warned = False  # while the node waits because another has seen more than the ledger has
        self._missed_by = ""
        self._at_start: Witness | None = mirror.witness  # until the folder is ready for the mirror's ledger
        self._saving = {WITNESS: asyncio.Lock(), NOTE: asyncio.Lock()}

    @property
    def _witness(self) -> Witness:
        seen = self._mirror.witness
        return replace(self._at_start, retired=seen.retired) if self._at_start else seen

    async def take_up(self, tell: Callable[[str], None]) -> None:
        """Once the mirror has a ledger, and before the node deletes or saves anything.

        If nobody has chosen to give up what only this node saw, `tell` is told, and it waits for the next ledger.
        """
        view, disk, before = self._mirror.view, self._disk, self._witness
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
            await persist(self._note_pruning, "waiting for a prune")
            await asyncio.Event().wait()
        if old := await disk.wait_for(partial(self.folder.load, OLD_NOTE, OldNote)):
            await self._end_tokens(old.view())
            await disk.wait_for(partial(self.folder.retire_old_note, old, blobs))
        self._at_start = None

    async def _note_pruning(self) -> None:
        """For a node that stays out, and so runs no upkeep."""
        while await self._disk.wait_for(self.folder.left):
            await self._mirror.milestone.wait(LOOK_S)
        await self._mirror.transact(partial(retention.note_left, node=self._holdings.node, has_any=False))

    async def _end_tokens(self, left: View) -> None:
        """The recovery may not have reached this node."""
        for step in ended_tokens.carry_over(self._mirror.view, ended_tokens.marks(left), host.wall()):
            if step(self._mirror.view):
                await self._mirror.transact(step)

    async def _in_turn(self, name: str, write: Callable[[], int]) -> int:
        async def in_turn() -> int:
            async with self._saving[name]:
                return await self._disk.wait_for(write)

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
        await self._save(WITNESS, witness := replace(self._witness, is_final=False))
        self.saved = witness.position

    async def keep_witness(self) -> None:
        saved = None
        while True:
            if (state := (self._witness, self._holdings.incarnation)) != saved:  # Its folder may be emptied.
                await self.save_witness()
                saved = state
            await self._mirror.milestone.wait(LOOK_S)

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
        while True:
            await asyncio.sleep(LOOK_S)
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
        await asyncio.sleep(max(0.0, rest_until - host.now()))

    async def save_last(self) -> None:
        """Once the node has stopped following the ledger."""
        if self._at_start is None:
            await self._save(WITNESS, self._witness)
            await self._save(NOTE, Note.of(self._mirror.view))

    async def report(self) -> Report:
        report = await self._disk.wait_for(partial(self.folder.report, self._witness))
        if self._at_start is None:
            report.notes[CURRENT] = Witness.of(self._mirror.view)
        is_stuck = self.is_warned or self._mirror.problem is not None
        return replace(report, witness=self._witness, is_stuck=is_stuck, missed_by=self._missed_by)

    async def note(self, which: str) -> Note | None:
        if which == CURRENT and self._at_start is None:
            return Note.of(self._mirror.view)
        return await self._disk.wait_for(partial(self.folder.note, which))

    async def retire(self, ledgers: Iterable[str]) -> None:
        self._mirror.retire(ledgers)
        await self._save(WITNESS, self._witness)
