"""A node that was away cannot tell by its own witness that the ledger has lost what happened meanwhile. So it hears
those of the other nodes. See journal/hearing-witnesses.md.
"""

import asyncio
import math
from collections.abc import Iterable
from contextlib import suppress

from exactmerge.errors import Unavailable
from exactmerge.formats.documents import encode
from exactmerge.rounds.archive.witness import Witness
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of, spawn
from exactmerge.server.replica.mirror import Mirror
from exactmerge.server.store.peers import ASK_S, WITNESS_PATH, Peers
from exactmerge.server.store.witness.ledger_checkpoint import Memory

EVERY_S = 3.0  # between calls to the nodes that do not use the ledger, or from one that refuses it
ALONE_EVERY_S = 0.5
GRACE_S = 0.25  # for the other nodes to say what they have seen, once one has


class Hearing:
    def __init__(self, node: str, mirror: Mirror, memory: Memory, peers: Peers) -> None:
        self._node, self._mirror, self._memory, self._peers = node, mirror, memory, peers
        self._returns = 0  # of the mirror's, after which it has asked
        self._asking: asyncio.Task[None] | None = None
        mirror.ask_others = self.ask_after_a_return

    async def ask_after_a_return(self) -> None:
        """Raises Unavailable if another node has seen more than the ledger has.

        Callers share the asking. A lock would let one go in each turn of the loop, and a slow node's turns are long.
        """
        returns = self._mirror.returns
        while self._returns < returns:
            if self._asking is None or self._asking.done():
                self._asking = spawn(self._ask_everyone())
            await asyncio.shield(self._asking)

    async def listen(self) -> None:
        """A node that has seen more holds no lease, and may be unable to read the ledger and so to notice anything."""
        mirror = self._mirror
        await mirror.changed.until(lambda: mirror.is_alone or self._returns < mirror.returns, EVERY_S)
        with suppress(Unavailable):  # The mirror has logged the cause.
            await self.ask_after_a_return()
            if mirror.is_alone and not mirror.heard:
                await self._ask_everyone()
            else:  # Those that it has heard may be put back too.
                await self.heed(await self._ask([*self._share_of_the_absent(), *(each.node for each in mirror.heard)]))
        await mirror.milestone.wait(ALONE_EVERY_S)

    def _share_of_the_absent(self) -> list[str]:
        """Whoever hears of more warns the others."""
        live = self._mirror.view.live | {self._node}
        absent = sorted(self._mirror.members.keys() - live)
        return host.random().sample(absent, math.ceil(len(absent) / len(live)))

    async def warn(self) -> None:
        """Nobody would ask this node if the ledger had lost its own joining."""

        async def tell(node: str) -> None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(ASK_S), self._peers.call(node, "PUT", WITNESS_PATH, data=witness):
                    pass

        if self._mirror.is_refusing:
            witness, began = encode(self._memory.witness), host.now()
            await all_of(*map(tell, sorted(self._mirror.members.keys() - {self._node})))
            await asyncio.sleep(max(0.0, began + EVERY_S - host.now()))

    async def heed(self, answers: Iterable[Witness] = (), relayed: Iterable[Witness] = ()) -> None:
        """Refuses the ledger if it lacks what a node has seen. A node's last word stands until it gives another."""
        mirror, said = self._mirror, {each.node: each for each in answers}
        relayed = [*relayed, *(other for each in said.values() for other in each.heard)]

        def ahead(witnesses: Iterable[Witness]) -> list[Witness]:
            return [each for each in witnesses if each.is_ahead_of(mirror.view)]

        if ahead((*said.values(), *relayed)) and not mirror.heard:
            await asyncio.shield(mirror.sync_soon())  # It may be only the view that is behind.
            if relayed := ahead(relayed):
                said |= {each.node: each for each in await self._ask(mirror.members)}
                await asyncio.shield(mirror.sync_soon())
            last = {each.node: each for each in relayed if each.node != self._node} | said
            if found := ahead(last.values()):
                mirror.hear(found)
                await self._memory.save_witness()
        if mirror.heard:
            mirror.hear(said.get(each.node, each) for each in mirror.heard)
            raise Unavailable("the ledger is behind what another node has seen", "not_ready")

    async def _ask(self, nodes: Iterable[str], grace_s: float = ASK_S) -> list[Witness]:
        answers = await self._peers.ask_all("GET", WITNESS_PATH, Witness, set(nodes) - {self._node}, bool, grace_s)
        return list(answers.values())

    async def _ask_everyone(self) -> None:
        mirror, returns = self._mirror, self._mirror.returns
        await self.heed(answers := await self._ask(mirror.members, GRACE_S))
        self._returns = max(self._returns, returns)
        if returns == mirror.returns and len(answers) + 1 >= mirror.view.quorum:
            mirror.is_alone = False
