"""The uploads that a site keeps until their round is published, in case the cluster loses every copy."""

import mmap
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from exactmerge.client.files import DRAFT, sync, write_whole
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.documents import decode
from exactmerge.formats.pack import Buffer, Header
from exactmerge.formats.upload import Cover, factors_digest

ABANDONED_S = 3600  # A draft that nobody has written to for this long was left by a kill.


class Outbox:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def _path(self, round: int, name: str) -> Path:
        return self.folder / f"{round}.{name}"

    def names(self, round: int) -> list[str]:
        return sorted(path.name.partition(".")[2] for path in self.folder.glob(f"{round}.{'?' * 64}"))

    def find(self, wanted: Cover, exact: bool) -> str | None:
        """The name of a whole upload of the same adapter with the same cover, however it was coded."""
        round = wanted.version + 1
        for name in self.names(round):
            with suppress(Damaged, Refused):
                data = self.read(round, name)
                header = Header.parse(data, name)
                cover = decode(data[header.offsets[0] : header.offsets[1]], Cover, "a cover")
                plain = replace(cover, format=wanted.format, rounding_norm=0.0, rounding_error=0.0)
                if replace(plain, factors=factors_digest(header, cover)) == wanted and not (
                    exact and cover.rounding_error
                ):
                    return name
        return None

    def keep(self, round: int, name: str, buffers: Sequence[Buffer]) -> None:
        """It outlasts a kill. Until `syncing` has ended, a power cut may leave it damaged."""
        write_whole(self._path(round, name), buffers, durable=False, mode=0o600)
        sync(self.folder)

    @contextmanager
    def syncing(self, round: int, name: str) -> Iterator[None]:
        """If the block succeeds, the upload is then durable. The disk writes it meanwhile, so no link waits for it."""
        with ThreadPoolExecutor(1, "sync") as thread:
            synced = thread.submit(sync, self._path(round, name))
            yield
        with suppress(FileNotFoundError):  # Another process of this site has discarded it.
            synced.result()

    def read(self, round: int, name: str) -> memoryview:
        """The whole pack, checked."""
        try:
            with open(self._path(round, name), "rb") as file:
                data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
        except (FileNotFoundError, ValueError) as error:
            raise Damaged(f"{self.folder} has no copy of it") from error
        header = Header.parse(data, name)
        for part, size in enumerate(header.sizes):
            header.check(part, data[header.offsets[part] :][:size])
        return data[: header.total_size]

    def discard(self, round: int, name: str) -> None:
        self._path(round, name).unlink(missing_ok=True)

    def discard_published(self, version: int) -> None:
        for path in self.folder.iterdir():
            round = path.name.partition(".")[0]
            try:
                if path.suffix == DRAFT:
                    if time.time() - path.stat().st_mtime > ABANDONED_S:
                        path.unlink()
                elif round.isdecimal() and int(round) <= version:
                    path.unlink()
            except FileNotFoundError:
                continue  # Another process of this site was quicker.
