"""Which peer to ask, and how many requests may be under way. See journal/retry-storm.md."""

import math
from collections import Counter
from collections.abc import Collection, Hashable, Mapping
from itertools import count
from random import Random
from typing import Generic, Protocol, TypeVar

from exactmerge.flow.constants import MOST_AVOIDED, RETURN_S, SILENCE_S

T = TypeVar("T", bound=Hashable)


class Members(Protocol):
    """What the ledger says of the nodes."""

    @property
    def live(self) -> frozenset[str]: ...
    @property
    def fit(self) -> frozenset[str]: ...
    @property
    def weights(self) -> Mapping[str, float]: ...


class Roster:
    """What this node has seen of its peers, which is often ahead of the ledger."""

    def __init__(self) -> None:
        self._avoid_until: dict[str, float] = {}
        self._heard_at: dict[str, float] = {}
        self._transfers: Counter[str] = Counter()

    def began(self, node: str) -> None:
        self._transfers[node] += 1

    def ended(self, node: str) -> None:
        self._transfers[node] -= 1

    def heard(self, node: str, now: float) -> None:
        self._heard_at[node] = now

    def is_heard(self, node: str, now: float) -> bool:
        return now - self._heard_at.get(node, -math.inf) <= SILENCE_S

    def failed(self, node: str, now: float) -> None:
        self._avoid_until[node] = now + RETURN_S

    def is_cut_off(self, asked: Collection[str], since: float) -> bool:
        """Whether most of these have answered nothing at all. Busy nodes still answer something."""
        return 2 * sum(self._heard_at.get(node, 0) >= since for node in asked) < len(asked)

    def avoided(self, members: Members, now: float) -> set[str]:
        """Of the live nodes."""
        return {node for node, until in self._avoid_until.items() if until > now and node in members.live}

    def is_singled_out(self, node: str, members: Members, now: float) -> bool:
        """Whether it is one of a few that are avoided. When many are, the fault is more likely this node's."""
        avoided = self.avoided(members, now)
        return node in avoided and len(avoided) <= max(1, MOST_AVOIDED * len(members.live))

    def is_gone(self, node: str, members: Members, now: float) -> bool:
        """By the ledger's word and this node's own try. A node that has only lost the ledger can still be read."""
        return node not in members.live and self._avoid_until.get(node, 0) > now

    def healthiest(self, nodes: Collection[str], members: Members, now: float) -> list[str]:
        ranks = {
            node: (node not in members.live, self._avoid_until.get(node, 0) > now, node not in members.fit)
            for node in sorted(nodes)
        }
        best = min(ranks.values(), default=None)
        return [node for node, rank in ranks.items() if rank == best]

    def best(self, nodes: Collection[str], members: Members, now: float, random: Random) -> str | None:
        """A healthy node if there is one, that this node is asking least of. Among equals, by weight."""
        healthy = self.healthiest(nodes, members, now)
        if len(healthy) < 2:
            return healthy[0] if healthy else None
        least = min(self._transfers[node] for node in healthy)
        idle = [node for node in healthy if self._transfers[node] == least]
        return random.choices(idle, [members.weights.get(node, 1.0) for node in idle])[0]


class Slots(Generic[T]):
    """Bounds the requests under way, and so the connections, to each peer and in all.

    The rest wait in turn, each under a ticket of the caller's. A peer that is full holds up no other.
    """

    def __init__(self, each: int, total: int) -> None:
        self._each, self._free = each, total
        self._used: Counter[str] = Counter()
        self._queues: dict[str, dict[T, int]] = {}  # none of them empty; with each ticket's place in the turn
        self._places = count()

    def take(self, node: str) -> bool:
        if not self._free or self._used[node] >= self._each:
            return False
        self._free -= 1
        self._used[node] += 1
        return True

    def join(self, node: str, ticket: T) -> None:
        """For a caller that could not take a slot."""
        self._queues.setdefault(node, {})[ticket] = next(self._places)

    def leave(self, node: str, ticket: T) -> bool:
        """Whether the ticket was still waiting."""
        queue = self._queues.get(node, {})
        was_waiting = queue.pop(ticket, None) is not None
        if not queue:
            self._queues.pop(node, None)
        return was_waiting

    def release(self, node: str) -> T | None:
        """Returns the ticket that has the slot now."""
        self._free += 1
        self._used[node] -= 1
        ready = [other for other in self._queues if self._used[other] < self._each]
        if not ready:
            return None
        chosen = min(ready, key=lambda other: next(iter(self._queues[other].values())))
        ticket = next(iter(self._queues[chosen]))
        self.leave(chosen, ticket)
        self.take(chosen)
        return ticket

    def dismiss(self, node: str) -> list[T]:
        """All that wait for a peer which has failed. They are better off elsewhere."""
        return list(self._queues.pop(node, ()))
