"""Each switches one mechanism of the flow policy off, so that a scenario can show that it needs it."""

from collections.abc import Callable

from msgspec.structs import replace

from exactmerge.client.http import attempt
from exactmerge.client.http.nodes import Nodes
from exactmerge.flow import admission, capacity, fitness, speculation
from exactmerge.server.gateway.overload.sending_on import SendingOn
from exactmerge.server.node import membership
from tests.simulation.cluster import Cluster


def detection() -> None:
    """No node finds that it is slow, or late."""
    fitness.is_slow = lambda own, usual: False
    timing_by_the_wall()
    sending_on()


def timing_by_the_wall() -> None:
    """A node judges its cores only by a thread's own clock."""
    fitness.may_be_throttled = lambda _: False


def excuse() -> None:
    """Cores that are at work excuse no delay."""
    is_slow = fitness.is_slow
    fitness.is_slow = lambda own, usual: is_slow(replace(own, busy_share=0.0), usual)


def spreading() -> None:
    """Every site begins with the same node."""
    make = Nodes.__init__
    Nodes.__init__ = lambda self, urls, first=None: make(self, urls, 0)


def takeover() -> None:
    """A silent node keeps its matrices for half a minute."""
    membership.LEASE_S = 30
    cover()


def cover() -> None:
    """No node repeats the shards of one that is behind."""
    speculation.Pace.to_repeat = lambda *_: []


def relief() -> None:
    """Either is enough for a slow node whose link still carries its clinics."""
    detection()
    cover()


def asking_elsewhere() -> None:
    """A site gives up on a silent node only by its own probe."""
    attempt.DOUBT_S = 3600.0


def growth() -> None:
    """The admission window stays as it begins."""
    admission.Window.observe = lambda *_: None


def sending_on() -> None:
    """A node keeps every upload that it has let in."""
    SendingOn._choose = lambda *_: []


def weighing() -> None:
    """No node learns its capacity."""
    capacity.OwnCapacity.at = lambda *_: capacity.Capacity()


def without(cluster: Cluster, switch: Callable[[], None] | None, scenario: Callable, *args: object, **options: object):
    """The scenario, with that mechanism off. Nothing is undone, so it needs a process of its own; see `runner`."""
    if switch:
        switch()
    return scenario(cluster, *args, **options)
