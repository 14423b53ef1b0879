"""Keeps sites to their share of a node's open files."""

from collections import defaultdict
from collections.abc import Callable

from aiohttp import web

from exactmerge.flow.constants import LONGEST_POLL_S, POLLS_PER_S
from exactmerge.flow.files import FilePlan
from exactmerge.flow.retrying import Returns
from exactmerge.server.store.waiting import Budget


class Crowd:
    """`accepted` gives the number of connections that the node has accepted and not yet closed."""

    def __init__(self, files: FilePlan, accepted: Callable[[], int]) -> None:
        self._files, self._accepted = files, accepted
        self.requests = Budget(files.sites, "requests")
        self.waits = Budget(files.waits, "sites that wait")
        self.returns = defaultdict[str, Returns](Returns)  # by route, so that no upload waits behind polls

    @property
    def poll_s(self) -> float:
        return min(LONGEST_POLL_S, self.waits.lent // POLLS_PER_S)

    def keeps_idle_connections(self) -> bool:
        return self._accepted() <= self._files.sites


CROWD = web.AppKey("crowd", Crowd)
