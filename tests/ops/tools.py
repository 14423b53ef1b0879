"""Plain HTTP and hand-made uploads, for requests that the client would never send."""

import http.client
import json
import socket
import ssl
import time
from contextlib import closing
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

import numpy as np
import pytest
from msgspec.structs import replace

from exactmerge.arithmetic.types import Factors
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Origin
from exactmerge.formats.upload import Cover, upload_buffers

ROOT = Path(__file__).parents[2]


def tool(name):
    """One of the Makefile's TEST_TOOLS."""
    if not (ROOT / "build/tools/.installed").exists():
        pytest.skip(f"{name} is not installed; `make test-setup` gets it with micromamba")
    return ROOT / "build/tools/bin" / name


class Answer(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self):
        return json.loads(self.body)


def request(url, method, path, token=None, body=None, headers=None, ca=None):
    address = urlsplit(url).netloc
    if ca:
        connection = http.client.HTTPSConnection(address, timeout=60, context=ssl.create_default_context(cafile=ca))
    else:
        connection = http.client.HTTPConnection(address, timeout=60)
    with closing(connection):
        connection.request(
            method, path, body, ({"Authorization": f"Bearer {token}"} if token else {}) | (headers or {})
        )
        response = connection.getresponse()
        return Answer(response.status, response.headers, response.read())


def connect(url, ca=None):
    parts = urlsplit(url)
    link = socket.create_connection((parts.hostname, parts.port), timeout=60)
    return ssl.create_default_context(cafile=ca).wrap_socket(link, server_hostname=parts.hostname) if ca else link


def until(condition, what, timeout_s=90):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {what}"
        time.sleep(0.1)
    return value


def layout_of(federation):
    cluster = federation.cluster
    answer = request(cluster.url, "GET", f"/v1/models/{federation.model}/origin", cluster.admin_token, ca=cluster.ca)
    return decode(answer.body, Origin, "the origin").layout


def fresh_factors(layout, seed=0, rank=2):
    random = np.random.default_rng(seed)

    def small(*shape):
        return random.normal(0, 0.01, shape).astype(np.float32)

    return [Factors(small(spec.rows, rank), small(rank, spec.columns), 1.0, 0) for spec in layout.matrices]


def packed_upload(federation, site, records, layout=None):
    """The path and the body of an upload to the open round."""
    latest = federation.admin.latest(federation.model)
    header, buffers = upload_buffers(Cover(site, latest.version, latest.manifest, 10, True), records, layout=layout)
    return f"/v1/models/{federation.model}/rounds/{latest.version + 1}/uploads/{header.name}", b"".join(buffers)


def recorded_sites(admin, model):
    """Without their presence, which is in no ledger or backup."""
    return [replace(site, state="", last_seen=None, last_error=None, last_error_at=None) for site in admin.sites(model)]


def logs_of(cluster):
    return "".join(Path(node.log).read_text() for node in cluster.nodes)


def head(method, path, token, *lines):
    return "\r\n".join(
        [f"{method} {path} HTTP/1.1", "Host: x", f"Authorization: Bearer {token}", *lines, "", ""]
    ).encode()
