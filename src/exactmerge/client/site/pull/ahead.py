"""Fetches and decodes a version's fold while the site trains, for the next version.

All that it leaves is a cache. Pieces are named by their hashes, and the next manifest alone says which are used.
"""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Iterator

from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import THREAD_NAME, Client
from exactmerge.client.http.versions import get_expected
from exactmerge.client.site.pull.pulling import Pull, load_origin, load_version
from exactmerge.client.site.pull.ready import Ready
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.workspace import Workspace
from exactmerge.errors import ExactMergeError

log = logging.getLogger(__name__)


@contextlib.contextmanager
def _no_bar(label: str, total_bytes: int) -> Iterator[None]:
    yield


class Ahead:
    """A site's one task beside its training. It runs on the clients' event loop."""

    def __init__(self, workspace: Workspace) -> None:
        self._workspace, self._process = workspace, os.getpid()
        self._task: asyncio.Task[int] | None = None
        self._of = self._done = ""  # the manifest that the task is for, and the last for which one has succeeded
        self.ready: Ready | None = None

    def begin(self, client: Client, model: str, number: int, manifest: str) -> None:
        """Unless that is under way or done. It returns at once."""

        async def begin() -> None:
            if self._of != manifest:
                await self._stop()
            if manifest != self._done and (self._task is None or self._task.done()):
                self._task, self._of = asyncio.create_task(self._fetch(client, model, number, manifest)), manifest
                self._task.add_done_callback(_note_failure)

        if self._is_ours():
            client.run(begin())

    def finish(self) -> int:
        """Waits for the task, and raises its error. Returns the bytes that it has downloaded."""

        async def finish() -> int:
            if task := self._task:
                await asyncio.wait([task])
            return task.result() if task and not task.cancelled() else 0

        return Client.run(finish()) if self._is_ours() else 0

    def stop(self) -> None:
        """What has arrived stays."""
        if self._task and self._is_ours():
            Client.run(self._stop())

    def renew(self, ready: Ready | None) -> None:
        """After a pull, which has stopped the task. With `ready`, the changes of the weights are worked out too."""
        self.ready, self._done = ready, ""

    def _is_ours(self) -> bool:
        """A forked child has no such task. On the loop's own thread, only the task's end can free its site."""
        return os.getpid() == self._process and threading.current_thread().name != THREAD_NAME

    async def _stop(self) -> None:
        if task := self._task:
            task.cancel()
            await asyncio.wait([task])

    async def _fetch(self, client: Client, model: str, number: int, manifest: str) -> int:
        transport, workspace, ready = client.transport, self._workspace, self.ready
        with disk_errors(workspace.folder, "fetching ahead"):
            version = await load_version(transport, workspace.pieces, model, number, manifest)
            if version.manifest.model != model or not (expected := await get_expected(transport, version)):
                self._done = manifest
                return 0
            origin = await load_origin(transport, workspace.pieces, version)
            start, following = (Unfolded(client, workspace.pieces, origin, each) for each in (version, expected))
            output = ready.filling(following, start) if ready else None
            pull = Pull(transport, workspace.pieces, origin, expected, output, ahead=True)
            with contextlib.suppress(BlockingIOError), workspace.pulling_if_free():
                if workspace.history().last_pulled == number:
                    await pull.run([expected.number], _no_bar)
                    self._done = manifest
        return pull.downloaded_bytes


def _note_failure(task: asyncio.Task[int]) -> None:
    """The pull fetches whatever is missing, and reports the cause if it meets that too."""
    if not task.cancelled() and (error := task.exception()):
        level = logging.DEBUG if isinstance(error, ExactMergeError) else logging.WARNING
        log.log(level, "nothing more is fetched ahead: %r", error)
