"""Named admins, as their users meet them."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from types import SimpleNamespace

import pytest

from exactmerge import Admin, Refused
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.formats import chain
from exactmerge.formats.names import new_admin_token, token_hash
from exactmerge.formats.people import NO_CHANGES
from exactmerge.server.gateway.admin_changes import made_token
from tests.ops.common.expiry import Programme
from tests.ops.tools import request


def test_an_admin_is_added_rotated_and_revoked_and_the_log_says_by_whom(cluster, federation, command):
    owner = command(cluster, "admin", "add", "ops", "--role", "owner", "--json")["token"]
    first = command(cluster, "admin", "add", "lead", "--role", "approver", "--token", owner).strip()
    assert "with the role approver" in command(cluster, "admin", "add", "lead", "--role", "auditor", code=3)
    assert "admin_token_hash" in command(cluster, "admin", "add", "Root", "--role", "auditor", code=3)
    assert "takes the role owner" in command(cluster, "admin", "rotate", "ops", "--token", first, code=3)
    second = command(cluster, "admin", "rotate", "lead", "--token", first).strip()
    command(cluster, "version", "pin", federation.model, 0, "--token", first, code=3)
    path = f"/v1/models/{federation.model}/versions/0/pin"
    assert request(cluster.url, "PUT", path, second, headers={"X-Forwarded-For": "192.0.2.7"}).status == 204
    command(cluster, "admin", "revoke", "lead", "--token", owner)
    for node in cluster.nodes:
        assert request(node.url, "DELETE", path, second).status == 401
    listed = {
        each["name"]: (each["revoked"], each["issued_by"]) for each in command(cluster, "admin", "list", "--json")
    }
    assert listed.items() >= {"ops": (False, "root"), "lead": (True, "lead")}.items()
    lines = [line for line in federation.admin.log() if line.action not in NO_CHANGES][-5:]
    assert [(line.actor, line.action, line.address, line.forwarded_for) for line in lines] == [
        ("root", "add_admin", "127.0.0.1", ""),
        ("ops", "add_admin", "127.0.0.1", ""),
        ("lead", "rotate_admin", "127.0.0.1", ""),
        ("lead", "pin", "127.0.0.1", "192.0.2.7"),
        ("ops", "revoke_admin", "127.0.0.1", ""),
    ]


def test_admins_at_work_on_all_nodes_at_once_each_sign_their_own_lines_in_one_chain(federation):
    names = [f"worker{number}" for number in range(6)]
    admins = [Admin(federation.urls[n % 3], federation.admin.add_admin(name, "owner")) for n, name in enumerate(names)]
    with ThreadPoolExecutor(30) as pool:
        list(pool.map(lambda n: admins[n % 6].add_site(federation.model, f"{names[n % 6]}-{n}"), range(30)))
    lines = federation.admin.log()
    assert sum(line.detail.startswith(f"{federation.model}: '{line.actor}-") for line in lines) == 30
    assert chain.verify(lines).lines == len(lines)


def test_the_metrics_token_gets_the_figures_of_models(cluster, federation):
    token = federation.admin.add_admin("prometheus", "metrics")
    assert federation.model.encode() in request(cluster.url, "GET", "/metrics", token).body
    rotated = Admin(cluster.url, token).rotate_admin("prometheus")
    assert federation.model.encode() in request(cluster.url, "GET", "/metrics", rotated).body


def test_a_restore_brings_the_admins_back_without_their_tokens(federation, start_cluster):
    token = federation.admin.add_admin("leaver", "viewer")
    back_up(federation.admin, federation.folder / "backup")
    other = start_cluster(nodes=1)
    admin = Admin(other.url, other.admin_token)
    restore(admin, federation.folder / "backup", [federation.model])
    with pytest.raises(Refused, match="revoked"):
        Admin(other.url, token).whoami()
    assert Admin(other.url, admin.rotate_admin("leaver")).whoami().admin_role == "viewer"


@pytest.mark.parametrize("own", [None, new_admin_token("repeater", b"seed")], ids=["the node makes it", "by hash"])
def test_a_repeated_rotation_of_ones_own_token_gets_its_first_answer(start_cluster, tmp_path, own):
    federation = Programme(start_cluster, tmp_path)
    token = federation.admin.add_admin("repeater", "viewer")
    path = f"/v1/admins/repeater/token?revision={federation.admin.whoami().revision}"
    asked = f'{{"token_hash": "{token_hash(own)}"}}' if own else "{}"

    def send(key="k", body=asked, method="POST"):
        return request(federation.cluster.url, method, path, token, body, {"Idempotency-Key": key})

    first = send().json
    assert send().json == first
    others = send("other"), send(body=f'{{"token_hash": "{"a" * 64}"}}'), send(body=None, method="DELETE")
    assert [each.status for each in (*others, federation.me(token))] == [401] * 4
    federation.go_to(1)
    assert (send().status, federation.me(own or first["token"]).status) == (401, 200)
    federation.go_to(0)
    federation.admin.revoke_admin("repeater")
    assert send().status == 401


def test_a_repeat_gets_the_same_token_at_a_node_in_another_pass_of_a_rotation():
    def made(secret, other, in_force=None):
        services = SimpleNamespace(peer_secret_hash=secret, other_peer_secret_hash=other)
        asked = SimpleNamespace(headers={"Idempotency-Key": "k"}, path="/v1/admins")
        call = SimpleNamespace(services=services, request=asked, token="t", query=lambda kind: kind(revision=1))
        return made_token(call, partial(new_admin_token, "a"), in_force)

    first = made("old", "new")
    assert made("new", "old", token_hash(first)) == first != made("new", "old")
