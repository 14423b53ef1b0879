"""Once an admin's change has any answer, a delayed attempt at the same change never acts."""

import json
import secrets

import msgspec
import pytest

from exactmerge.deploy.local import down
from exactmerge.formats.api import REQUEST_HEADER
from exactmerge.formats.layout import Layout, Matrix, Tensor
from exactmerge.limits import MIB
from exactmerge.server.gateway.app import ROUTES
from exactmerge.server.gateway.call import MODEL, Access
from tests.client.federation import Federation
from tests.ops.tools import layout_of, request

# What stops the twins of the routes that take no revision.
WITHOUT_REVISION = {
    "stage_piece": "it changes no fact",
    "check_copies": "it changes no fact",
    "put_chunk": "it names the id of one creation",
    "finish_model": "it names the id of one creation",
    "restore_blob": "it acts only while that model is being restored",
    "finish_restore": "it acts only while that snapshot is being restored",
    "restore_admins": "it adds only names, which stay taken",
    "restore_log": "it names the line up to which its sender has read, and any file that it saw lost",
    "note_backup": "it never replaces a later snapshot",
}


def decided(federation, method, path, body=None):
    """Returns a function that makes one attempt at the change."""
    cluster, own_key = federation.cluster, secrets.token_hex(8)
    revision = request(cluster.url, "GET", "/v1/me", cluster.admin_token).json["revision"]
    path = f"{path.replace('{model}', federation.model)}{'&' if '?' in path else '?'}revision={revision}"

    def attempt(key=own_key):
        data = None if body is None else json.dumps(body)
        return request(cluster.url, method, path, cluster.admin_token, data, {REQUEST_HEADER: key})

    return attempt


def delete(federation):
    federation.admin.delete_model(federation.model, federation.admin.model_status(federation.model).id)


def changes(federation):
    return [line for line in federation.admin.log() if "refus" not in line.action]


def test_every_answer_of_every_route_bars_what_was_decided_before_it(start_cluster, tmp_path):
    cluster = start_cluster(nodes=1)
    federation, other = Federation(cluster, tmp_path), Federation(cluster, tmp_path)
    admin, model, site = federation.admin, federation.model, federation.site("a")
    admin.set_policy(model, hold=True)
    admin.set_policy(other.model, seal_uploads=True)
    site.push(federation.train(site.pull(rank=4)), examples=1)
    saved = request(cluster.url, "GET", "/v1/backup", cluster.admin_token).json["models"][0]
    bodies = {
        "create_model": {"name": "new", "layout": msgspec.to_builtins(layout_of(federation))},
        "begin_restore": saved,
        "set_policy": {"keep_versions": 9},
        "cap_site": {"max_examples": 5},
        "drop_uploads": {"sites": ["a"]},
        "exclude_uploads": {"sites": ["a"]},
        "rollback": {"version": 0, "discard_uploads": True},
        "take_over_sites": {"source": other.model},
        "add_admin": {"name": "b", "role": "viewer"},
        "request_scores": {"versions": [0]},
    }
    changing = [route for route in ROUTES if route.method != "GET" and route.access & Access.ROLES]
    dated = [route for route in changing if route.query and "revision" in route.query.__struct_fields__]
    assert {route.handler.__name__ for route in changing if route not in dated} == WITHOUT_REVISION.keys()
    answered = []
    for route in sorted(dated, key=lambda route: route.path == MODEL):
        if (name := route.handler.__name__) == "add_sites":  # Only an erasure frees a name: test_erasure.py.
            continue
        path = route.path.format(model=model, site="a", admin="b", node="nobody", version=0, round=1)
        path += f"?id={admin.model_status(model).id}" if name == "delete_model" else ""
        for _ in range(2):  # The second finds nothing to do, or is refused.
            attempt = decided(federation, route.method, path, bodies.get(name, route.body and {}))
            status = attempt().status
            assert status < 500 and attempt().status // 100 == status // 100, route.name
            rival = attempt("another key")
            assert (rival.status, rival.json["code"]) == (409, "stale"), route.name
            answered.append(attempt)

    def check_that_none_acts():
        before = changes(federation)
        assert all(attempt().status < 500 for attempt in answered) and changes(federation) == before

    admin.create_model(model, federation.base)
    admin.add_site(model, "a")
    check_that_none_acts()
    delete(federation)
    check_that_none_acts()


@pytest.mark.parametrize("past", ["listed", "erased", "deleted", "unknown"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_late_erasure_spares_a_later_site_of_that_name(federation, past, is_deleted):
    admin, model = federation.admin, federation.model
    if past != "unknown":
        admin.add_site(model, "leaver")
    if past == "erased":
        admin.erase_site(model, "leaver")
    if past == "deleted":
        delete(federation)
        admin.create_model(model, federation.base)
    erase = decided(federation, "DELETE", MODEL + "/sites/leaver")
    status = erase().status
    assert status == (404 if past == "unknown" else 204)
    admin.add_site(model, "leaver")
    if is_deleted:
        delete(federation)
    assert erase().status == status
    assert any(line.detail == f"{model}: 'leaver'" for line in admin.log())
    assert is_deleted or [site.name for site in admin.sites(model) if not site.revoked] == ["leaver"]


def test_an_erasure_that_had_no_answer_spares_a_site_that_was_enrolled_after_it(federation):
    erase = decided(federation, "DELETE", MODEL + "/sites/a")
    site = federation.site("a")
    assert erase().status == 409 and site.latest().version == 0


def test_a_refused_take_over_stays_refused(cluster, tmp_path):
    old, new = Federation(cluster, tmp_path), Federation(cluster, tmp_path)
    old.site("a")
    old.admin.set_policy(old.model, seal_uploads=True)
    take_over = decided(new, "POST", MODEL + "/takeover", {"source": old.model})
    refusal = take_over().json
    old.admin.set_policy(old.model, seal_uploads=False)
    assert take_over().json == refusal and new.admin.sites(new.model) == []
    assert new.admin.take_over_sites(new.model, old.model).moved == 1


def test_a_creation_that_was_refused_since_the_model_exists_stays_refused_once_that_is_deleted(federation):
    body = {"name": federation.model, "layout": msgspec.to_builtins(layout_of(federation))}
    create = decided(federation, "POST", "/v1/models", body)
    assert create().status == 409
    delete(federation)
    assert create().status == 409


def test_late_lines_of_a_restore_do_not_bring_an_erased_name_back(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path)
    cluster, admin = federation.cluster, federation.admin
    read = len(admin.log())
    admin.add_site(federation.model, "leaver")
    lines = msgspec.json.encode(admin.log()[read:])
    admin.erase_site(federation.model, "leaver")
    assert request(cluster.url, "POST", f"/v1/restore/log?after={read}", cluster.admin_token, lines).status == 409
    assert not any("leaver" in line.detail for line in admin.log())


def test_a_creation_that_was_refused_for_lack_of_memory_stays_refused(start_cluster, tmp_path):
    federation = Federation(start_cluster(tmp_path / "c", nodes=1, settings={"memory_bytes": 512 * MIB}), tmp_path)
    shape = 6000, 6000
    layout = Layout((Tensor("p", "F32", shape, "model.safetensors"),), (), (Matrix("p", "p", "linear", "F32", *shape),))
    create = decided(federation, "POST", "/v1/models", {"name": "large", "layout": msgspec.to_builtins(layout)})
    refusal = create().json
    down(tmp_path / "c")
    start_cluster(tmp_path / "c", settings={"memory_bytes": 4096 * MIB})
    assert refusal["code"] == "too_large" and create().json == refusal
