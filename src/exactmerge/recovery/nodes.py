"""A recovery's way to each node: through its folder if it is stopped on this machine, and otherwise over HTTP."""

from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import aiohttp
from msgspec.structs import replace

from exactmerge.deploy.owners import require_same_user
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import Action, Problem
from exactmerge.formats.documents import decode
from exactmerge.rounds.archive.witness import Note
from exactmerge.server.files import Files
from exactmerge.server.node.config import NodeConfig
from exactmerge.server.store.witness.folder import WITNESS, Folder, Report

T = TypeVar("T")

CONNECT_S, ANSWER_S = 5.0, 20.0


class StoppedNode:
    def __init__(self, files: Files, path: Path) -> None:
        """Refuses if the node runs, and otherwise keeps it from starting until the files are closed."""
        files.lock(path)
        self._folder = Folder(files, path)

    async def report(self) -> Report:
        return self._folder.report(self._folder.witness())

    async def note(self, which: str) -> Note | None:
        return self._folder.note(which)

    async def blobs(self) -> set[str]:
        return self._folder.blobs()

    async def log_volume(self, name: str) -> list[Action]:
        return self._folder.log_volume(name)

    async def retire(self, ledgers: Iterable[str]) -> None:
        witness = self._folder.witness()
        self._folder.save(WITNESS, replace(witness, retired=tuple(sorted({*witness.retired, *ledgers}))))

    async def prune(self) -> None:
        self._folder.prune()


class RunningNode:
    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session, self.url = session, url.rstrip("/")

    async def _ask(self, method: str, path: str, answer: type[T]) -> T:
        try:
            async with self._session.request(method, f"{self.url}/peer/history{path}") as response:
                body = await response.read()
            if response.status != 200:
                raise Unavailable(decode(body, Problem, "its answer").message)
            return decode(body, answer, "its answer")
        except (aiohttp.ClientError, TimeoutError, Refused) as error:
            raise Unavailable(str(error) or "it does not answer") from error

    async def report(self) -> Report:
        return await self._ask("GET", "", Report)

    async def note(self, which: str) -> Note | None:
        return await self._ask("GET", f"/notes/{which}", Note)

    async def blobs(self) -> set[str]:
        return await self._ask("GET", "/blobs", set[str])

    async def log_volume(self, name: str) -> list[Action]:
        return await self._ask("GET", f"/log/{name}", list[Action])

    async def retire(self, ledgers: Iterable[str]) -> None:
        await self._ask("PUT", f"/retired/{','.join(ledgers)}", bool)

    async def prune(self) -> None:
        await self._ask("DELETE", "/left", bool)


class Nodes:
    def __init__(self, configs: list[NodeConfig], are_here: bool) -> None:
        """`are_here` says that the folders in the settings are this machine's."""
        self.urls = {config.name: config.url for config in configs}
        self.configured = frozenset(self.urls)
        self.running: set[str] = set()  # Their folders are left alone, since a node lets go of its own to start afresh.
        self._folders = {config.name: config.dir for config in configs if are_here}
        for folder in self._folders.values():
            require_same_user(folder)
        self._files, tls = Files(), configs[0].tls
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls.peer_context() if tls else True, force_close=True, limit=0),
            headers={"Authorization": f"Bearer {configs[0].peer_secret}"},
            timeout=aiohttp.ClientTimeout(connect=CONNECT_S, sock_read=ANSWER_S),
        )

    def __getitem__(self, name: str) -> StoppedNode | RunningNode:
        if name not in self.running:
            with suppress(KeyError, Refused):
                return StoppedNode(self._files, self._folders[name])
        self.running.add(name)
        return RunningNode(self._session, self.urls[name])

    async def aclose(self) -> None:
        self._files.close()
        await self._session.close()
