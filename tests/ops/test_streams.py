"""Under HTTP/1.0, an answer that is cut must not pass for a whole one."""

import asyncio
from types import SimpleNamespace

import pytest

from exactmerge import Unavailable
from exactmerge.server.gateway.call import KEPT_BYTES, WRITE_BYTES, Call
from tests.ops.tools import connect, head, request


@pytest.mark.parametrize("path", ["/v1/log.jsonl?after=0&last=1", "/v1/models/{}/scores.csv"])
def test_text_states_its_length(federation, path):
    cluster, path = federation.cluster, path.format(federation.model)
    with connect(cluster.url) as link:
        link.sendall(head("GET", path, cluster.admin_token).replace(b"HTTP/1.1", b"HTTP/1.0"))
        headers, _, body = b"".join(iter(lambda: link.recv(1 << 16), b"")).partition(b"\r\n\r\n")
    assert f"Content-Length: {len(body)}".encode() in headers.split(b"\r\n")
    assert body and body == request(cluster.url, "GET", path, cluster.admin_token).body


@pytest.mark.parametrize("growth", [-1, 0, 2])
def test_a_long_text_reaches_its_length_only_if_it_is_whole(growth):
    call, sizes, sent = SimpleNamespace(request=SimpleNamespace(version=(1, 0)), response=None), [], []
    counts = iter([first := KEPT_BYTES // WRITE_BYTES + 2, first + growth])

    async def parts():
        for _ in range(next(counts)):
            yield bytes(WRITE_BYTES)

    async def start(size, **_):
        sizes.append(size)
        call.response = object()

    async def write(data):
        sent.append(len(data))

    call.start, call.write = start, write
    if growth:
        with pytest.raises(Unavailable):
            asyncio.run(Call.stream(call, parts, "text/csv"))
        assert sum(sent) < sizes[0]
    else:
        asyncio.run(Call.stream(call, parts, "text/csv"))
        assert sizes == [sum(sent)]
