"""How nodes keep a rush away from those that have no room for it."""

import asyncio
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import pytest

from exactmerge.errors import Unavailable
from exactmerge.rounds.view import View
from exactmerge.server.gateway.services import Services
from exactmerge.server.store.health import Health
from exactmerge.server.store.turns import LARGE_COPIES
from tests.ops.tools import connect


def test_a_slow_node_steps_aside_before_the_ledger_knows_unless_it_is_needed():
    view = View(fit=frozenset("abc"))
    store = Health("a", SimpleNamespace(view=view), None)
    assert not store.is_aside()
    store.slow_until = time.monotonic() + 60
    assert store.is_aside()
    view.fit = frozenset("ab")
    assert not store.is_aside()


async def test_work_that_waits_on_the_disk_ends_once_the_node_steps_aside():
    aside, ended = [], []
    services = Services(SimpleNamespace(node="a", is_aside=lambda: bool(aside)), None, None, "", "", None, None)

    async def stuck():
        try:
            aside.append(True)
            await asyncio.Event().wait()
        finally:
            ended.append(True)

    await services.unless_aside(asyncio.sleep(0.3))
    with pytest.raises(Unavailable, match="slow"):
        await services.unless_aside(stuck())
    assert ended


def test_a_node_with_its_fill_of_copies_refuses_only_those_that_can_go_elsewhere(federation):
    cluster, node = federation.cluster, federation.cluster.nodes[0]
    secret = tomllib.loads((Path(node.dir) / "node.toml").read_text())["peer_secret"]
    model_id = federation.admin.model_status(federation.model).id

    def offer(link, number, optional):
        path = f"/peer/blobs/{model_id}.1.{number:064x}?kind=upload&optional={optional}"
        headers = f"Host: x\r\nAuthorization: Bearer {secret}\r\nContent-Length: 1000\r\nExpect: 100-continue"
        link.sendall(f"PUT {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode())

    with ExitStack() as stack:
        # Many at once, since a copy that sends nothing soon gives its place up.
        links = [stack.enter_context(connect(node.url, cluster.ca)) for _ in range(10 * LARGE_COPIES)]
        for number, link in enumerate(links):
            offer(link, number, optional=link is not links[-1])
        *optional, needed = (int(link.recv(100).split()[1]) for link in links)
    assert optional.count(100) >= LARGE_COPIES and 503 in optional and needed == 100
