"""A node with a full queue turns uploads away before its HTTP server sees them, and lets all else through."""

import http.client
import json
import selectors
import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

from exactmerge.flow.constants import MOST_QUEUED
from exactmerge.formats.api import WAITS_IN_LINE
from exactmerge.limits import MIB, QUEUE_S
from tests.client.federation import Federation


def test_only_uploads_that_would_queue_are_turned_away_at_the_door(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1, settings={"memory_bytes": 512 * MIB}), tmp_path)
    address, model = urlsplit(federation.urls[0]), f"/v1/models/{federation.model}"
    early = federation.site("early", federation.urls[0])
    receipt = early.push(federation.train(early.pull(rank=4)), examples=1)
    late, *others = federation.admin.add_sites(federation.model, [f"s{n}" for n in range(3 * MOST_QUEUED)]).values()
    upload = f"{model}/rounds/1/uploads/{'a' * 64}"

    def send(method, path, token, size=0, more=""):
        connection = stack.enter_context(socket.create_connection((address.hostname, address.port), QUEUE_S))
        headers = f"Host: node\r\nAuthorization: Bearer {token}\r\nContent-Length: {size}\r\n{more}"
        connection.sendall(f"{method} {path} HTTP/1.1\r\n{headers}\r\n".encode())
        return connection

    def ask(*request):
        with http.client.HTTPResponse(send(*request)) as answer:
            answer.begin()
            return answer.status, answer.headers, json.load(answer)

    with ExitStack() as stack, selectors.DefaultSelector() as stalled:
        for token in others:
            stalled.register(send("PUT", upload, token, 10_000), selectors.EVENT_READ)
        assert stalled.select(QUEUE_S)  # One has been turned away, so the queue is full.
        for request in (("PUT", upload, late, 10_000), ("GET", upload, late)):
            status, headers, problem = ask(*request)
            assert (status, problem["outcome"], problem["code"]) == (503, "unavailable", "busy")
            assert int(headers["Retry-After"]) > 0 and "Server" not in headers
        assert ask("PUT", upload, f"{late}x")[0] == 401
        assert ask("GET", f"{model}/latest", late)[2]["version"] == 0
        repeated = ask("PUT", f"{model}/rounds/1/uploads/{receipt.upload}", early.transport.token)
        assert repeated[2]["upload"] == receipt.upload

        def join_line():
            connection = send("PUT", upload, late, 10_000, f"Connection: {WAITS_IN_LINE}\r\n")
            heard = stack.enter_context(connection.makefile("rb"))
            assert heard.readline() == b"HTTP/1.1 102 Processing\r\n"
            return connection, heard

        (_, first), (eager, second) = join_line(), join_line()
        assert b"HTTP/1.1 503 " in first.read()  # A site has one place,
        eager.sendall(bytes(5000))
        assert b"HTTP/1.1 503 " in second.read()  # and that holds no body.
