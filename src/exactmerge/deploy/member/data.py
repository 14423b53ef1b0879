"""A member's data folder. What is replaced may be the last copy of a write, so it is moved and not deleted.

etcd/            the data that it runs from, with its ledger's charter, so that no rollback separates the two
etcd/tokens.json of the pledges that it was given at its last orderly shutdown (pledges.py)
etcd/unused      is there until etcd has logged its first entry, so that no lost log passes for one that never was
set-aside/N/     the last few of this ledger's folders that a rejoin has replaced
kept/ID.N/       the data of other ledgers, until an operator prunes it
retired/ID.json  says that this seat never runs or joins that ledger again
"""

import logging
import os
import shutil
import stat
import tempfile
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from exactmerge.deploy.member.config import Charter, MemberConfig, Seat
from exactmerge.deploy.member.log import Log, files_in
from exactmerge.durable import exists, sync, write_private
from exactmerge.limits import MIB

KEPT_ASIDE = 3
UNUSED = "unused"
LABEL = "charter.json"
LOG_ROOM_BYTES = 128 * MIB  # etcd reserves its log file, and the next one.

log = logging.getLogger(__name__)


class _Label(Struct):
    charter: Charter
    seat: Seat  # whose data it is


def _checksum(text: bytes) -> bytes:
    return b"%d" % zlib.crc32(text)


def _read_label(path: Path) -> _Label | None:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        text, _, checksum = path.read_bytes().partition(b"\n")
        return msgspec.json.decode(text, type=_Label) if checksum == _checksum(text) else None
    return None


class Data:
    def __init__(self, config: MemberConfig) -> None:
        self._config = config
        self.live = config.dir / "etcd"
        self.changes = 0  # how often that folder has been moved away or made anew
        self._label = self.live / LABEL
        self._joining = self.live / "joining"
        if exists(recovered := config.dir / "etcd.next") and not exists(self.live):
            recovered.rename(self.live)  # A recovery by a release before 0.7.0 was cut short.

    def ledger_id(self, found: Log) -> str:
        """Of the live data. Data from before 0.7.0 goes by etcd's own id."""
        label = _read_label(self._label)
        return label.charter.id if label else f"{found.cluster_id:x}" if found.member_id else ""

    def charter(self, found: Log) -> Charter | None:
        """None unless the live data is that of this seat."""
        if label := _read_label(self._label):
            return label.charter if label.seat == self._config.seat else None
        return Charter(self.ledger_id(found), self._config.members) if self._fits_settings(found) else None

    def replaced(self) -> frozenset[str]:
        """The ledgers in whose place one was founded that it has data of, live or kept."""
        replaced = set[str]()
        for folder in (self.live, *self.kept()):
            with suppress(OSError):  # What cannot be read shows nothing.
                replaced.update(label.charter.replaces if (label := _read_label(folder / LABEL)) else ())
        return frozenset(replaced)

    def _fits_settings(self, found: Log) -> bool:
        """Whether data from before 0.7.0 is that of a ledger on the seats which the settings list."""
        config, seats = self._config, len(self._config.members)
        replacements = config.edition - seats if config.edition else len(config.retired)
        with suppress(FileNotFoundError, ValueError):  # 0.6.0 noted how many there had been when the data last ran.
            if replacements - int((self.live / "replacements").read_bytes()) >= seats:
                return False
        is_older = not config.reseated and not exists(self._label)
        return is_older and found.votes and seats - 1 <= len(found.next_voters) <= seats < 2 * len(found.voters)

    def label(self, charter: Charter) -> None:
        """Never with an earlier edition than it has."""
        if not exists(self._label) or ((label := _read_label(self._label)) and label.charter.precedes(charter)):
            text = msgspec.json.encode(_Label(charter, self._config.seat))
            write_private(self._label, text + b"\n" + _checksum(text))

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

    def require_writable(self) -> None:
        """Raises OSError if `begin` could not write its label."""
        self._config.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private(trial := self._config.dir / "trial", b"trial")
        trial.unlink()

    def _files(self) -> list[Path]:
        return [*files_in(self.live / "member/wal"), *files_in(self.live / "member/snap")]

    def begin(self, charter: Charter, found: Log) -> None:
        """Make way for a new member of this ledger."""
        self.changes += 1
        if (held := self.ledger_id(found)) not in ("", charter.id):
            self.keep(held)
        # A learner has only what the leader sent it, and a rejoin that keeps failing must not push out older data.
        elif self._files() and not exists(self._joining):
            for old in self._move_to("set-aside")[: 1 - KEPT_ASIDE]:
                shutil.rmtree(old)
        elif exists(self.live):
            shutil.rmtree(self.live)
        self._config.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.live.mkdir(mode=0o700)
        self._joining.touch()
        (self.live / UNUSED).touch()
        self.label(charter)
        sync(self._config.dir)

    def joined(self) -> None:
        """Before it may vote, since its data then counts."""
        self._remove_marker(self._joining)

    def used(self) -> None:
        self._remove_marker(self.live / UNUSED)

    def _remove_marker(self, marker: Path) -> None:
        if exists(marker):
            marker.unlink()
            sync(self.live)

    def retired(self) -> dict[str, dict[str, Seat]]:
        """With the seats of each ledger, where they were known."""
        markers: dict[str, dict[str, Seat]] = {}
        for path in files_in(self._config.dir / "retired", ".json"):
            markers[path.stem] = {}
            with suppress(ValueError):  # The name of a damaged marker still says what matters.
                markers[path.stem] = msgspec.json.decode(path.read_bytes(), type=dict[str, Seat])
        return markers

    def retire(self, ledger_id: str, seats: dict[str, Seat]) -> None:
        self._config.dir.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private(self._config.dir / "retired" / f"{ledger_id}.json", msgspec.json.encode(seats))
        sync(self._config.dir)

    def keep(self, ledger_id: str) -> None:
        self.changes += 1
        self._move_to("kept", f"{ledger_id}.")

    def kept(self) -> list[Path]:
        """The stem of each is its ledger's id."""
        return files_in(self._config.dir / "kept")

    def _move_to(self, name: str, prefix: str = "") -> list[Path]:
        """Under the next number, since a clock may be wrong. Returns the earlier ones, in order."""
        (folder := self._config.dir / name).mkdir(mode=0o700, exist_ok=True)
        endings = (path.name.removeprefix(prefix) for path in files_in(folder))
        earlier = sorted(int(ending) for ending in endings if ending.isdecimal())
        place = self.live.rename(folder / f"{prefix}{max(earlier, default=0) + 1}")
        sync(folder)
        sync(self._config.dir)
        log.warning("its earlier data is kept in %s", place)
        return [folder / f"{prefix}{number}" for number in earlier]
