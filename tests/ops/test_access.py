"""Every route against every kind of caller."""

import json
import re
import tomllib
from pathlib import Path

import pytest

from exactmerge.server.gateway.app import ROUTES
from tests.client.federation import Federation
from tests.ops.tools import connect, logs_of, request

MODEL = "/v1/models/{model}"
UPLOAD = MODEL + "/rounds/{round}/uploads/{name}"
# Written out, not read from the table: a new route is for the admin alone until it is added here.
OPEN = {"PUT /live", "GET /live", "GET /ready", "GET /", "GET /static/{file}", "GET /metrics", "GET /v1/openapi.json"}
READ_BY_SITES = {
    f"GET {MODEL}/{tail}"
    for tail in ("latest", "refusals", "origin", "versions/{version}/{file}", "versions/{version}/pull.tar")
}
SITES_ONLY = {f"PUT {UPLOAD}", f"GET {UPLOAD}", f"POST {MODEL}/adapters", f"PUT {MODEL}/trial"}
SITES_ONLY |= {f"GET {MODEL}/charge", f"PUT {MODEL}/charge"}
ANY_TOKEN = {"GET /v1/me", "GET /v1/staged/{name}", "PUT /v1/staged/{name}"}


def label(route):
    return f"{route.method} {re.sub(r':[^}]*', '', route.path)}"


class World:
    """Site `owner` has an upload in the open round. Every path names its things."""

    def __init__(self, cluster, folder):
        self.cluster, self.federation = cluster, Federation(cluster, folder)
        federation, elsewhere = self.federation, Federation(cluster, folder / "elsewhere")
        federation.advance()
        owner = federation.site("owner")
        self.upload = owner.push(federation.train(owner.pull(rank=4)), examples=777).upload
        for name in ("neighbour", "revoked", "rotated"):
            federation.site(name)
        elsewhere.site("owner")
        deleted = Federation(cluster, folder / "deleted")
        deleted.site("owner")
        deleted.admin.delete_model(deleted.model, deleted.admin.model_status(deleted.model).id)
        self.model_id = federation.admin.model_status(federation.model).id
        federation.admin.revoke_token(federation.model, "revoked")
        federation.admin.rotate_token(federation.model, "rotated")
        for node in cluster.nodes:  # It makes each node's view current.
            request(node.url, "GET", "/v1/me", cluster.admin_token)
        node = Path(cluster.nodes[0].dir)
        self.blob = next(Path(cluster.dir).glob(f"node*/data/blobs/*.{self.upload}")).name
        self.tokens = {
            "none": None,
            "forged": federation.tokens["owner"].rpartition(".")[0] + "." + "A" * 43,
            "revoked": federation.tokens["revoked"],
            "rotated": federation.tokens["rotated"],
            "another site": federation.tokens["neighbour"],
            "another model": elsewhere.tokens["owner"],
            "deleted model": deleted.tokens["owner"],
            "peer": tomllib.loads((node / "node.toml").read_text())["peer_secret"],
            "admin": cluster.admin_token,
        }

    def call(self, name, caller, **changes):
        method, path = name.split()
        values = {
            "model": self.federation.model,
            "site": "owner",
            "round": 2,
            "version": 1,
            "matrix": 0,
            "name": self.upload,
        }
        values |= {"file": "page.js" if "static" in path else "head", "node": "node0", "number": 0, "blob": self.blob}
        values |= {"key": "none", "ticket": "00", "which": "current", "ledgers": "none"}
        path += f"?id={self.model_id}" if name == f"DELETE {MODEL}" else ""
        body = None if method == "GET" else b"{}"
        return request(self.cluster.url, method, path.format(**values | changes), self.tokens[caller], body)

    def state(self):
        admin, model = self.federation.admin, self.federation.model
        return admin.log(), admin.sites(model), admin.model_status(model)


@pytest.fixture(scope="module")
def world(cluster, tmp_path_factory):
    return World(cluster, tmp_path_factory.mktemp("access"))


def may_call(name, caller):
    if name in OPEN:
        return name != "GET /metrics" or caller in ("none", "admin")
    if " /peer/" in name:
        return caller == "peer"
    if caller == "admin":
        return name not in SITES_ONLY
    if name in ANY_TOKEN:
        return caller in ("another site", "another model")
    return caller == "another site" and name in READ_BY_SITES | SITES_ONLY


@pytest.mark.parametrize(
    "caller",
    ["none", "forged", "revoked", "rotated", "another site", "another model", "deleted model", "peer", "admin"],
)
def test_a_caller_gets_nothing_that_is_not_its_own(world, caller):
    names, before = [label(route) for route in ROUTES], world.state()
    assert {*OPEN, *READ_BY_SITES, *SITES_ONLY, f"DELETE {MODEL}"} <= set(names)
    for name in names:
        allowed = may_call(name, caller)
        if allowed and caller in ("admin", "peer") and not name.startswith("GET"):
            continue
        answer = world.call(name, caller)
        assert (answer.status not in (401, 403)) == allowed, (name, answer)
        if not allowed:
            assert set(answer.json) == {"outcome", "code", "message"}
        if caller not in ("admin", "peer"):
            assert world.upload.encode() not in answer.body, name
            assert b"EMPK" not in answer.body, name
        if caller in ("none", "forged", "revoked", "rotated", "another model", "deleted model"):
            assert world.federation.model.encode() not in answer.body, name
    assert world.state() == before


def test_no_site_can_read_or_take_over_an_upload(world):
    pack = world.call(f"GET {UPLOAD}/pack", "admin").body
    assert pack.startswith(b"EMPK")
    path = UPLOAD.format(model=world.federation.model, round=2, name=world.upload)
    assert request(world.cluster.url, "GET", f"{path}/pack", world.federation.tokens["owner"]).status == 403
    for node in world.cluster.nodes:
        # Knowing its name, a neighbour might resume it from its very end and so have it accepted as its own.
        for offset in (0, len(pack) - 16, len(pack)):
            answer = request(node.url, "PUT", f"{path}?offset={offset}", world.tokens["another site"], pack[offset:])
            assert answer.status == 403
            assert b"owner" not in answer.body
    for file in ("residual", "receipts"):
        assert world.call(f"GET {MODEL}/versions/{{version}}/{{file}}", "another site", file=file).status == 403
    assert world.federation.admin.model_status(world.federation.model).accepted == 1


@pytest.mark.parametrize("file", ["..%2Fapp.py", "%2Fetc%2Fpasswd", "index.html%00"])
def test_static_files_are_only_the_dashboards(world, file):
    assert world.call("GET /static/{file}", "none", file=file).status == 404


def test_logs_are_json_lines_and_hold_no_token(world):
    tokens = [token for token in world.tokens.values() if token]
    for token in tokens:
        for text in (
            f"GET /v1/me?token={token} HTTP/9\r\n\r\n",
            f"GET /v1/me HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\x01\r\n\r\n",
            f"GET /v1/me HTTP/1.1\r\nHost: x\r\nAuthorization : {token}\r\n\r\n",
            f"GET /v1/me HTTP/1.1\r\nHost: x\r\nAuthorization: {token}{'x' * 9000}\r\n\r\n",
            f"POST /v1/models/{world.federation.model}/adapters?{token}=1 HTTP/1.1\r\nHost: x\r\n"
            f"Authorization: Bearer {token}\r\n\r\n",
        ):
            with connect(world.cluster.url) as link:
                link.sendall(text.encode())
                assert link.recv(12).startswith((b"HTTP/1.0 4", b"HTTP/1.1 4"))
    logs = logs_of(world.cluster)
    assert all(json.loads(line)["message"] for line in logs.splitlines())
    stored = b"".join(path.read_bytes() for path in Path(world.cluster.dir, "ledger").iterdir())
    for token in tokens:
        assert token[-43:-23] not in logs
        assert token[-43:].encode() not in stored
