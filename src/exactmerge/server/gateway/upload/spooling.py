"""A form's files on the node's disk. What goes wrong with them there is the node's fault, and not the site's."""

import asyncio
import hashlib
import shutil
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar, cast

from aiohttp import BodyPartReader
from aiohttp.http import HttpProcessingError
from blake3 import blake3

from exactmerge import limits
from exactmerge.checkpoints.peft.starting import ADAPTER_CONFIG, ADAPTER_WEIGHTS
from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.proof import PROOF_FILE
from exactmerge.server.gateway.call import Call
from exactmerge.server.store.disk import FORMS, STEP_BYTES, Partial
from exactmerge.server.store.intake import Cut

T = TypeVar("T")

FILES = {"config": ADAPTER_CONFIG, "weights": ADAPTER_WEIGHTS, "proof": PROOF_FILE}


def _spoilt() -> Unavailable:
    return Unavailable("the node could not read the form back from its disk; send it again", "damaged")


class Spool:
    def __init__(self, call: Call, folder: Path, room: Partial) -> None:
        self.folder = folder
        self._call, self._room = call, room
        self._hashes: dict[Path, blake3] = {}  # of the files, as they came

    @property
    def adapter_hashes(self) -> list[bytes]:
        return [self._hashes.get(self.folder / name, blake3()).digest() for name in (ADAPTER_CONFIG, ADAPTER_WEIGHTS)]

    def _file_for(self, part: object) -> Path:
        wanted = {field for field, name in FILES.items() if self.folder / name not in self._hashes}
        if not isinstance(part, BodyPartReader) or part.name not in wanted:
            raise Refused("the form must have the two fields `config` and `weights`, and may have `proof`, once each")
        if (part.filename or "").endswith(".bin"):
            raise Refused("adapter_model.bin is a pickle, which can run code; save the adapter as safetensors")
        return self.folder / FILES[part.name]

    def _write(self, path: Path, data: bytes) -> None:
        self._hashes[path].update(data)
        with self._call.services.store.disk.taking(len(data), self._room.reserve), path.open("ab") as file:
            file.write(data)

    async def receive(self) -> None:
        store, clock, gained = self._call.services.store, asyncio.get_running_loop().time, 0
        self._call.invite()
        try:
            async with asyncio.timeout(limits.IDLE_S) as stall:
                form = await self._call.request.multipart()
                while part := await form.next():
                    self._hashes[path := self._file_for(part)] = blake3()
                    await store.disk.run(path.touch)
                    while data := await cast(BodyPartReader, part).read_chunk(STEP_BYTES // 2):
                        for meter in (store.meters.received, store.meters.for_sites, store.meters.uploads):
                            meter.bytes += len(data)
                        await store.disk.run(partial(self._write, path, data))
                        self._room.written += len(data)
                        if (gained := gained + len(data)) >= limits.PROGRESS_BYTES:
                            gained = 0
                            stall.reschedule(clock() + limits.IDLE_S)
        except (TimeoutError, ConnectionError) as error:
            raise Cut("the form stalled or was cut") from error
        except (ValueError, AssertionError, RuntimeError, HttpProcessingError) as error:
            raise Refused(f"the form is malformed: {quote(str(error))}") from error

    async def check_whole(self) -> None:
        with suppress(OSError):
            if all([await asyncio.to_thread(_digest, path) == known.digest() for path, known in self._hashes.items()]):
                return
        raise _spoilt()

    async def read(self, reader: Callable[[], T]) -> T:
        """Not on the disk's threads, which the reader may itself wait for."""
        try:
            return await asyncio.to_thread(reader)
        except Refused as refusal:
            has_both = all(self.folder / name in self._hashes for name in (ADAPTER_CONFIG, ADAPTER_WEIGHTS))
            if isinstance(refusal.__cause__, OSError) and has_both:
                raise _spoilt() from refusal
            await self.check_whole()
            raise

    async def use_up(self) -> None:
        """Once an upload has been made of the form, which then claims the rest of the room for itself."""
        await self.check_whole()
        await self._call.services.store.disk.run((self.folder / ADAPTER_WEIGHTS).unlink)
        self._room.size = self._room.written


def _digest(path: Path) -> bytes:
    with path.open("rb") as file:
        return bytes(hashlib.file_digest(file, cast(Any, blake3)).digest())


@asynccontextmanager
async def spooled(call: Call, size: int) -> AsyncIterator[Spool]:
    """With room for the form and the upload made of it. The room is that of a blob which never comes."""
    if call.request.content_type != "multipart/form-data" or call.staged:
        raise Refused(f"send the files as a form: {' '.join(f'-F {field}=@{name}' for field, name in FILES.items())}")
    store = call.services.store
    room = await store.writer.begin(call.model.blob("form"), 2 * size, "upload")
    try:
        folder = Path(await store.disk.run(lambda: tempfile.mkdtemp(dir=store.disk.folder / FORMS)))
        try:
            spool = Spool(call, folder, room)
            await spool.receive()
            await spool.check_whole()  # A read error in a mapped file would be a signal.
            yield spool
        finally:
            await store.disk.threads.run(shutil.rmtree, folder, ignore_errors=True)
    finally:
        room.abandon(keep=False)
