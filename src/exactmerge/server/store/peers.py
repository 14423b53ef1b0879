"""Calls to other nodes: a bounded number at once, hedged when late, and retried within an allowance."""

import asyncio
import sys
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine, Iterable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import Any, TypeVar, get_args

import aiohttp
from aiohttp import ClientResponse
from yarl import URL

from exactmerge import limits
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow.capacity import Load
from exactmerge.flow.constants import (
    LOOK_S,
    PEERS_ASKED,
    QUESTION_S,
    QUESTIONS,
    QUESTIONS_EACH,
    READS,
    READS_EACH,
    RETRIES_PER_S,
    RETRY_BURST,
    RETRY_SHARE,
    SAMPLES,
)
from exactmerge.flow.hedging import Move, Race, Verdict, twin_allowance
from exactmerge.flow.peering import Roster
from exactmerge.flow.probes import Poll
from exactmerge.flow.retrying import Allowance
from exactmerge.formats.api import Problem
from exactmerge.formats.documents import decode
from exactmerge.server import host
from exactmerge.server.asyncio_tools import spawn
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.lanes import Lane, Unreachable
from exactmerge.server.store.traffic import TrafficMeter
from exactmerge.server.store.transfers import StepKind, Steps, Transfer

T = TypeVar("T")

ASK_S = 2.0
# Nodes that are away are asked this all the time. So a silent one takes no other's turn, and is not avoided for that.
WITNESS_PATH = "witness"
MOST_TRIED = 8  # nodes, for one transfer
PROGRESSING = (Verdict.ON_TIME, Verdict.LATE)

Attempt = Callable[[Transfer], Awaitable[T]]
Read = Callable[[ClientResponse], Awaitable[bytes]]


class NoneLeft(Unavailable):
    """Every node that could do it has been tried."""

    code = "no_quorum"


class Peers:
    def __init__(self, node: str, mirror: Mirror, secret: str, connector: aiohttp.BaseConnector) -> None:
        self._node, self._mirror = node, mirror
        self._roster = Roster()
        self.traffic = TrafficMeter()
        self._steps: Steps = {kind: deque(maxlen=SAMPLES) for kind in get_args(StepKind)}
        self._twins, self._retries = twin_allowance(), Allowance(RETRY_BURST, RETRY_SHARE, RETRIES_PER_S)
        self._retrying = asyncio.Lock()
        # Copies need no lane: each belongs to an upload in the admission window, or to one of a few results.
        self._reads = Lane(READS_EACH, READS)
        self._questions: defaultdict[str, Lane] = defaultdict(lambda: Lane(QUESTIONS_EACH, QUESTIONS))  # by route
        self._questions[WITNESS_PATH] = Lane(QUESTIONS_EACH, sys.maxsize)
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
    async def call(self, node: str, method: str, path: str, **options: Any) -> AsyncIterator[ClientResponse]:
        """Whatever goes wrong at a peer is no fault of the caller, so it is always Unavailable."""
        member = self._mirror.view.members.get(node) or self._mirror.members.get(node)
        if member is None:
            raise Unavailable(f"node {node} has left the cluster")
        try:
            url = URL(f"{member.url}/peer/{path}", encoded=True)
            async with self._session.request(method, url, **options) as response:
                self._roster.heard(node, host.now())
                if response.status >= 300:
                    try:
                        problem = decode(await response.read(), Problem, "its answer")
                    except ExactMergeError:
                        problem = Problem("unavailable", "unavailable", f"HTTP {response.status}")
                    code = problem.code if problem.outcome == "unavailable" else None
                    raise Unavailable(f"node {node}: {problem.message}", code)
                try:
                    yield response
                finally:
                    if member.zone != self._zone_of(self._node):
                        size = response.content.total_bytes + int(
                            response.request_info.headers.get("Content-Length", 0)
                        )
                        self.traffic.note_cross_zone(method, path, size)
        except (aiohttp.ClientError, OSError) as error:
            if not path.startswith(WITNESS_PATH):
                self.avoid(node)
            raise Unreachable(f"node {node} cannot be reached: {error or type(error).__name__}") from error

    def _zone_of(self, node: str) -> str | None:
        member = self._mirror.view.members.get(node)
        return member.zone if member else None

    async def ask(self, node: str, method: str, path: str, kind: type[T], timeout_s: float = ASK_S) -> T:
        async with self.call(node, method, path, timeout=aiohttp.ClientTimeout(total=timeout_s)) as response:
            return decode(await response.read(), kind, f"the answer of node {node}")

    async def _question(self, lane: Lane, node: str, method: str, path: str, read: Read = ClientResponse.read) -> bytes:
        """A small request that is answered at once. If the caller gives up on it, it keeps its connection."""

        async def send() -> bytes:
            async with self.call(node, method, path, timeout=aiohttp.ClientTimeout(total=QUESTION_S)) as response:
                return await read(response)

        sent = None
        try:
            async with asyncio.timeout(ASK_S):
                await lane.enter(node)
                sent = spawn(send())
                sent.add_done_callback(lambda _: lane.leave(node))
                await asyncio.wait([sent])
                return sent.result()
        except TimeoutError:
            if sent and not path.startswith(WITNESS_PATH):
                self._roster.failed(node, host.now())
            raise Unreachable(f"node {node} did not answer in {ASK_S:g} s") from None

    async def ask_all(
        self,
        method: str,
        path: str,
        kind: type[T],
        nodes: Iterable[str] | None = None,
        is_enough: Callable[[Collection[T]], bool] = lambda _: False,
        grace_s: float = 0.0,
    ) -> dict[str, T]:
        """The answers that come in time, or within `grace_s` of there being enough. By default all others are asked."""
        lane, answers = self._questions[path.partition("/")[0]], dict[str, T]()

        async def ask(node: str) -> None:
            with suppress(ExactMergeError):
                answer = await self._question(lane, node, method, path)
                answers[node] = decode(answer, kind, f"the answer of node {node}")

        asked = sorted(self._mirror.view.live - {self._node} if nodes is None else nodes)
        tasks = [spawn(ask(node)) for node in asked]
        for asking in asyncio.as_completed(tasks):
            await asking
            if is_enough(answers.values()):
                break
        if grace_s and not all(task.done() for task in tasks):
            await asyncio.wait(tasks, timeout=grace_s)
        return dict(sorted(answers.items()))

    def new_poll(self, nodes: Collection[str]) -> Poll:
        return Poll(host.now(), host.random().sample(sorted(nodes), min(PEERS_ASKED, len(nodes))))

    async def poll(self, nodes: Collection[str]) -> Poll:
        """The load of a few of these nodes."""
        await self.conduct(poll := self.new_poll(nodes))
        return poll

    async def conduct(self, poll: Poll, padding: int = 0) -> None:
        """Fills the poll in as the answers come."""
        path = f"load?padding={padding}"

        async def read(node: str, response: ClientResponse) -> bytes:
            text = b""
            while b"\0" not in text and (chunk := await response.content.readany()):
                text += chunk
            poll.loads[node] = decode(text.partition(b"\0")[0], Load, f"the load of node {node}")
            return await response.read()

        async def ask(node: str) -> None:
            with suppress(ExactMergeError):
                await self._question(self._questions[path], node, "GET", path, partial(read, node))
                poll.answered(host.now(), node)

        tasks = [spawn(ask(node)) for node in poll.asked]
        while not poll.is_complete and (waiting := [task for task in tasks if not task.done()]):
            await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)

    def is_unheard(self, poll: Poll) -> bool:
        return self._roster.is_cut_off(poll.asked, poll.began)

    def avoid(self, node: str) -> None:
        self._roster.failed(node, host.now())
        self._reads.dismiss(node)

    def avoided(self) -> set[str]:
        return self._roster.avoided(self._mirror.view, host.now())

    def is_avoiding_any(self) -> bool:
        return bool(self.avoided())

    def is_gone(self, node: str) -> bool:
        return self._roster.is_gone(node, self._mirror.view, host.now())

    def healthiest(self, nodes: Collection[str]) -> list[str]:
        return self._roster.healthiest(nodes, self._mirror.view, host.now())

    def best(self, nodes: Collection[str]) -> str | None:
        return self._roster.best(nodes, self._mirror.view, host.now(), host.random())

    def in_own_zone(self, nodes: Collection[str]) -> list[str]:
        zone = self._zone_of(self._node)
        return [node for node in nodes if self._zone_of(node) == zone]

    def nearest(self, holders: Collection[str]) -> str | None:
        """The one to read from: in this node's zone, unless another is healthier."""
        healthy = self.healthiest(holders)
        return self.best(self.in_own_zone(healthy) or healthy)

    async def first_of(
        self,
        choose: Callable[[Collection[str]], Awaitable[str | None]],
        kind: StepKind,
        attempt: Attempt[T],
        tried: tuple[str, ...] = (),
    ) -> tuple[str, T]:
        """Run `attempt` with one node after another, hedged, until it succeeds. `choose` is told which were tried."""

        async def named(transfer: Transfer) -> tuple[str, T]:
            return transfer.node, await attempt(transfer)

        node = await choose(tried) if len(tried) < MOST_TRIED else None
        if node is None:
            raise NoneLeft("too few nodes are up")
        # An inner function that called itself would be a cycle, and hold the blob's buffers until a collection.
        return await self.hedged(node, kind, named, lambda: self.first_of(choose, kind, attempt, (*tried, node)))

    async def hedged(
        self, node: str, kind: StepKind, attempt: Attempt[T], instead: Callable[[], Coroutine[Any, Any, T]]
    ) -> T:
        """Run `attempt` with this node. `instead` runs if that fails, or beside it while it is late."""
        first: asyncio.Task[T] | None = None
        twin: asyncio.Task[T] | None = None
        race = Race(self._twins, kind == "send")
        try:
            try:
                transfer, first = await self._begin(node, kind, attempt)
                while True:
                    racing = [first, twin] if twin else [first]
                    await asyncio.wait(racing, timeout=LOOK_S, return_when=asyncio.FIRST_COMPLETED)
                    if first.done():
                        return first.result()
                    if twin and twin.done():
                        if not isinstance(twin.exception(), Unavailable):
                            self.avoid(node)
                            return twin.result()
                        twin = None
                        race.twin_failed()
                    view, now = self._mirror.view, host.now()
                    is_singled_out = self._roster.is_singled_out(node, view, now)
                    move = race.observe(now, transfer.verdict(view), is_singled_out, self._roster.is_heard(node, now))
                    if move is Move.GIVE_UP:
                        self.avoid(node)
                        first.cancel()
                        raise Unreachable(f"node {node} stopped answering")
                    if move is Move.START_TWIN:
                        twin = spawn(instead())
                    elif move is Move.STOP_TWIN and twin:
                        twin.cancel()
                        twin = None
            except Unavailable as error:
                failure = error.with_traceback(None)
            try:
                return await (twin or self._retry(instead))
            except NoneLeft:
                raise failure from None
        finally:
            if first and not first.done():
                self._abandon(transfer, first)
            if twin:
                twin.cancel()

    async def _begin(self, node: str, kind: StepKind, attempt: Attempt[T]) -> tuple[Transfer, "asyncio.Task[T]"]:
        """Waits for a read's turn, which is no fault of the peer and so is not timed."""
        self._roster.began(node)
        try:
            if kind == "read":
                await self._reads.enter(node)
        except BaseException:
            self._roster.ended(node)
            raise
        transfer = Transfer(node, kind, self._steps)
        task = spawn(self._counted(attempt, transfer))
        task.add_done_callback(partial(self._end, node, kind))
        return transfer, task

    def _end(self, node: str, kind: StepKind, _: object) -> None:
        self._roster.ended(node)
        if kind == "read":
            self._reads.leave(node)

    async def _counted(self, attempt: Attempt[T], transfer: Transfer) -> T:
        result = await attempt(transfer)
        transfer.end_step()  # A failure is no sample: it comes at once, and would make every other node seem slow.
        self._twins.earn()
        self._retries.earn()
        return result

    async def _retry(self, instead: Callable[[], Coroutine[Any, Any, T]]) -> T:
        async with self._retrying:
            while not self._retries.spend(host.now()):
                await asyncio.sleep(1 / RETRIES_PER_S)
        return await instead()

    def _abandon(self, transfer: Transfer, task: "asyncio.Task[Any]") -> None:
        """A brief read is left to end, in its slot. Cancelling it would close its connection."""

        async def see_out() -> None:
            try:
                while transfer.is_worth_ending and transfer.verdict(self._mirror.view) in PROGRESSING:
                    await asyncio.wait([task], timeout=LOOK_S)
            finally:
                task.cancel()

        if transfer.is_worth_ending:
            transfer.is_abandoned = True
            spawn(see_out())
        else:
            task.cancel()
