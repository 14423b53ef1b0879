"""A workspace's one record of its uploads: which may have left, for which rounds, and what the cluster refused."""

import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from blake3 import blake3
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.checkpoints.peft.adapter import checked_weights, weights_path
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG
from exactmerge.client import files
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import Document, encode

T = TypeVar("T")

PUSHES_KEPT = 256
BLOCK_BYTES = 1 << 20


class Pushed(Struct, frozen=True):
    """An upload is a site's adapter and weight in one round, however it is coded."""

    saved_as: str  # the digest of the adapter's files, by which a repeat is known after any pull; empty from memory
    model_id: str
    site: str
    round: int
    adapter: str  # its `adapter_name`, which ends in the number of examples

    @property
    def factors(self) -> str:
        return self.adapter.partition(".")[0]


class _Record(Document, frozen=True):
    pushes: tuple[Pushed, ...] = ()  # that were accepted, or may have been
    refused: tuple[tuple[Pushed, str], ...] = ()  # each with the cluster's code


def saved_digest(adapter: Path) -> str | None:
    """None if the folder holds no adapter or one that is too large, which reading it will explain."""
    with suppress(OSError, Refused):
        hasher = blake3()
        for path in (checked_weights(adapter), adapter / ADAPTER_CONFIG):
            with path.open("rb") as file:
                while block := file.read(BLOCK_BYTES):
                    hasher.update(block)
        return hasher.hexdigest()
    return None


class Pushes:
    """A push is noted before its first byte leaves."""

    def __init__(self, path: Path) -> None:
        self._path, self.last_adapter = path, path.with_name("pushed")

    def keep_adapter(self, adapter: Path) -> None:
        """A trainer may delete this checkpoint and save a later one. A copy that is cut short has another digest."""
        with suppress(OSError):
            shutil.rmtree(self.last_adapter, ignore_errors=True)
            self.last_adapter.mkdir(0o700)
            for path in (weights_path(adapter), adapter / ADAPTER_CONFIG):
                shutil.copyfile(path, self.last_adapter / path.name)
            return
        shutil.rmtree(self.last_adapter, ignore_errors=True)

    def to_any_model(self, known_as: str | None, site: str, examples: int) -> list[Pushed]:
        """Of an adapter with this digest of its files, or of its factors. The latest first."""
        return [
            pushed
            for pushed in reversed(self._all())
            if known_as in (pushed.saved_as, pushed.factors)
            and pushed.site == site
            and pushed.adapter.endswith(f".{examples}")
        ]

    def before(self, round: int, model_id: str, site: str) -> list[Pushed]:
        """The latest last."""
        return [each for each in self._all() if (each.model_id, each.site) == (model_id, site) and each.round < round]

    def after(self, round: int, model_id: str) -> list[Pushed]:
        """As any site."""
        return [each for each in self._all() if each.model_id == model_id and each.round > round]

    def senders_of(self, factors: str, model_id: str) -> list[str]:
        return [each.site for each in self._all() if (each.model_id, each.factors) == (model_id, factors)]

    def refusals(self, model_id: str, site: str) -> list[tuple[int, str]]:
        """The round and the code of each."""
        refused = self._read().refused
        return [(each.round, code) for each, code in refused if (each.model_id, each.site) == (model_id, site)]

    def check_own(self, factors: str, model_id: str, site: str) -> None:
        """Refuses an adapter that went as another site's."""
        if (senders := self.senders_of(factors, model_id)) and site not in senders:
            raise Refused(
                f"this folder has already sent this adapter as site {quote(senders[0])}, and as {quote(site)} "
                "too it would count twice. Give each site its own folder and its own training. Only if both are "
                "meant to send it, or the admin has set the first aside, push with --assume-start (assume_start=True)",
                "duplicate",
            )

    def add(self, pushed: Pushed, vouched: bool) -> None:
        def added(record: _Record) -> _Record:
            if not vouched:
                self.check_own(pushed.factors, pushed.model_id, pushed.site)
            return replace(record, pushes=_with(record.pushes, pushed))

        self._change(added)

    def note_refusal(self, pushed: Pushed, code: str, is_repeat: bool) -> None:
        """The refusal of a repeat may be another cluster's, or be about that call, while the upload counts."""

        def noted(record: _Record) -> _Record:
            pushes = tuple(other for other in record.pushes if is_repeat or other != pushed)
            return _Record(pushes, _with(record.refused, (pushed, code)))

        self._change(noted)

    def _read(self) -> _Record:
        return files.read_document(self._path, _Record) or _Record()

    def _all(self) -> tuple[Pushed, ...]:
        return self._read().pushes

    def _change(self, change: Callable[[_Record], _Record]) -> None:
        with files.locked(self._path.with_suffix(".lock")):
            if (after := change(before := self._read())) != before:
                files.write_whole(self._path, [encode(after)])


def _with(items: tuple[T, ...], item: T) -> tuple[T, ...]:
    return items if item in items else (*items, item)[-PUSHES_KEPT:]
