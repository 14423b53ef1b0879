"""Fetches and decodes a version's fold while the site trains, for the next version. See journal/fetching-ahead.md.

All that it leaves is a cache. Pieces are named by their hashes, and the next manifest alone says which are used.
"""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Iterator

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.client.files import disk_errors
from exactmerge.client.http.blocking import THREAD_NAME, Client
from exactmerge.client.http.versions import get_expected, get_latest
from exactmerge.client.site.pull.pieces import COUNTS
from exactmerge.client.site.pull.pulling import Pull, load_origin, load_version
from exactmerge.client.site.pull.ready import Ready
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.workspace import LOOK_EVERY_S, Workspace
from exactmerge.errors import ExactMergeError

log = logging.getLogger(__name__)


@contextlib.contextmanager
def _no_bar(label: str, total_bytes: int) -> Iterator[None]:
    yield


class Ahead:
    """A site's one task beside its training. It runs on the clients' event loop, and only then refers to the site."""

    def __init__(self, workspace: Workspace) -> None:
        self._workspace, self._process = workspace, os.getpid()
        self._task: asyncio.Task[None] | None = None
        self._after: str | None = None  # the manifest of the version that was last fetched ahead of
        self._is_done, self._downloaded_bytes = False, 0
        self.ready: Ready | None = None

    def begin(self, client: Client, model: str, start: Stamp, wait: bool = False) -> int:
        """Unless that is under way or done. Returns the bytes so far. Only with `wait` does it raise an error."""

        async def begin() -> int:
            if self._after != start.manifest:
                await self._stop()
                self._after, self._is_done, self._downloaded_bytes = start.manifest, False, 0
            if not (self._is_done or self._task):
                self._task = asyncio.create_task(self._fetch(client, model, start))
                self._task.add_done_callback(self._end)
            if wait and (task := self._task):
                await asyncio.wait([task])
                if not task.cancelled():
                    task.result()
            return self._downloaded_bytes

        return client.run(begin()) if self._is_ours() else 0

    def stop(self) -> None:
        """What has arrived stays."""
        if self._task and self._is_ours():
            Client.run(self._stop())

    def renew(self, ready: Ready | None) -> None:
        """After a pull. With `ready`, the changes of the weights are worked out too."""
        self.ready, self._after = ready, None

    def _is_ours(self) -> bool:
        """A forked child has no such task. On the loop's own thread, only the task's end can free its site."""
        return os.getpid() == self._process and threading.current_thread().name != THREAD_NAME

    async def _stop(self) -> None:
        while task := self._task:
            if not task.cancelling():  # A second cancellation would cut short its wait for its threads.
                task.cancel()
            await asyncio.wait([task])

    def _end(self, task: asyncio.Task[None]) -> None:
        """After an error the pull fetches whatever is missing, and reports the cause if it meets that too."""
        self._task = None
        if not task.cancelled() and (error := task.exception()):
            level = logging.DEBUG if isinstance(error, ExactMergeError) else logging.WARNING
            log.log(level, "nothing more is fetched ahead: %s", repr(error))

    async def _fetch(self, client: Client, model: str, start: Stamp) -> None:
        transport, workspace, ready = client.transport, self._workspace, self.ready
        with disk_errors(workspace.folder, "fetching ahead"):
            version = await load_version(transport, workspace.pieces, model, start.version, start.manifest)
            # A site that takes turns and has caught up will do so again, which needs neither history nor patch.
            has_caught_up = any(name.startswith(COUNTS) for name in workspace.pieces.names())
            is_idle = version.manifest.model != model or (
                has_caught_up and (await get_latest(transport, model)).sampled
            )
            if is_idle or not (expected := await get_expected(transport, version)):
                self._is_done = True
                return
            origin = await load_origin(transport, workspace.pieces, version)
            since, following = (Unfolded(client, workspace.pieces, origin, each) for each in (version, expected))
            output = ready.filling(following, since) if ready else None
            pull = Pull(transport, workspace.pieces, origin, expected, output, ahead=True)
            with contextlib.suppress(BlockingIOError), workspace.fetching_ahead():
                if not workspace.rests_on(start.version):
                    return
                watching = asyncio.create_task(self._give_way(start.version))
                try:
                    await pull.run([expected.number], _no_bar)
                    self._is_done = True
                finally:
                    watching.cancel()
                    self._downloaded_bytes += pull.downloaded_bytes

    async def _give_way(self, version: int) -> None:
        """To another process's pull, which is on the clock and has more connections."""
        with contextlib.suppress(OSError):
            while self._workspace.rests_on(version):
                await asyncio.sleep(LOOK_EVERY_S)
        await self._stop()
