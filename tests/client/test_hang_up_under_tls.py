"""A proxy stops reading an upload and sends a FIN, while it still answers probes."""

import asyncio
import socket
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event, Thread

import pytest

from exactmerge.client.http import transport as transports
from exactmerge.client.http.body import Body
from exactmerge.errors import Unavailable
from exactmerge.loops import new_loop
from tests.wire.ends import HOSTS, issue, their_context

UNHEARD = pytest.mark.xfail(strict=True, raises=TimeoutError, reason="uvloop's TLS transport does not tell of the FIN")


@pytest.mark.parametrize("scheme", ["http", pytest.param("https", marks=UNHEARD)])
def test_a_site_leaves_a_proxy_that_has_hung_up(scheme, tmp_path, monkeypatch):
    monkeypatch.setattr(transports, "QUIET_S", 0.5)
    files = issue(issue(), HOSTS).save(tmp_path)
    hung_up, ended, body = Event(), Event(), Body([bytes(50_000_000)])

    class HangsUp(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def do_PUT(self):
            self.wfile.write(b"HTTP/1.1 100 Continue\r\n\r\n" * ("Expect" in self.headers))
            self.rfile.read(1 << 20)
            ended.wait(0.3)  # The site fills its buffers.
            socket.socket.shutdown(self.connection, socket.SHUT_WR)
            hung_up.set()
            ended.wait()

    async def push(url):
        async with transports.Transport(url, "token", files[0], patience_s=0) as site:
            call = asyncio.create_task(site.call(lambda attempt: body.send(attempt, "PUT", "/v1/x", {})))
            assert await asyncio.to_thread(hung_up.wait, 30)
            with pytest.raises(Unavailable, match="the connection was cut"):
                await asyncio.wait_for(call, 4)

    with ThreadingHTTPServer(("127.0.0.1", 0), HangsUp) as server, asyncio.Runner(loop_factory=new_loop) as runner:
        if scheme == "https":
            server.socket = their_context(files, True).wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            runner.run(push(f"{scheme}://127.0.0.1:{server.server_port}"))
        finally:
            ended.set()
            server.shutdown()
