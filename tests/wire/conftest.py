import asyncio
from contextlib import AsyncExitStack

import pytest

from exactmerge.wire.pumps import Pumps
from tests.wire.ends import HOSTS, PATIENCE_S, Recorder, issue, socket_pair, their_context


@pytest.fixture(scope="session")
def root():
    return issue()


@pytest.fixture(scope="session")
def files(root, tmp_path_factory):
    return issue(root, HOSTS).save(tmp_path_factory.mktemp("tls"))


@pytest.fixture(params=["plain", "tls"])
def tls(request, files):
    return files if request.param == "tls" else None


@pytest.fixture
async def cleanup():
    async with AsyncExitStack() as stack:
        yield stack


@pytest.fixture
def start_pumps(cleanup):
    def start(tls):
        pumps = Pumps(tls)
        cleanup.push_async_callback(lambda: asyncio.wait_for(pumps.close(), PATIENCE_S))
        return pumps

    return start


@pytest.fixture
def serve(cleanup):
    """Gives our end of a new connection, and their socket before any handshake. With a host, we are the client."""
    recorders = []

    def serve(pumps, host=None, kind=Recorder):
        ours, theirs = socket_pair()
        recorders.append(kind())
        pumps.serve(ours, recorders[-1], host)
        return recorders[-1], cleanup.enter_context(theirs)

    yield serve
    assert not [fault for recorder in recorders for fault in recorder.faults]


@pytest.fixture
def connect(tls, start_pumps, serve, cleanup):
    """Like `serve`, after the handshake. Their end raises an error if TLS ends without a close_notify."""
    started = []

    async def connect(host=None, kind=Recorder):
        if not started:
            started.append(start_pumps(tls))
        ours, theirs = serve(started[0], host, kind)
        if tls:
            options = {"server_side": True} if host else {"server_hostname": "localhost"}
            context = their_context(tls, is_server=bool(host))
            theirs = await asyncio.to_thread(context.wrap_socket, theirs, suppress_ragged_eofs=False, **options)
        return ours, cleanup.enter_context(theirs)

    return connect
