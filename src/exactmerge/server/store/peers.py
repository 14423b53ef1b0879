"""Calls to other nodes, and hedging those that are late."""

import asyncio
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Coroutine, Iterable
from contextlib import asynccontextmanager, suppress
from typing import Any, NamedTuple, TypeVar, get_args

import aiohttp
from yarl import URL

from exactmerge import limits
from exactmerge.errors import ExactMergeError, Unavailable
from exactmerge.flow import hedging
from exactmerge.flow.capacity import Load
from exactmerge.flow.constants import LOOK_S, PEERS_ASKED, RETURN_S, SAMPLES
from exactmerge.flow.hedging import Verdict
from exactmerge.formats.api import Problem
from exactmerge.formats.documents import decode
from exactmerge.server import host
from exactmerge.server.store.mirror import Mirror
from exactmerge.server.store.transfers import StepKind, Steps, Transfer
from exactmerge.server.store.waiting import spawn

T = TypeVar("T")

ASK_S = 2.0
MOST_TRIED = 8  # nodes, for one transfer

Attempt = Callable[[Transfer], Awaitable[T]]


class NoneLeft(Unavailable):
    """Every node that could do it has been tried."""

    code = "no_quorum"


class Poll(NamedTuple):
    is_cut_off: bool  # Most of those asked have answered nothing at all meanwhile. Busy nodes still answer something.
    loads: dict[str, Load]
    delays_s: list[float]


class Peers:
    def __init__(self, node: str, mirror: Mirror, secret: str, connector: aiohttp.BaseConnector) -> None:
        self._node, self._mirror = node, mirror
        self._avoid_until: dict[str, float] = {}
        self._busy: Counter[str] = Counter()
        self._steps: Steps = {kind: deque(maxlen=SAMPLES) for kind in get_args(StepKind)}
        self._budget = hedging.HedgeBudget()
        self._heard_at: dict[str, float] = {}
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
                self._heard_at[node] = host.now()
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

    async def poll(self, nodes: Collection[str], padding: int = 0) -> Poll:
        """The load of a few of these nodes. The last to answer is left out, since it may never."""
        asked, began = host.random().sample(sorted(nodes), min(PEERS_ASKED, len(nodes))), host.now()
        poll, timeout = Poll(False, {}, []), aiohttp.ClientTimeout(total=ASK_S)

        async def ask(node: str) -> None:
            with suppress(ExactMergeError):
                async with self.call(node, "GET", f"load?padding={padding}", timeout=timeout) as response:
                    text, _, _ = (await response.read()).partition(b"\0")
                poll.loads[node] = decode(text, Load, f"the load of node {node}")
                poll.delays_s.append(host.now() - began)

        tasks = [spawn(ask(node)) for node in asked]  # Cancelling the last would cost its connection.
        while len(poll.loads) < max(1, len(asked) - 1) and (waiting := [task for task in tasks if not task.done()]):
            await asyncio.wait(waiting, return_when=asyncio.FIRST_COMPLETED)
        heard = sum(self._heard_at.get(node, 0) >= began for node in asked)
        return Poll(2 * heard < len(asked), dict(poll.loads), list(poll.delays_s))

    def avoid(self, node: str) -> None:
        self._avoid_until[node] = host.now() + RETURN_S

    def _avoided(self) -> list[str]:
        now, live = host.now(), self._mirror.view.live
        return [node for node, until in self._avoid_until.items() if until > now and node in live]

    def is_avoiding_any(self) -> bool:
        return bool(self._avoided())

    def healthiest(self, nodes: Collection[str]) -> list[str]:
        view, now = self._mirror.view, host.now()
        ranks = {
            node: (node not in view.live, self._avoid_until.get(node, 0) > now, node not in view.fit)
            for node in sorted(nodes)
        }
        best = min(ranks.values(), default=None)
        return [node for node, rank in ranks.items() if rank == best]

    def best(self, nodes: Collection[str]) -> str | None:
        """A healthy node if there is one, that this node is asking least of. Among equals, by weight."""
        healthy = self.healthiest(nodes)
        if len(healthy) < 2:
            return healthy[0] if healthy else None
        least, weights = min(self._busy[node] for node in healthy), self._mirror.view.weights
        idle = [node for node in healthy if self._busy[node] == least]
        return host.random().choices(idle, [weights.get(node, 1.0) for node in idle])[0]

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
        transfer, may_hedge, recovered = Transfer(node, kind, self._steps), True, False
        first = spawn(self._counted(attempt, transfer))
        twin: asyncio.Task[T] | None = None
        failure = Unavailable(f"node {node} stopped answering")
        try:
            while True:
                racing = [first, twin] if twin else [first]
                await asyncio.wait(racing, timeout=LOOK_S, return_when=asyncio.FIRST_COMPLETED)
                if first.done():
                    if not isinstance(error := first.exception(), Unavailable):
                        return first.result()
                    failure = error
                    break
                if twin and twin.done():
                    if not isinstance(twin.exception(), Unavailable):
                        self.avoid(node)
                        return twin.result()
                    twin, may_hedge = None, False
                verdict = transfer.verdict(self._mirror.view)
                if verdict is Verdict.LOST or (twin and verdict is Verdict.FAILING):
                    self.avoid(node)
                    first.cancel()  # A slow node's link is needed for what only it can send.
                    break
                if twin and verdict is Verdict.ON_TIME and kind == "send":
                    twin.cancel()  # Two copies would follow a slow site for minutes.
                    twin, recovered = None, True
                elif may_hedge and not twin and self._deserves_twin(node, verdict, recovered):
                    twin = spawn(instead())
            try:
                return await (twin or instead())
            except NoneLeft:
                raise failure from None
        finally:
            first.cancel()
            if twin:
                twin.cancel()

    def _deserves_twin(self, node: str, verdict: Verdict, has_recovered: bool) -> bool:
        if verdict is not Verdict.LATE:
            return verdict is Verdict.FAILING
        avoided = self._avoided()
        is_known = node in avoided and hedging.is_singled_out(len(avoided), len(self._mirror.view.live))
        return (is_known and not has_recovered) or self._budget.spend(host.now())

    async def _counted(self, attempt: Attempt[T], transfer: Transfer) -> T:
        self._busy[transfer.node] += 1
        try:
            result = await attempt(transfer)
            transfer.end_step()  # A failure is no sample: it comes at once, and would make every other node seem slow.
            self._budget.earn()
            return result
        finally:
            self._busy[transfer.node] -= 1
