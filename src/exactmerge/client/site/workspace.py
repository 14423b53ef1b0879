"""A site's folder.

    base -> .exactmerge/current/base          adapter -> .exactmerge/current/adapter
    .exactmerge/current -> starts/NAME        the one link whose replacement switches both
    .exactmerge/pieces, uploads, proofs, pushes.json, withdrawals.json, history.json
    .exactmerge/history.ORIGIN.json           of each other model that the folder was used for
    scoring/                                  a workspace of its own, for the versions that are only scored
    set-aside/NAME/                           files that the user put under base or adapter

A start's weights never change, so a trainer that has mapped its files keeps what it loaded.
"""

import contextlib
import functools
import logging
import os
import secrets
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from msgspec.structs import replace

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client import files
from exactmerge.client.files import Listing
from exactmerge.client.site.history import History
from exactmerge.client.site.pull.folding import ADAPTER, BASE
from exactmerge.client.site.pull.pieces import Pieces
from exactmerge.client.site.push.outbox import Outbox
from exactmerge.client.site.push.pushes import Pushes
from exactmerge.client.site.withdrawal_notes import WithdrawalNotes
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import Document, encode
from exactmerge.formats.names import token_hash

UNSEEN = (
    "its upload to round %d of %s was not seen to be published, and does not count here. If a restore or a recovery "
    "has given that model up, it counts nowhere"
)

log = logging.getLogger(__name__)

PRIVATE = ".exactmerge"
UNSENT = ".unsent"  # the folder in which a Learner keeps its work over a restart
BUDGET_FILE = "privacy.json"
RECORD = "start.json"
WITHDRAWALS = "withdrawals.json"
UNUSED = ".unused"  # ends the name of a start that no user can have reached
LOOK_EVERY_S, GIVING_WAY_S = 0.1, 3.0  # between a pull and the fetch ahead of another process


class StartRecord(Document, frozen=True):
    stamp: Stamp
    files: Listing
    for_scoring: bool = False


class Workspace:
    def __init__(self, folder: str | Path) -> None:
        self.folder = Path(folder).expanduser().absolute()
        self.base, self.adapter = self.folder / BASE, self.folder / ADAPTER
        self._private = self.folder / PRIVATE
        self._current, self._starts = self._private / "current", self._private / "starts"
        self.pieces = Pieces(self._private / "pieces")
        self.outbox = Outbox(self._private / "uploads")
        self.pushes = Pushes(self._private / "pushes.json")

    @functools.cached_property
    def scoring(self) -> "Workspace":
        return Workspace(self.folder / "scoring")

    def create(self) -> None:
        for folder in (self._starts, self.pieces.folder, self.outbox.folder):
            folder.mkdir(parents=True, exist_ok=True)

    def history(self, origin: str | None = None) -> History:
        """Of the model with this origin, or by default of the one that the folder was last used for."""
        return files.read_document(self._history_file(origin), History) or History()

    def remember(self, change: Callable[[History], History], origin: str | None = None) -> None:
        with files.locked(self._private / "history.lock"):
            before = self.history(origin)
            if (after := change(before)) != before:
                files.write_checked(self._history_file(origin), after)

    def withdrawals(self) -> WithdrawalNotes:
        return files.read_document(self._private / WITHDRAWALS, WithdrawalNotes) or WithdrawalNotes()

    def note_withdrawals(self, change: Callable[[WithdrawalNotes], WithdrawalNotes]) -> None:
        with files.locked(self._private / "history.lock"):
            if (after := change(before := self.withdrawals())) != before:
                files.write_checked(self._private / WITHDRAWALS, after)

    def turn_to(self, origin: str, model_id: str) -> None:
        """Make this the folder's model. What another one has shown and been sent is kept for its return."""
        with files.locked(self._private / "history.lock"):
            last, held = self.history(), self.stamp()
            # Uploads that name no model are the pulled one's. With no pull, only a folder's sole model may have them.
            if held:
                self.outbox.adopt(held.model_id)
            elif last.origin in (origin, None) and not any(self._private.glob("history.*.json")):
                self.outbox.adopt(model_id)
            if last.origin == origin:
                return
            turned = replace(self.history(origin), origin=origin)
            if last.origin is not None and not (turned.pulls and (held is None or held.model_id == model_id)):
                turned = replace(turned, pulls=())
            if last.origin is not None:
                log.warning("%s was used for another model or cluster; starting afresh", self.folder)
                for receipt in (each.receipt for each in last.accepted.values()):
                    if receipt.round > (last.seen or 0):
                        log.warning(UNSEEN, receipt.round, receipt.model)
                files.write_checked(self._private / f"history.{last.origin}.json", last)
            files.write_checked(self._history_file(None), turned)

    def moved_to(self, token: str) -> str | None:
        """The model that was last found to have taken the token over."""
        with contextlib.suppress(FileNotFoundError):
            return self._move_file(token).read_text(errors="replace")
        return None

    def note_move(self, token: str, model: str) -> None:
        self.create()
        files.write_whole(self._move_file(token), [model.encode()])

    def _move_file(self, token: str) -> Path:
        return self._private / f"moved.{token_hash(token)[:32]}"

    def _history_file(self, origin: str | None) -> Path:
        if origin is None or self.history().origin in (origin, None):
            return self._private / "history.json"
        return self._private / f"history.{origin}.json"

    def note_pull(self, origin: str, latest: Latest, rank: int | None) -> None:
        """`rank` is None for a version that was only fetched."""
        # This is compared with the times of saved files, and a network disk's clock is not this machine's.
        (self._private / "pull.lock").touch()
        now_ns = (self._private / "pull.lock").stat().st_mtime_ns

        def noted(history: History) -> History:
            history = history.pulled(latest.version, now_ns, rank, latest.restored_at, latest.heeded)
            return replace(history, out_of_turn=not latest.drawn)

        self.remember(noted, origin)

    def stamp(self) -> Stamp | None:
        """Of what `base` and `adapter` now hold."""
        return record.stamp if (record := self._record()) else None

    def is_for_scoring(self) -> bool:
        return bool((record := self._record()) and record.for_scoring)

    def untouched_base(self, model_id: str) -> list[Path]:
        """The files of `base` that are as a pull of this model left them."""
        if not (record := self._record()) or record.stamp.model_id != model_id:
            return []
        found = files.listing(self._current / BASE).items()
        return [self._current / BASE / name for name, state in found if record.files.get(f"{BASE}/{name}") == state]

    def _record(self) -> StartRecord | None:
        return files.read_document(self._current / RECORD, StartRecord)

    @contextlib.contextmanager
    def pulling(self) -> Iterator[None]:
        """Another process's fetch ahead gives way. If that process is stopped, the pull goes on beside it."""
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(files.locked(self._private / "pull.lock", wait=False))
            except BlockingIOError:
                log.warning("waiting for another pull into %s", self.folder)
                stack.enter_context(files.locked(self._private / "pull.lock"))
            for _ in range(round(GIVING_WAY_S / LOOK_EVERY_S)):
                if not files.is_locked(self._private / "ahead.lock"):
                    break
                time.sleep(LOOK_EVERY_S)
            yield

    def fetching_ahead(self) -> contextlib.AbstractContextManager[None]:
        """Raises BlockingIOError while another does. The caller stops as soon as `rests_on` is false."""
        return files.locked(self._private / "ahead.lock", wait=False)

    def rests_on(self, version: int) -> bool:
        """Whether that is the last version pulled, and no pull is under way."""
        return not files.is_locked(self._private / "pull.lock") and self.history().last_pulled == version

    @contextlib.contextmanager
    def new_start(self, stamp: Stamp, for_scoring: bool = False) -> Iterator[Path]:
        """A folder to fill. If that succeeds it becomes `base` and `adapter`. The caller holds `pulling`."""
        if (taken := self._taken()) and self.stamp() is None:
            raise Refused(f"{taken[0]} was not made by a pull and would be lost; move it, or pull into another folder")
        self._sweep()
        draft = self._starts / f"version-{stamp.version}-{secrets.token_hex(4)}{UNUSED}"
        draft.mkdir()
        try:
            with files.syncing(draft):
                yield draft
                (draft / RECORD).write_bytes(
                    encode(StartRecord(stamp=stamp, files=files.listing(draft), for_scoring=for_scoring))
                )
            self._check_shared(draft)
            start = draft.with_suffix("")
            draft.rename(start)
            files.sync(self._starts)
            with files.freed_afterwards(self.base.glob("*.safetensors")):
                self._claim_names()
                self._switch(start, with_adapter=(start / ADAPTER).exists())
                self._sweep()
        except BaseException:
            self._sweep()
            raise

    def _check_shared(self, draft: Path) -> None:
        """A write into `base` also reaches the draft, in any file that they share through a hard link."""
        record = self._record()
        for name, state in record.files.items() if record else ():
            with contextlib.suppress(FileNotFoundError):
                if not (path := draft / name).samefile(self._current / name):
                    continue
                if files.may_be_written(path):
                    raise Unavailable(f"{self.folder / name} was opened for writing during this pull; pull again")
                if (path.stat().st_size, path.stat().st_mtime_ns) != state:
                    raise Unavailable(f"{self.folder / name} was changed during this pull; pull again to set it aside")

    def _switch(self, start: Path, with_adapter: bool) -> None:
        for link in (self.base, self.adapter) if with_adapter else (self.base,):
            if not link.is_symlink():
                link.symlink_to(_target(link))
        files.sync(self.folder)
        following = self._private / "next"
        following.unlink(missing_ok=True)
        following.symlink_to(start.relative_to(self._private))
        if self._current.is_dir() and not self._current.is_symlink():  # The workspace was copied without its links.
            self._current.rename(self._starts / f"copied-{secrets.token_hex(4)}")
        os.replace(following, self._current)
        files.sync(self._private)
        if not with_adapter:
            self.adapter.unlink(missing_ok=True)

    def _taken(self) -> list[Path]:
        """In a workspace that was copied without its links, or where a rank-0 site saved its adapter as `adapter`."""
        return [link for link in (self.base, self.adapter) if os.path.lexists(link) and not _is_ours(link)]

    def _claim_names(self) -> None:
        """Make `base` and `adapter` links to the old start, so that they switch together."""
        for link in self._taken():
            self._set_aside(self.folder, [link.name], f"found-{secrets.token_hex(4)}")
            link.symlink_to(_target(link))

    def _sweep(self) -> None:
        """Delete the starts that are not current, but for any file that is not as the pull left it."""
        for start in list(self._starts.iterdir()):
            if start.resolve() == self._current.resolve():
                continue
            if start.suffix != UNUSED:
                record = files.read_document(start / RECORD, StartRecord)
                changed = [name for name in files.strangers(start, record.files if record else {}) if name != RECORD]
                self._set_aside(start, changed, start.name)
                start = start.rename(start.with_suffix(UNUSED))
            shutil.rmtree(start, ignore_errors=True)  # A network disk keeps files that are still open.

    def _set_aside(self, parent: Path, names: list[str], label: str) -> None:
        target = self.folder / "set-aside" / label
        while os.path.lexists(target):  # A rename would replace what was set aside before.
            target = target.with_name(f"{label}-{secrets.token_hex(4)}")
        for name in names:
            (target / name).parent.mkdir(parents=True, exist_ok=True)
            (parent / name).rename(target / name)
        if names:
            log.warning("%s was not as the last pull left it, so it is now in %s", ", ".join(names[:3]), target)


def _target(link: Path) -> Path:
    return Path(PRIVATE, "current", link.name)


def _is_ours(link: Path) -> bool:
    return link.is_symlink() and link.readlink() == _target(link)
