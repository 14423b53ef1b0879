"""Calls to other nodes, and going round those that stall."""

import asyncio
import statistics
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any, TypeVar

import aiohttp
from yarl import URL

from exactmerge import limits
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.formats.api import Problem
from exactmerge.formats.documents import decode
from exactmerge.server import host
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.waiting import spawn

T = TypeVar("T")

STALL_S = 2.5  # without progress, after which another node is tried as well
AVOID_S = 10.0
ASK_S = 2.0
CRAWL_S, CRAWL_TIMES = 1.0, 4  # A small read is given up once it has taken this long, and so many times the usual.


@dataclass
class Transfer:
    node: str
    began_at: float = field(default_factory=host.now)
    stalls_at: float = field(default_factory=lambda: host.now() + STALL_S)
    is_outpaced: bool = False  # It goes on, but beside another.

    def progress(self, patience_s: float = STALL_S) -> None:
        self.stalls_at = host.now() + patience_s


def is_crawling(taken_s: float, others_s: Collection[float]) -> bool:
    """Judged against like reads from other nodes, since under load all are slow."""
    return taken_s > CRAWL_S and len(others_s) >= 8 and taken_s > CRAWL_TIMES * statistics.median(others_s)


class Peers:
    def __init__(self, node: str, mirror: Mirror, secret: str, connector: aiohttp.BaseConnector) -> None:
        self._node, self._mirror = node, mirror
        self._avoid_until: dict[str, float] = {}
        self._busy: Counter[str] = Counter()
        self._reads: deque[tuple[str, float]] = deque(maxlen=64)  # the latest through `once`: the node, and seconds
        self._session = aiohttp.ClientSession(
            connector=connector,
            headers={"Authorization": f"Bearer {secret}"},
            skip_auto_headers=("Accept", "Accept-Encoding", "User-Agent"),
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=10),
            cookie_jar=aiohttp.DummyCookieJar(),
            read_bufsize=limits.MIB // 2,
        )

    async def close(self) -> None:
        await self._session.close()

    @asynccontextmanager
    async def call(self, node: str, method: str, path: str, **options: Any) -> AsyncIterator[aiohttp.ClientResponse]:
        """Whatever goes wrong at a peer is no fault of the caller, so it is always Unavailable."""
        member = self._mirror.view.members.get(node)
        if member is None:
            raise Unavailable(f"node {node} has left the cluster")
        try:
            url = URL(f"{member.url}/peer/{path}", encoded=True)
            async with self._session.request(method, url, **options) as response:
                if response.status >= 300:
                    try:
                        problem = decode(await response.read(), Problem, "its answer")
                    except ExactMergeError:
                        problem = Problem("unavailable", "unavailable", f"HTTP {response.status}")
                    code = problem.code if problem.outcome == "unavailable" else None
                    raise Unavailable(f"node {node}: {problem.message}", code)
                yield response
        except (aiohttp.ClientError, OSError) as error:
            self.avoid(node)
            raise Unavailable(f"node {node} cannot be reached: {error or type(error).__name__}") from error

    async def ask(self, node: str, method: str, path: str, kind: type[T], timeout_s: float = ASK_S) -> T:
        async with self.call(node, method, path, timeout=aiohttp.ClientTimeout(total=timeout_s)) as response:
            return decode(await response.read(), kind, f"the answer of node {node}")

    async def ask_all(self, method: str, path: str, kind: type[T], nodes: Iterable[str] | None = None) -> dict[str, T]:
        """The answers of those nodes that give one in time; by default of all the other live nodes."""
        asked = sorted(self._mirror.view.live - {self._node} if nodes is None else nodes)
        answers = await asyncio.gather(*(self.ask(node, method, path, kind) for node in asked), return_exceptions=True)
        return {
            node: answer for node, answer in zip(asked, answers, strict=True) if not isinstance(answer, BaseException)
        }

    def avoid(self, node: str) -> None:
        self._avoid_until[node] = host.now() + AVOID_S

    def is_avoiding_any(self) -> bool:
        return any(self._avoid_until.get(node, 0) > host.now() for node in self._mirror.view.live)

    def best(self, nodes: Collection[str], favourite: str | None = None) -> str | None:
        """A healthy node if there is one: the favourite, or else the one that this node is asking least of."""
        view, now = self._mirror.view, host.now()

        def cost(node: str) -> tuple[bool, bool, bool, bool, int, float]:
            avoided = self._avoid_until.get(node, 0) > now
            return (
                node not in view.live,
                avoided,
                node not in view.fit,
                node != favourite,
                self._busy[node],
                host.random().random(),
            )

        return min(sorted(nodes), key=cost, default=None)

    async def gather(
        self,
        need: int,
        candidates: Callable[[Collection[str], Collection[str]], Collection[str]],
        attempt: Callable[[Transfer], Awaitable[T]],
        favourite: str | None = None,
    ) -> dict[str, T]:
        """Run `attempt` with as many nodes as it takes for `need` of them to succeed.

        `candidates` is told which nodes are in use, and which were tried. Only a stall or the attempt's own word
        brings in an extra node, never mere slowness: under load everything is slow, and doubling the work is worse.
        """
        done: dict[str, T] = {}
        running: dict[asyncio.Task[T], Transfer] = {}
        tried: set[str] = set()
        failure = Unavailable("too few nodes are up", "no_quorum")
        try:
            while len(done) < need:
                moving = self._moving(running)
                while len(done) + len(moving) < need:
                    node = self.best(
                        [node for node in candidates([*done, *moving], tried) if node not in tried], favourite
                    )
                    if node is None:
                        break
                    tried.add(node)
                    moving.append(node)
                    transfer = Transfer(node)
                    running[spawn(self._counted(attempt, transfer))] = transfer
                for task, transfer in running.items() if len(done) + len(moving) >= need else ():
                    if transfer.node not in moving and self._mirror.view.is_aside(transfer.node):
                        task.cancel()  # Its link is needed for what only it can send.
                if len(done) + len(running) < need:
                    raise failure
                finished, _ = await asyncio.wait(running, timeout=0.25, return_when=asyncio.FIRST_COMPLETED)
                for task in [task for task in running if task in finished]:
                    node = running.pop(task).node
                    if task.cancelled():
                        failure = Unavailable(f"node {node} stopped answering")
                    elif isinstance(error := task.exception(), Unavailable):
                        failure = error
                    else:
                        done[node] = task.result()
            return done
        finally:
            for task in running:
                task.cancel()

    async def once(self, node: str, attempt: Callable[[Transfer], Awaitable[T]]) -> T:
        """Run a read of a few megabytes with one node. Give up if another would be brought in, or if it crawls.

        Every merger needs such a read from every holder, in order, so one slow link would hold them all up.
        """
        transfer = Transfer(node)
        task = spawn(self._counted(attempt, transfer))
        try:
            while not (await asyncio.wait([task], timeout=0.25))[0]:
                if not self._moving({task: transfer}):
                    raise Unavailable(f"node {node} has stalled")
                others_s = [seconds for other, seconds in self._reads if other != node]
                if is_crawling(host.now() - transfer.began_at, others_s):
                    break
            result = [task.result()] if task.done() else []
            # A failure is no sample: it comes at once, and would make every other node seem slow.
            self._reads.append((node, host.now() - transfer.began_at))
            if not result:
                self.avoid(node)
                raise Unavailable(f"node {node} is slow")
            return result[0]
        finally:
            task.cancel()

    def _moving(self, running: dict["asyncio.Task[T]", Transfer]) -> list[str]:
        """The nodes whose transfers can still be expected to end soon. Gives up on the hopeless."""
        view, now, moving = self._mirror.view, host.now(), []
        for task, transfer in running.items():
            late_s = now - transfer.stalls_at
            if late_s > 0:
                self.avoid(transfer.node)
                if late_s > limits.IDLE_S / 2 or transfer.node not in view.live:
                    task.cancel()
            elif transfer.node in view.live and not (view.presence[transfer.node].slow or transfer.is_outpaced):
                moving.append(transfer.node)
        return moving

    async def _counted(self, attempt: Callable[[Transfer], Awaitable[T]], transfer: Transfer) -> T:
        self._busy[transfer.node] += 1
        try:
            return await attempt(transfer)
        finally:
            self._busy[transfer.node] -= 1
