"""A site's folder.

    base -> .exactmerge/current/base          adapter -> .exactmerge/current/adapter
    .exactmerge/current -> starts/NAME        the one link whose replacement switches both
    .exactmerge/pieces, uploads, earlier, history.json
    set-aside/NAME/                           files that the user put under base or adapter

A start's files are never written again, so a trainer that has mapped them keeps what it loaded.
"""

import contextlib
import logging
import os
import secrets
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

from exactmerge.checkpoints.stamp import Stamp
from exactmerge.client import files
from exactmerge.client.files import Listing
from exactmerge.client.site.earlier import EarlierStarts
from exactmerge.client.site.folding import ADAPTER, BASE
from exactmerge.client.site.history import History
from exactmerge.client.site.outbox import Outbox
from exactmerge.client.site.pieces import Pieces
from exactmerge.errors import Refused
from exactmerge.formats.documents import Document, decode, encode

log = logging.getLogger(__name__)

D = TypeVar("D", bound=Document)
PRIVATE = ".exactmerge"
RECORD = "start.json"
UNUSED = ".unused"  # ends the name of a start that no user can have reached


class StartRecord(Document, frozen=True):
    stamp: Stamp
    files: Listing


def _read(path: Path, kind: type[D]) -> D | None:
    try:
        return decode(path.read_bytes(), kind, str(path))
    except (FileNotFoundError, NotADirectoryError, Refused):
        return None


class Workspace:
    def __init__(self, folder: str | Path) -> None:
        self.folder = Path(folder).expanduser().absolute()
        self.base, self.adapter = self.folder / BASE, self.folder / ADAPTER
        self._private = self.folder / PRIVATE
        self._current, self._starts = self._private / "current", self._private / "starts"
        self.pieces = Pieces(self._private / "pieces")
        self.outbox = Outbox(self._private / "uploads")
        self.earlier = EarlierStarts(self._private / "earlier")

    def create(self) -> None:
        for folder in (self._starts, self.pieces.folder, self.outbox.folder):
            folder.mkdir(parents=True, exist_ok=True)

    def history(self) -> History:
        return _read(self._private / "history.json", History) or History()

    def remember(self, change: Callable[[History], History]) -> None:
        with files.locked(self._private / "history.lock"):
            before = self.history()
            if (after := change(before)) != before:
                files.write_whole(self._private / "history.json", [encode(after)])

    def note_pull(self, version: int, rank: int | None) -> None:
        """`rank` is None for a version that was only fetched."""
        # This is compared with the times of saved files, and a network disk's clock is not this machine's.
        (self._private / "pull.lock").touch()
        now_ns = (self._private / "pull.lock").stat().st_mtime_ns
        self.remember(lambda history: history.pulled(version, now_ns, rank))

    def stamp(self) -> Stamp | None:
        """Of what `base` and `adapter` now hold."""
        record = _read(self._current / RECORD, StartRecord)
        return record.stamp if record else None

    @contextlib.contextmanager
    def pulling(self) -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            try:
                stack.enter_context(files.locked(self._private / "pull.lock", wait=False))
            except BlockingIOError:
                log.warning("waiting for another pull into %s", self.folder)
                stack.enter_context(files.locked(self._private / "pull.lock"))
            yield

    @contextlib.contextmanager
    def new_start(self, stamp: Stamp) -> Iterator[Path]:
        """A folder to fill. If that succeeds it becomes `base` and `adapter`. The caller holds `pulling`."""
        self._claim_names()
        self._sweep()
        start = self._starts / f"version-{stamp.version}-{secrets.token_hex(4)}"
        draft = start.with_suffix(UNUSED)
        draft.mkdir()
        try:
            with files.syncing(draft):
                yield draft
                (draft / RECORD).write_bytes(encode(StartRecord(stamp=stamp, files=files.listing(draft))))
            draft.rename(start)
            files.sync(self._starts)
            with files.freed_afterwards(self.base.glob("*.safetensors")):
                self._switch(start, with_adapter=stamp.rank > 0)
                self._sweep()
        except BaseException:
            self._sweep()
            raise

    def _switch(self, start: Path, with_adapter: bool) -> None:
        for link in (self.base, self.adapter) if with_adapter else (self.base,):
            if not link.is_symlink():
                link.symlink_to(_target(link))
        files.sync(self.folder)
        following = self._private / "next"
        following.unlink(missing_ok=True)
        following.symlink_to(start.relative_to(self._private))
        os.replace(following, self._current)
        files.sync(self._private)
        if not with_adapter:
            self.adapter.unlink(missing_ok=True)

    def _claim_names(self) -> None:
        """Make sure that `base` and `adapter` are ours to replace."""
        taken = [link for link in (self.base, self.adapter) if os.path.lexists(link) and not _is_ours(link)]
        if taken and self.stamp() is None:
            raise Refused(f"{taken[0]} was not made by a pull and would be lost; move it, or pull into another folder")
        # A workspace that was copied without its links, or one where a rank-0 site saved its adapter as `adapter`.
        aside = f"found-{secrets.token_hex(4)}"
        for path in taken:
            self._set_aside(path.parent, [path.name], aside)
        if self._current.is_dir() and not self._current.is_symlink():
            self._current.rename(self._starts / aside)

    def _sweep(self) -> None:
        """Delete the starts that are not current, but for any file that is not as the pull left it."""
        for start in list(self._starts.iterdir()):
            if start.resolve() == self._current.resolve():
                continue
            if start.suffix != UNUSED:
                record = _read(start / RECORD, StartRecord)
                changed = [name for name in files.strangers(start, record.files if record else {}) if name != RECORD]
                self._set_aside(start, changed, start.name)
                start = start.rename(start.with_suffix(UNUSED))
            shutil.rmtree(start, ignore_errors=True)  # A network disk keeps files that are still open.

    def _set_aside(self, parent: Path, names: list[str], label: str) -> None:
        target = self.folder / "set-aside" / label
        for name in names:
            (target / name).parent.mkdir(parents=True, exist_ok=True)
            (parent / name).rename(target / name)
        if names:
            log.warning("%s was not as the last pull left it, so it is now in %s", ", ".join(names[:3]), target)


def _target(link: Path) -> Path:
    return Path(PRIVATE, "current", link.name)


def _is_ours(link: Path) -> bool:
    return link.is_symlink() and link.readlink() == _target(link)
