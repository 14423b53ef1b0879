"""A member's data folder. What is replaced may be the last copy of a write, so it is set aside and not deleted."""

import logging
import os
import re
import shutil
import stat
import tempfile
from collections.abc import Mapping
from pathlib import Path

import msgspec

from exactmerge import failpoints
from exactmerge.deploy.member_log import files_in
from exactmerge.deploy.member_standing import Parting
from exactmerge.durable import exists, sync, sync_tree, write_private
from exactmerge.limits import MIB

KEPT_ASIDE = 3
REPLACED = "replaced"  # and a ledger's id: a file with the Parting from it
LOG_ROOM_BYTES = 128 * MIB  # etcd reserves its log file, and the next one.

log = logging.getLogger(__name__)


class Data:
    def __init__(self, folder: Path) -> None:
        self.live = folder / "etcd"
        self.scratch = folder / "recovering"
        self._successor = folder / "etcd.next"
        self._aside = folder / "set-aside"
        self._joining = self.live / "joining"
        self._founding = self.live / "founding"
        self._replacements = self.live / "replacements"

    def founding(self) -> str:
        try:
            return self._founding.read_text(errors="replace")
        except FileNotFoundError:
            return ""

    def begin_founding(self, token: str) -> None:
        """On disk before anyone is told, so that founders who restart still agree."""
        self.live.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private(self._founding, token)

    def replacements(self, if_unreadable: int | None = None) -> int | None:
        """How many the settings knew of when this data was last let start."""
        try:
            return int(self._replacements.read_bytes())
        except FileNotFoundError:
            return None
        except (OSError, ValueError):
            return if_unreadable

    def note_replacements(self, count: int) -> None:
        if count != self.replacements():
            write_private(self._replacements, str(count))

    def partings(self) -> dict[int, Parting]:
        """They lie with the data, so no rollback separates the two."""
        marks = (path for path in files_in(self.live) if path.stem == REPLACED and path.suffix[1:].isdecimal())
        return {int(path.suffix[1:]): _read_parting(path) for path in marks}

    def inherit(self, partings: Mapping[int, Parting]) -> None:
        """From the other members of its ledger, which may outlive the one that was recovered."""
        _write_partings(self.live, {old: partings[old] for old in partings.keys() - self.partings().keys()})

    def hindrance(self) -> str | None:
        """What keeps etcd from running, though its data may be sound."""
        try:
            for path in (path for path in self._files() if exists(path) and stat.S_ISREG(path.stat().st_mode)):
                with path.open("rb") as file:
                    while file.read(MIB):
                        pass
        except OSError as error:
            return f"its data cannot be read ({error.strerror})"
        try:  # Room for a new log, and for a database like its own.
            database_bytes = sum(path.stat().st_size for path in self.live.glob("member/snap/db"))
            with tempfile.TemporaryFile(dir=self.live.parent) as trial:
                os.posix_fallocate(trial.fileno(), 0, LOG_ROOM_BYTES + database_bytes)
        except OSError:
            return "its disk is full or cannot be written"
        return None

    def _files(self) -> list[Path]:
        return [*files_in(self.live / "member/wal"), *files_in(self.live / "member/snap")]

    def clear_for_rejoin(self, is_learner: bool) -> None:
        """A learner has only what the leader sent it, and a rejoin that keeps failing must not push out older data."""
        if exists(self.live) and (is_learner or exists(self._joining) or not self._files()):
            shutil.rmtree(self.live)
        self.set_aside()
        self.live.mkdir(mode=0o700, parents=True)
        self._joining.touch()
        sync(self.live)
        sync(self.live.parent)

    def joined(self) -> None:
        """Before it may vote, since its data then counts."""
        if exists(self._joining):
            self._joining.unlink()
            sync(self.live)

    def settle(self) -> None:
        """Finish or undo a recovery that was cut short. Left without data, the member might found an empty ledger."""
        if exists(self._successor):
            if exists(self.live):
                self._successor.rename(self.scratch / "abandoned")
            else:
                self._successor.rename(self.live)
            sync(self.live.parent)
        if exists(self.scratch):
            shutil.rmtree(self.scratch)

    def replace_with(self, rebuilt: Path, partings: Mapping[int, Parting]) -> None:
        """`rebuilt` was recovered from the live data."""
        _write_partings(rebuilt, partings)
        sync_tree(rebuilt)
        rebuilt.rename(self._successor)
        sync(self.live.parent)
        failpoints.reach("after_recovery_rebuilt")
        self.set_aside()
        failpoints.reach("after_recovery_set_aside")
        self.settle()

    def set_aside(self) -> None:
        if not exists(self.live):
            return
        self._aside.mkdir(mode=0o700, exist_ok=True)
        # Numbered, since a clock may be wrong.
        earlier = sorted(int(path.name) for path in files_in(self._aside) if re.fullmatch("[1-9][0-9]*", path.name))
        place = self.live.rename(self._aside / str(max(earlier, default=0) + 1))
        sync(self._aside)
        sync(self.live.parent)
        log.warning("its earlier data is kept in %s", place)
        for number in earlier[: 1 - KEPT_ASIDE]:
            shutil.rmtree(self._aside / str(number))


def _read_parting(path: Path) -> Parting:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Parting)
    except (OSError, msgspec.DecodeError):
        return Parting()


def _write_partings(folder: Path, partings: Mapping[int, Parting]) -> None:
    for old, parting in partings.items():
        write_private(folder / f"{REPLACED}.{old}", msgspec.json.encode(parting))
