"""Keeps sites to their share of a node's open files."""

from collections.abc import Callable

from aiohttp import web

from exactmerge.flow.files import FilePlan
from exactmerge.server.store.waiting import Budget


class Crowd:
    """`accepted` gives the number of connections that the node has accepted and not yet closed."""

    def __init__(self, files: FilePlan, accepted: Callable[[], int]) -> None:
        self._files, self._accepted = files, accepted
        self.requests = Budget(files.sites, "requests")
        self.waits = Budget(files.waits, "sites that wait")

    def keeps_idle_connections(self) -> bool:
        return self._accepted() <= self._files.sites


CROWD = web.AppKey("crowd", Crowd)
