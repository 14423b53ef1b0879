"""What test_proxies.py shares with other tests."""

import contextlib
import http.client
import http.server
import itertools
import threading

from exactmerge.formats.api import Problem
from exactmerge.formats.documents import encode
from tests.ops.tools import request


@contextlib.contextmanager
def serving(handler, tls=None):
    handler.protocol_version, handler.log_message = "HTTP/1.1", lambda *_: None
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        server.handle_error = lambda *_: None
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def balancer(cluster, objection=lambda request: None, expect=100):
    """Reads each request whole and gives it to the next node, unless `objection` returns a status or a node's error."""
    nodes = itertools.cycle(node.url.removeprefix("http://") for node in cluster.nodes)

    class Balancer(http.server.BaseHTTPRequestHandler):
        def handle_expect_100(self):
            if expect == 417:
                return self.send_error(417)
            return expect is None or super().handle_expect_100()

        def forward(self):
            self.body = self.rfile.read(size := int(self.headers.get("Content-Length", 0)))
            if len(self.body) < size:
                return None
            if isinstance(objected := objection(self), Problem):
                self.send_response_only(503)
                self.send_header("Content-Length", len(encode(objected)))
                self.end_headers()
                return self.wfile.write(encode(objected))
            if objected:
                return self.send_error(objected)
            headers = {name: value for name, value in self.headers.items() if name != "Expect"}
            answer = request(f"http://{next(nodes)}", self.command, self.path, None, self.body or None, headers)
            self.send_response_only(answer.status)
            for name, value in answer.headers.items():
                if name not in ("Transfer-Encoding", "Content-Length"):
                    self.send_header(name, value)
            self.send_header("Content-Length", len(answer.body))
            self.end_headers()
            return self.wfile.write(answer.body)

        do_GET = do_PUT = do_POST = forward

    return serving(Balancer)
