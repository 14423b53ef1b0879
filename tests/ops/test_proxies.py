"""A hospital's network: web proxies, limits on bodies and on idle time, and proxies that mishandle `Expect`."""

import base64
import http.client
import http.server
import select
import socket
import ssl
from pathlib import Path

import pytest

from exactmerge import Admin, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.http.links import proxy_for
from exactmerge.client.site.check import check
from exactmerge.deploy.files import TLS_FILES
from exactmerge.errors import ExactMergeError, Refused
from exactmerge.formats.staging import STAGED_HEADER, gaps
from tests.client.federation import Federation, make_base
from tests.client.roles import auditor
from tests.ops.common.proxies import balancer, serving
from tests.ops.tools import request, until


def failures(url, token, folder, ca=None):
    return {item.check: item.message for item in check(url, token, ca, folder) if item.state == "failed"}


@pytest.mark.parametrize("status", [413, 403])
def test_a_model_is_created_and_trained_behind_a_limit_on_bodies(cluster, tmp_path, status):
    federation = Federation(cluster, tmp_path, width=256)
    with balancer(cluster, lambda request: len(request.body) > 40_000 and status) as url:
        admin = Admin(url, cluster.admin_token)
        admin.create_model(f"limited{status}", make_base(tmp_path / "base", width=256))
        site = federation.site("a", url)
        receipt = site.push(federation.train(site.pull(rank=64)), examples=5)
    federation.close()
    report = audit(auditor(federation.admin), federation.model)
    assert (report.verdict, [item.upload for item in report.counted]) == ("passed", [receipt.upload])
    assert audit(auditor(federation.admin), f"limited{status}").verdict == "passed"


def test_a_push_in_pieces_needs_proof_under_the_policy_that_holds_as_it_ends(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=256, allow_unverified=True)

    def objection(request):
        if "/staged/" in request.path:
            federation.admin.set_policy(federation.model, allow_unverified=False)
        return len(request.body) > 40_000 and 413

    trained = federation.train(federation.site("a").pull(rank=64))
    with balancer(cluster, objection) as url:
        with pytest.raises(ExactMergeError, match="no proof"):
            federation.site("a", url).push(trained, examples=5)
        assert [refusal.code for refusal in federation.admin.refusals(federation.model)] == ["unverified"]
        assert federation.site("a", url).push(trained, examples=5, assume_start=True).unverified


def test_a_push_in_pieces_goes_on_where_it_stopped_and_leaves_no_pieces(cluster, tmp_path):
    federation, pieces, allowed = Federation(cluster, tmp_path, width=256), [], 6

    def objection(request):
        if len(request.body) > 40_000:
            return 413
        if request.body:
            if len(pieces) >= allowed:
                return 405
            pieces.append(request.path)
        return None

    trained = federation.train(federation.site("a").pull(rank=64))
    with balancer(cluster, objection) as url:
        with pytest.raises(ExactMergeError, match="405"):
            federation.site("a", url).push(trained, examples=5)
        path, token, allowed = pieces[0].partition("?")[0], federation.tokens["a"], 1000
        held = until(lambda: request(cluster.url, "GET", path, token).json, "pieces")
        assert request(cluster.url, "GET", path, cluster.admin_token).json == []
        federation.site("a", url).push(trained, examples=5)
    assert pieces.count(f"{path}?offset={held[0][0]}") == 1
    until(lambda: request(cluster.url, "GET", path, token).json == [], "the pieces to go")


def test_staged_bodies_are_bounded_and_must_be_whole(federation):
    federation.site("a")
    url, token, name = federation.urls[0], federation.tokens["a"], "ab" * 8
    assert request(url, "PUT", f"/v1/staged/{name}?offset={1 << 40}", token, b"x").status == 413
    assert request(url, "PUT", f"/v1/staged/{name}?offset=1", token, b"x").status == 204
    trial = f"/v1/models/{federation.model}/trial"
    assert request(url, "PUT", trial, token, headers={STAGED_HEADER: f"{name} 0 2"}).json["code"] == "resume"
    assert request(url, "PUT", trial, token, headers={STAGED_HEADER: f"{name} 2 0"}).status == 400
    assert request(url, "PUT", f"/v1/staged/{'cd' * 8}?offset=0", token, b"x").status == 204
    assert request(url, "GET", f"/v1/staged/{name}", token).json == []
    assert gaps([(5, 9), (0, 2), (8, 30)], 1, 20) == [(2, 5)]


@pytest.mark.parametrize("expect", [None, 417])
def test_a_push_needs_no_invitation(federation, expect):
    with balancer(federation.cluster, expect=expect) as url:
        site = federation.site("a", url, patience_s=2)
        assert site.push(federation.train(site.pull(rank=4)), examples=5).round == 1


def test_an_audit_holds_no_request_open_once_a_proxy_has_given_up_on_one(federation):
    federation.advance()
    paths = []

    def objection(request):
        paths.append(request.path)
        return request.path.endswith("/check") and not request.headers["Prefer"].endswith("wait=0") and 504

    with balancer(federation.cluster, objection) as url:
        report = audit(auditor(Admin(url, federation.cluster.admin_token)), federation.model)
    assert (report.verdict, {copy.state for copy in report.copies}) == ("passed", {"good"})
    assert any(path.startswith("/v1/pending/") for path in paths)


def test_check_finds_a_firewall_that_lets_only_reads_through(federation, tmp_path):
    federation.site("a")
    with balancer(federation.cluster, lambda request: request.command == "PUT" and 405) as url:
        assert list(failures(url, federation.tokens["a"], tmp_path)) == ["upload"]
    with balancer(federation.cluster, lambda request: len(request.body) > 1 << 20 and 413) as url:
        assert failures(url, federation.tokens["a"], tmp_path) == {}


def web_proxy(cluster, login, heard, tls=None):
    """It sends every tunnel to the cluster's first node."""

    class Tunnel(http.server.BaseHTTPRequestHandler):
        def do_CONNECT(self):
            heard.append(str(self.headers))
            if self.headers["Proxy-Authorization"] != f"Basic {base64.b64encode(login).decode()}":
                return self.send_error(407)
            with socket.create_connection(("127.0.0.1", int(cluster.url.rpartition(":")[2]))) as node:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                while data := (side := select.select([self.connection, node], [], [])[0][0]).recv(65536):
                    (node if side is self.connection else self.connection).sendall(data)
            self.close_connection = True
            return None

    return serving(Tunnel, tls)


def test_a_site_whose_only_way_out_is_a_web_proxy(start_cluster, tmp_path, monkeypatch):
    cluster, heard = start_cluster(nodes=1, tls=True), []
    federation = Federation(cluster, tmp_path)
    federation.site("a")
    token, der = federation.tokens["a"], tmp_path / "ca.cer"
    der.write_bytes(ssl.PEM_cert_to_DER_cert(Path(cluster.ca).read_text()))

    with web_proxy(cluster, b"ann:p@ss", heard) as proxy, socket.socket() as blocked:
        blocked.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{blocked.getsockname()[1]}"
        monkeypatch.setenv("HTTPS_PROXY", proxy.replace("//", "//ann:wrong@"))
        message = failures(url, token, tmp_path, str(der))["link"]
        assert "your login" in message and proxy in message and "wrong" not in message
        monkeypatch.setenv("HTTPS_PROXY", proxy.replace("//", "//ann:p%40ss@"))
        assert {item.state for item in check(url, token, str(der), tmp_path / "a")} == {"ok"}
        site = Site(url, token, tmp_path / "a", ca=der)
        assert site.push(federation.train(site.pull(rank=4)), examples=5).round == 1
    assert not any(token in headers for headers in heard)


@pytest.mark.parametrize(
    ("written", "sent"),
    [("zoë:p€", "zoë:p€".encode()), ("ann:p%C3%A4", "ann:pä".encode()), ("ann:p%E4", b"ann:p\xe4"), ("ann", b"ann:")],
)
def test_a_login_reaches_the_proxy_in_the_bytes_that_were_given(monkeypatch, written, sent):
    monkeypatch.setenv("https_proxy", f"http://{written}@proxy.example.org:3128")
    proxy = proxy_for("https://merge.example.org")
    assert base64.b64decode(proxy.headers["Proxy-Authorization"].removeprefix("Basic ")) == sent
    assert str(proxy.url) == "http://proxy.example.org:3128"


def test_the_system_vouches_for_an_https_proxy_and_never_for_a_node_beside_a_ca(start_cluster, tmp_path, monkeypatch):
    cluster, other, heard = start_cluster(nodes=1, tls=True), start_cluster(nodes=1, tls=True), []
    federation, login = Federation(cluster, tmp_path), "ann:p€"
    federation.site("a")
    tls, folder = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), Path(other.ca).parent
    tls.load_cert_chain(folder / TLS_FILES["certificate"], folder / TLS_FILES["key"])
    monkeypatch.setenv("SSL_CERT_FILE", other.ca)
    monkeypatch.setenv("no_proxy", "")
    for node, is_trusted in ((cluster, True), (other, False)):
        with web_proxy(node, login.encode(), heard, tls) as proxy:
            monkeypatch.setenv("https_proxy", proxy.replace("http://", f"https://{login}@"))
            heard.clear()
            failed = failures(cluster.url, federation.tokens["a"], tmp_path, cluster.ca)
            assert heard and (failed == {} if is_trusted else "not trusted" in str(failed))


def test_which_urls_go_through_the_proxy(monkeypatch):
    monkeypatch.setenv("https_proxy", "proxy.example.org:3128")
    monkeypatch.setenv("no_proxy", ".inside.example.org, 10.0.0.0/8,other.example.org:7420")
    assert str(proxy_for("https://merge.example.org").url) == "http://proxy.example.org:3128"
    assert proxy_for("https://other.example.org")
    direct = [
        "https://a.inside.example.org",
        "https://10.1.2.3:7420",
        "https://other.example.org:7420",
        "http://a.test",
    ]
    assert [proxy_for(url) for url in direct] == [None] * 4
    monkeypatch.setenv("https_proxy", "socks5://ann:secret@proxy.example.org:1080")
    with pytest.raises(Refused, match="not the URL of a web proxy"):
        proxy_for("https://merge.example.org")
