"""Makes requests to peers wait for their turn."""

import asyncio

from exactmerge.errors import Unavailable
from exactmerge.flow.peering import Slots


class Unreachable(Unavailable):
    """A peer gave no answer at all."""


class Lane:
    """For one kind of request, so that no other kind can crowd it out."""

    def __init__(self, each: int, total: int) -> None:
        self._slots = Slots["asyncio.Future[bool]"](each, total)

    async def enter(self, node: str) -> None:
        """The wait is bounded, since each request that is ahead ends or is found to be lost."""
        if self._slots.take(node):
            return
        ticket: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._slots.join(node, ticket)
        try:
            is_let_in = await asyncio.shield(ticket)
        except asyncio.CancelledError:
            if not self._slots.leave(node, ticket) and ticket.result():
                self.leave(node)
            raise
        if not is_let_in:
            raise Unreachable(f"node {node} stopped answering")

    def leave(self, node: str) -> None:
        if ticket := self._slots.release(node):
            ticket.set_result(True)

    def dismiss(self, node: str) -> None:
        for ticket in self._slots.dismiss(node):
            ticket.set_result(False)
