"""What every answer of a node must keep to, whatever its route."""

import contextlib
import http.client
import os
import re
import signal
import socket
import time
from pathlib import Path
from urllib.parse import quote

import numpy as np
import psutil
import pytest
from safetensors.numpy import load_file, save_file

from exactmerge import Admin, Factors, Refused
from exactmerge.deploy.local import down
from exactmerge.limits import MIB
from tests.client.federation import Federation, make_base
from tests.client.roles import auditor
from tests.ops.tools import connect, fresh_factors, head, layout_of, packed_upload, request, until


def test_no_answer_may_be_kept_by_a_shared_cache(federation):
    federation.site("a")
    cluster, model = federation.cluster, f"/v1/models/{federation.model}"
    path, pack = packed_upload(federation, "a", fresh_factors(layout_of(federation)))
    assert request(cluster.url, "PUT", path, federation.tokens["a"], pack).status == 200
    for each in (f"{path}/pack", f"{model}/versions/0/pull.tar?rank=4", f"{model}/versions/0/base", "/metrics"):
        answer = request(cluster.url, "GET", each, auditor(federation.admin).transport.token)
        assert answer.status == 200 and answer.headers.get("Cache-Control", "").startswith(("no-store", "private"))


def test_a_file_is_not_vouched_for_under_another_models_id(federation):
    cluster, own = federation.cluster, federation.admin.model_status(federation.model).id
    path = f"/v1/models/{federation.model}/versions/0/fixed?model="
    assert [request(cluster.url, "HEAD", path + id, cluster.admin_token).status for id in (own, "0" * 16)] == [200, 404]


def test_a_node_that_cannot_serve_ends_the_connection(start_cluster, tmp_path):
    """A load balancer would otherwise keep every repeat on it."""
    cluster = start_cluster(nodes=3)
    federation, url = Federation(cluster, tmp_path), cluster.nodes[0].url
    federation.site("a")
    path = f"/v1/models/{federation.model}/trial?size=1"
    for node in cluster.nodes[1:]:
        os.kill(node.pid, signal.SIGTERM)
    until(lambda: request(url, "GET", "/ready").status == 503, "the loss of the quorum")
    answer = request(url, "PUT", path, federation.tokens["a"], b"")
    assert (answer.status, answer.headers["Connection"]) == (503, "close")


def test_a_sites_text_stays_on_its_own_line_of_the_refusals(federation, command):
    federation.site("a")
    path = f"/v1/models/{federation.model}/adapters?examples=1&" + quote("x\nforged\x1b[8m") + "=1"
    assert request(federation.cluster.url, "POST", path, federation.tokens["a"], b"x").status == 400
    (line,) = command(federation.cluster, "refusals", federation.model).splitlines()
    assert line.isprintable() and r"x\nforged" in line
    assert federation.admin.refusals(federation.model)[0].message.isprintable()


def test_a_staged_header_does_not_lift_the_limit_of_a_body(federation):
    federation.site("a")
    lines = ["Content-Type: multipart/form-data; boundary=x", f"Content-Length: {1 << 40}"]
    lines += [f"Exactmerge-Staged: {'0' * 16} 0 100", "Expect: 100-continue"]
    with connect(federation.cluster.url) as link:
        link.sendall(head("POST", f"/v1/models/{federation.model}/adapters?examples=1", federation.tokens["a"], *lines))
        assert link.recv(12) == b"HTTP/1.1 400"


@pytest.fixture
def large(start_cluster, tmp_path):
    """One node, with a model of 50 MiB: more than the sockets hold."""
    federation = Federation(start_cluster(nodes=1), tmp_path, width=2944)
    federation.site("a")
    return federation


def download(federation, file):
    link = http.client.HTTPConnection(federation.cluster.url.removeprefix("http://"), timeout=60)
    headers = {"Authorization": f"Bearer {federation.tokens['a']}"}
    link.request("GET", f"/v1/models/{federation.model}/versions/0/{file}", headers=headers)
    return link, link.getresponse()


@pytest.mark.parametrize("file", ["pull.tar?rank=4", "base"])
def test_a_download_ends_with_its_token(large, file):
    link, answer = download(large, file)
    with contextlib.closing(link):
        assert answer.read(1000)
        large.admin.revoke_token(large.model, "a")
        with pytest.raises((http.client.IncompleteRead, ConnectionError)):
            answer.read()


def test_cut_downloads_leave_nothing_in_memory(large):
    node, sizes = psutil.Process(large.cluster.nodes[0].pid), []
    for _ in range(40):
        link, answer = download(large, "pull.tar?rank=64")
        answer.read(8 * MIB)
        time.sleep(0.05)  # Only a write that is waiting when the cut comes can leak.
        answer.close(), link.close()
        sizes.append(node.memory_info().rss)
    assert sizes[-1] - sizes[9] < 200 * MIB


def test_a_caller_that_reads_nothing_is_not_answered_further(start_cluster):
    url = start_cluster(nodes=1).url

    def answered():
        lines = request(url, "GET", "/metrics").body.decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if "openapi" in line and "_count" in line)

    size = len(request(url, "GET", "/v1/openapi.json").body)
    with socket.socket() as link:
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        link.connect(("127.0.0.1", int(url.rpartition(":")[2])))
        link.sendall(head("GET", "/v1/openapi.json", "none") * 100)
        counts = [0]
        until(lambda: counts.append(answered()) or counts[-1] == counts[-2] > 1, "the answers to stop")
        assert counts[-1] * size < 600_000


def test_a_model_that_no_site_could_pull_is_not_created(cluster, tmp_path):
    base = make_base(tmp_path / "base", dtype=np.float32)
    save_file(load_file(base / "model.safetensors") | {"mask": np.float32([-1e9])}, base / "model.safetensors")
    with pytest.raises(Refused, match="'mask' has values too large for float16"):
        Admin(cluster.url, cluster.admin_token).create_model("masked", base, site_dtype="float16")


@pytest.mark.parametrize(("scale", "fits"), [(1e5, False), (6e4, True)])
def test_an_archive_names_a_matrix_that_rounds_have_taken_beyond_float16(cluster, tmp_path, scale, fits):
    federation = Federation(cluster, tmp_path, site_dtype="float16", max_update=1e9)
    site, ones = federation.site("a"), np.ones((96, 1), np.float32)
    site.push_factors([Factors(ones, ones.T, scale, 0), None, None, None], 1, site.fetch().stamp(0))
    federation.close()
    path = f"/v1/models/{federation.model}/versions/1/pull.tar?rank=0"
    answer = request(cluster.url, "GET", path, federation.tokens["a"])
    assert answer.status == 200 if fits else answer.json["code"] == "overflow"


def test_a_slow_archive_keeps_no_upload_waiting(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1, settings={"memory_bytes": 1024 * MIB}), tmp_path, width=2944)
    federation.site("a")
    link, answer = download(federation, "pull.tar?rank=4")
    with contextlib.closing(link):
        assert answer.read(1000)
        path = f"/v1/staged/{'ab' * 16}?offset=0"
        assert request(federation.cluster.url, "PUT", path, federation.tokens["a"], b"a piece").status == 204
        assert len(answer.read()) > 40 * MIB


def test_the_room_that_is_kept_for_a_version_holds_its_heads_too(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings={"disk_bytes": 8 * MIB})
    federation = Federation(cluster, tmp_path, width=16)
    federation.advance(4)
    federation.advance(2, step=1e-7)  # Tiny updates leave a residual that packs poorly.
    # Both from one answer, since an expired upload is deleted about now.
    metrics = request(cluster.url, "GET", "/metrics", cluster.admin_token).body.decode()
    used = float(re.search(r"^exactmerge_disk_used_bytes (\S+)", metrics, re.MULTILINE)[1])
    for_uploads = float(re.search(r"^exactmerge_disk_free_bytes (\S+)", metrics, re.MULTILINE)[1])
    upload = federation.site("other").latest().receipt.upload
    files = Path(cluster.nodes[0].dir).glob("data/blobs/*.6.*")
    version = sum(file.stat().st_size for file in files if upload not in file.name)
    assert 0 < version <= 8 * MIB - used - for_uploads


def test_staged_pieces_count_as_used_and_leave_the_next_versions_room(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1, settings={"disk_bytes": 8 * MIB})
    federation = Federation(cluster, tmp_path, width=384)
    tokens = list(federation.admin.add_sites(federation.model, [f"site {number}" for number in range(100)]).values())

    def stage(token, size):
        return request(cluster.url, "PUT", f"/v1/staged/{'ab' * 16}?offset=0", token, bytes(size))

    def usage():
        return federation.admin.status().nodes[0].usage

    before = usage()
    staged = 64 * 1024 * sum(stage(token, 64 * 1024).status == 204 for token in tokens)
    assert usage().disk_bytes == before.disk_bytes + staged
    assert 0 < staged < before.disk_free_bytes - MIB
    assert stage(tokens[-1], 64 * 1024).json["code"] == "disk_full"
    assert stage(cluster.admin_token, 64 * 1024).status == 204  # a command


def test_staged_pieces_hold_no_open_file_and_go_with_their_model(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    federation, node = Federation(cluster, tmp_path), cluster.nodes[0]
    tokens = federation.admin.add_sites(federation.model, [f"site {number}" for number in range(100)])
    before = psutil.Process(node.pid).num_fds()
    for token in tokens.values():
        assert request(node.url, "PUT", f"/v1/staged/{'ab' * 16}?offset=0", token, b"a site's own").status == 204
    assert psutil.Process(node.pid).num_fds() < before + 50
    assert len(list(Path(node.dir).glob("data/forms/*"))) == 100
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)
    until(lambda: not list(Path(node.dir).glob("data/forms/*")), "the pieces to go")


def test_staged_pieces_do_not_outlive_their_node(start_cluster, tmp_path):
    cluster = start_cluster(dir=tmp_path / "cluster", nodes=1)
    forms = Path(cluster.nodes[0].dir, "data/forms")
    assert request(cluster.url, "PUT", f"/v1/staged/{'ab' * 16}?offset=0", cluster.admin_token, b"bytes").status == 204
    assert list(forms.iterdir())
    down(tmp_path / "cluster")
    start_cluster(dir=tmp_path / "cluster")
    assert not list(forms.iterdir())
