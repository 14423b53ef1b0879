"""Readers behind the shipped nginx. One that is slow for minutes looks to a sender just like one that pauses."""

import os
import time
from contextlib import closing, suppress
from http.client import HTTPResponse, IncompleteRead

import numpy as np
import pytest
from safetensors.numpy import save_file

from exactmerge import Admin
from tests.ops.proxies import nginx
from tests.ops.tools import connect, head

SIZE = 32 << 20  # More than all buffers on the way hold.
IMPATIENT = """
from pathlib import Path
from exactmerge.wire import pumps

pumps.REPLY_S, drop = 2.0, pumps.Transport.drop
pumps.Transport.drop = lambda self: (drop(self), Path(__file__).with_name("dropped").touch())
"""


def large_model(cluster, base):
    """Returns its id, and a site's token."""
    base.mkdir()
    shapes = {"model.layers.0.self_attn.q_proj.weight": (16, 16), "model.embed_tokens.weight": (SIZE >> 12, 1024)}
    save_file({key: np.ones(shape, np.float32) for key, shape in shapes.items()}, base / "model.safetensors")
    with Admin(cluster.url, cluster.admin_token, ca=cluster.ca) as admin:
        return admin.create_model("m", base, ["q_proj"], max_rank=2).id, admin.add_site("m", "a")


def bytes_read_slowly(url, ca, path, token, slow_s, has_seen_enough=lambda: False):
    """At 1 KB/s for so long at most, and then at full speed."""
    with connect(url, ca) as link, closing(HTTPResponse(link)) as answer:
        link.sendall(head("GET", path, token))
        answer.begin()
        size = 0
        with suppress(OSError, IncompleteRead):
            for _ in range(slow_s):
                size += len(answer.read(1000))
                time.sleep(1)
                if has_seen_enough():
                    break
            size += len(answer.read())
        return size


def test_the_send_timeout_of_nginx_cuts_no_slow_reader(start_cluster, tmp_path):
    model_id, token = large_model(cluster := start_cluster(nodes=1, tls=True), tmp_path / "base")
    with nginx(cluster, cluster.url, tmp_path, defaults="send_timeout 1s;") as url:
        for file in (f"fixed?model={model_id}", "pull.tar?rank=2"):
            assert bytes_read_slowly(url, cluster.ca, f"/v1/models/m/versions/0/{file}", token, 3) >= SIZE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nginx takes nothing from the node for minutes at a time")
def test_a_node_cuts_no_archive_that_a_program_reads_slowly_through_nginx(start_cluster, tmp_path, monkeypatch):
    """The node waits for 2 s in place of 60."""
    (tmp_path / "sitecustomize.py").write_text(IMPATIENT)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    _, token = large_model(cluster := start_cluster(nodes=1, tls=True), tmp_path / "base")
    (dropped := tmp_path / "dropped").unlink(missing_ok=True)
    with nginx(cluster, cluster.url, tmp_path) as url:
        path = "/v1/models/m/versions/0/pull.tar?rank=2"
        assert bytes_read_slowly(url, cluster.ca, path, token, 60, dropped.exists) >= SIZE
