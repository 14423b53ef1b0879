"""Every route against every kind of caller."""

import json
import re
import tomllib
from pathlib import Path

import pytest
from msgspec.structs import replace

from exactmerge.formats.people import NO_CHANGES
from exactmerge.server.gateway.app import ROUTES
from tests.client.federation import Federation
from tests.ops.tools import connect, logs_of, recorded_sites, request

MODEL = "/v1/models/{model}"
UPLOAD = MODEL + "/rounds/{round}/uploads/{name}"
ROLES = {"viewer", "approver", "auditor", "owner", "metrics"}
ADMINS = ROLES - {"metrics"}
# Written out, not read from the routes. M stands for a model's path, and R for one of its rounds.
TABLE = [
    ({"anyone"}, "PUT /live, GET /live, GET /ready, GET /, GET /static/{file}, GET /v1/openapi.json"),
    ({"none", *ROLES}, "GET /metrics"),
    ({"another site", "another model", *ROLES}, "GET /v1/me"),
    (ROLES, "GET /v1/pending/{node}/{ticket}"),
    ({"another site", "another model", "approver", "owner"}, "GET /v1/staged/{name}, PUT /v1/staged/{name}"),
    ({"another site"}, "PUT R/uploads/{name}, GET R/uploads/{name}, POST M/adapters, PUT M/trial"),
    ({"another site"}, "GET M/withdrawal, PUT M/withdrawal, GET M/charge, PUT M/charge, GET M/receipts"),
    ({"another site", *ADMINS}, "GET M/latest, GET M/refusals, GET M/origin, GET M/undone"),
    ({"another site", *ADMINS} - {"viewer"}, "GET M/versions/{version}/{file}, GET M/versions/{version}/pull.tar"),
    (ADMINS, "GET /v1/status, GET /v1/nodes"),
    (ADMINS, "GET /v1/admins, GET /v1/log, GET /v1/log.jsonl, GET M/sites/{site}/history"),
    (ADMINS, "GET M, GET M/sites, GET M/fleet, GET M/overview, GET M/metrics, GET M/metrics.csv"),
    (ADMINS, "GET R, GET R/report, GET R/sheet"),
    ({"approver", "owner"}, "POST R/close, POST R/drop, POST R/exclude, POST R/approve, POST R/rollback"),
    ({"approver", "owner"}, "POST R/clear-precedent"),
    ({"approver", "owner"}, "PUT M/versions/{version}/pin, DELETE M/versions/{version}/pin"),
    ({"another site"}, "PUT M/versions/{version}/score"),
    (ADMINS, "GET M/scores, GET M/scores.csv, GET M/scores/report"),
    ({"approver", "owner"}, "POST M/scores/requests, DELETE M/scores/requests"),
    ({"auditor"}, "GET R/uploads/{name}/pack, GET /v1/backup/blobs/{blob}"),
    ({"auditor", "owner"}, "GET /v1/backup, POST M/versions/{version}/check"),
    ({"owner"}, "POST /v1/admins, POST /v1/admins/{admin}/token, DELETE /v1/admins/{admin}/token"),
    ({"owner"}, "POST /v1/models, PUT M/chunks/{number}, POST M/ready, DELETE M, PATCH M/policy, DELETE M/lock"),
    ({"owner"}, "POST M/sites, POST M/sites/{site}/token, DELETE M/sites/{site}/token, PUT M/sites/{site}/cap"),
    (
        {"owner"},
        "PATCH M/settings, PATCH M/sites/{site}/settings, PUT M/sites/{site}/pause, DELETE M/sites/{site}/pause",
    ),
    ({"owner"}, "PUT /v1/nodes/{node}/drain, DELETE /v1/nodes/{node}/drain, DELETE /v1/nodes/{node}"),
    ({"owner"}, "POST /v1/restore/models, PUT /v1/restore/models/{model}/blobs/{blob}, POST /v1/restore/models/finish"),
    ({"auditor", "owner"}, "POST /v1/backup/done, GET /v1/backup/folds/{model}/{version}"),
    ({"owner"}, "POST M/takeover"),
    ({"owner"}, "DELETE M/sites/{site}"),
    ({"owner"}, "POST /v1/restore/log, POST /v1/restore/admins"),
]
CALLERS = {
    name.replace(" R", " M/rounds/{round}").replace(" M", f" {MODEL}"): callers
    for callers, names in TABLE
    for name in names.split(", ")
}
STRANGERS = ["none", "forged", "revoked", "rotated", "another model", "deleted model"]
STRANGERS += ["forged owner", "revoked owner", "rotated owner"]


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
        people = {role: federation.admin.add_admin(role, role) for role in ROLES}
        people |= {f"{name} owner": federation.admin.add_admin(name, "owner") for name in ("revoked", "rotated")}
        people["forged owner"] = people["owner"].rpartition(".")[0] + people["viewer"][-44:]
        federation.admin.revoke_admin("revoked")
        federation.admin.rotate_admin("rotated")
        for node in cluster.nodes:  # It makes each node's view current.
            request(node.url, "GET", "/v1/me", cluster.admin_token)
        node = Path(cluster.nodes[0].dir)
        self.blob = next(Path(cluster.dir).glob(f"node*/data/blobs/*.{self.upload}")).name
        self.tokens = {
            **people,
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
        values |= {"key": "none", "ticket": "00", "which": "current", "ledgers": "none", "admin": "rotated"}
        values |= {"manifest": "none", "stretch": "none", "revision": 0}
        path += f"?id={self.model_id}" if name == f"DELETE {MODEL}" else ""
        body = None if method == "GET" else b"{}"
        return request(self.cluster.url, method, path.format(**values | changes), self.tokens[caller], body)

    def state(self):
        admin, model = self.federation.admin, self.federation.model
        changes = [line for line in admin.log() if line.action not in NO_CHANGES]
        status = admin.model_status(model)  # The nodes add to a round's bytes by themselves.
        versions = [replace(version, site_bytes=0, cross_zone_bytes=0) for version in status.versions]
        return changes, recorded_sites(admin, model), replace(status, versions=versions)


@pytest.fixture(scope="module")
def world(cluster, tmp_path_factory):
    return World(cluster, tmp_path_factory.mktemp("access"))


def may_call(name, caller):
    callers = {"peer"} if " /peer/" in name else CALLERS[name]
    return "anyone" in callers or ("owner" if caller == "admin" else caller) in callers


def test_the_table_has_every_route():
    assert {name for name in map(label, ROUTES) if " /peer/" not in name} == CALLERS.keys()


@pytest.mark.parametrize("caller", [*STRANGERS, "another site", "peer", "admin", *sorted(ROLES)])
def test_a_caller_gets_nothing_that_is_not_its_own(world, caller):
    before, is_trusted = world.state(), caller in (*ADMINS, "admin", "peer")
    for name in map(label, ROUTES):
        allowed = may_call(name, caller)
        is_change = allowed and is_trusted and not name.startswith("GET")
        if is_change and caller == "peer":
            continue
        answer = world.call(name, caller, **dict.fromkeys(("model", "node", "admin") * is_change, "absent"))
        assert (answer.status not in (401, 403)) == allowed, (name, answer)
        if not allowed:
            assert set(answer.json) == {"outcome", "code", "message"}
        if not is_trusted:
            assert world.upload.encode() not in answer.body, name
            assert b"EMPK" not in answer.body, name
        if caller in STRANGERS:
            assert world.federation.model.encode() not in answer.body, name
    assert world.state() == before


def test_a_program_with_the_user_agent_of_aiohttp_sees_the_whole_policy(world):
    def policy(agent):
        path, headers = MODEL.format(model=world.federation.model), {"User-Agent": agent}
        return request(world.cluster.url, "GET", path, world.tokens["admin"], headers=headers).json["policy"]

    assert policy("Python/3.12 aiohttp/3.12.0") == policy("curl/8.5.0")


def test_no_site_can_read_or_take_over_an_upload(world):
    pack = world.call(f"GET {UPLOAD}/pack", "auditor").body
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
