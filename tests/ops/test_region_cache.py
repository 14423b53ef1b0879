"""The shipped nginx cache with the certificates, ingresses and crowds that the manual allows."""

import resource
import ssl
import subprocess
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import numpy as np
from safetensors.numpy import save_file

from exactmerge import Admin, Site
from tests.client.federation import contents
from tests.drivers import folded
from tests.drivers.programs import wait_until
from tests.ops.proxies import nginx
from tests.ops.tools import connect, head, request

SIZE = 16 << 20
AUTHORITY = ("basicConstraints=critical,CA:true", "keyUsage=critical,keyCertSign")


def issue(folder, name, by, *extensions):
    words = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name}".split()
    words += ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
    words += ["-CA", f"{by}.pem", "-CAkey", f"{by}.key"] if by else []
    words += [word for each in extensions for word in ("-addext", each)]
    subprocess.run(words, cwd=folder, check=True, capture_output=True)
    return (folder / f"{name}.pem").read_text()


@contextmanager
def ingress(chain, key, names):
    """It answers every GET, and notes the server name of each handshake."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain, key)
    context.sni_callback = lambda _, name, __: names.append(name)
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_it_names_the_server_and_takes_a_certificate_with_two_intermediates(start_cluster, tmp_path):
    cluster, names = start_cluster(nodes=1, tls=True), []
    root = issue(tmp_path, "root", None, *AUTHORITY)
    chain = [issue(tmp_path, "policy", "root", *AUTHORITY), issue(tmp_path, "issuing", "policy", *AUTHORITY)]
    chain.append(issue(tmp_path, "merge", "issuing", "basicConstraints=CA:false", "subjectAltName=DNS:localhost"))
    (tmp_path / "chain.pem").write_text("".join(reversed(chain)))
    Path(cluster.ca).write_text(Path(cluster.ca).read_text() + root)
    serving = ingress(tmp_path / "chain.pem", tmp_path / "merge.key", names)
    with serving as upstream, nginx(cluster, upstream, tmp_path) as url:
        assert request(url, "GET", "/v1/models/m/versions/0/fixed?model=00", ca=cluster.ca).status == 200
    assert set(names) == {"localhost"}


def slow_readers_served(cluster, url, path, token, most):
    """Each reads the start of its answer, and then no more."""
    with ExitStack() as held:
        for count in range(most):
            with suppress(OSError):
                link = held.enter_context(connect(url, cluster.ca))
                link.sendall(head("GET", path, token))
                if link.recv(4096).startswith(b"HTTP/1.1 200"):
                    continue
            return count
    return most


def large_file(cluster, base, size=SIZE):
    """Its path, and a site's token."""
    base.mkdir()
    shapes = {"model.layers.0.self_attn.q_proj.weight": (16, 16), "model.embed_tokens.weight": (size >> 12, 1024)}
    save_file({key: np.ones(shape, np.float32) for key, shape in shapes.items()}, base / "model.safetensors")
    with Admin(cluster.url, cluster.admin_token, ca=cluster.ca) as admin:
        model_id = admin.create_model("m", base, ["q_proj"], max_rank=2).id
        return f"/v1/models/m/versions/0/fixed?model={model_id}", admin.add_site("m", "a")


def test_a_slow_reader_takes_only_one_of_its_connections(start_cluster, tmp_path):
    path, token = large_file(cluster := start_cluster(nodes=1, tls=True), tmp_path / "base")
    with nginx(cluster, cluster.url, tmp_path, connections=64) as url:
        assert len(request(url, "GET", path, token, ca=cluster.ca).body) >= SIZE
        assert slow_readers_served(cluster, url, path, token, 48) == 48


def test_lax_defaults_of_the_host_let_nobody_read_the_cache_without_the_cluster(start_cluster, tmp_path):
    path, token = large_file(cluster := start_cluster(nodes=1, tls=True), tmp_path / "base")
    lax = "proxy_cache_valid any 1h; proxy_cache_use_stale updating error http_403; proxy_cache_background_update on;"
    with nginx(cluster, cluster.url, tmp_path, defaults=lax) as url:
        answers = [request(url, "GET", path, caller, ca=cluster.ca) for caller in (token, None, token, None, token)]
    assert [answer.status for answer in answers] == [200, 401, 200, 401, 200]
    assert [answer.headers["X-Cache"] for answer in answers[::2]] == ["MISS", "HIT", "HIT"]


def test_an_answer_with_more_slices_than_open_files_arrives_whole(start_cluster, tmp_path):
    """The limits are about a twentieth of Debian's and of the example's."""
    path, token = large_file(cluster := start_cluster(nodes=1, tls=True), tmp_path / "base", 200 << 20)
    whole = request(cluster.url, "GET", path, token, ca=cluster.ca).body
    with nginx(cluster, cluster.url, tmp_path, "proxy_cache_valid any 1h;", 32, answer_bytes=24 << 20) as url:
        resource.prlimit(int((tmp_path / "nginx.pid").read_text()), resource.RLIMIT_NOFILE, (48, 48))
        for asked, wanted, cached in (
            ({}, whole, None),
            ({"Range": f"bytes=0-{SIZE - 1}"}, whole[:SIZE], "MISS"),
            ({"Range": "bytes=5-"}, whole[5:], None),
            ({"Range": f"bytes=0-{SIZE - 1}"}, whole[:SIZE], "HIT"),
        ):
            answer = request(url, "GET", path, token, headers=asked, ca=cluster.ca)
            assert (answer.body == wanted, answer.headers["X-Cache"]) == (True, cached)
        assert request(url, "GET", path, ca=cluster.ca).status == 401


def test_sites_that_catch_up_share_one_syndrome(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("EXACTMERGE_CA", str((cluster := start_cluster(nodes=1, tls=True)).ca))
    monkeypatch.setitem(folded.SHAPES, folded.WHOLE, (512, 256))
    monkeypatch.setattr(folded, "TILE_WEIGHTS", 512 * 256)
    model = folded.Folded([cluster.url], cluster.admin_token, tmp_path, keep_versions=1, keep_uploads=0)
    with nginx(cluster, cluster.url, tmp_path) as url, Site(url, model.tokens["a"], tmp_path / "away") as site:
        model.round(8 * folded.USUAL)
        site.pull(rank=0)
        for _ in range(3):
            model.round(folded.USUAL / 4)
        assert wait_until(lambda: len(model.status().versions) == 2, 120)
        start = site.pull(rank=0)
        assert contents(start.base) == model.start()
        counts = [name for name in site.workspace.pieces.names() if name.startswith("counts")]
        path = f"/v1/models/{model.name}/versions/4/syndrome-{counts[0].split('.')[1]}?id={start.stamp.manifest}"
        assert request(url, "GET", path, model.tokens["b"], ca=cluster.ca).headers["X-Cache"] == "HIT"
