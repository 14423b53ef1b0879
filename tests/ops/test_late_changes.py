"""An admin's request that reaches a node after its twin has been answered, and later changes have been made."""

import os
import signal
import sqlite3
import time
from contextlib import closing
from functools import partial
from pathlib import Path

import pytest

from exactmerge import Admin, ExactMergeError, Refused
from exactmerge.formats.api import Closed
from exactmerge.formats.documents import encode
from tests.client.federation import Federation
from tests.drivers.programs import wait_until
from tests.ops.common.late_changes import asker
from tests.ops.tools import connect, layout_of, request


def test_a_late_twin_changes_nothing_whatever_the_first_one_did(federation):
    ask, admin, model = asker(federation), federation.admin, federation.model
    assert ask("DELETE", "sites/a/token", "refused").status == 404
    admin.add_site(model, "a")
    assert ask("DELETE", "sites/a/token", "done").status == 204
    assert ask("DELETE", "sites/a/token", "needless").status == 204
    token = admin.rotate_token(model, "a")
    assert [ask("DELETE", "sites/a/token", key).status for key in ("refused", "done", "needless")] == [404, 204, 204]
    assert ask("GET", "latest", token=token).status == 200

    assert ask("PATCH", "policy", "policy", {"min_sites": 2}).json["min_sites"] == 2
    assert ask("PATCH", "policy", None, {"min_sites": 3}).json["min_sites"] == 3
    assert ask("PATCH", "policy", "policy", {"min_sites": 2}).json["min_sites"] == 3


def test_a_close_on_a_false_condition_does_not_pass_for_done_once_the_round_is_published(federation):
    ask, admin, model = asker(federation), federation.admin, federation.model
    admin.set_policy(model, keep_versions=2)
    for site in map(federation.site, "ab"):
        site.push(federation.train(site.pull(rank=4)), examples=1)
    assert ask("POST", "rounds/1/close?if_uploads=1", "early").json["code"] == "conflict"
    admin.close_round(model, wait=True)
    for key in ("early", "late", None):
        assert ask("POST", "rounds/1/close?if_uploads=1", key).json.get("code") == "conflict"
    for false in ("if_enough=false", "if_hold=true", "if_hold=false&if_uploads=3"):
        assert ask("POST", f"rounds/1/close?{false}").json.get("code") == "conflict"
    assert ask("POST", "rounds/1/close?if_uploads=2&if_enough=true&if_hold=false").json["sites"] == 2
    admin.rollback(model, 1, round=2, wait=True)
    assert ask("POST", "rounds/2/close?if_enough=true").json.get("code") == "conflict"
    for number in (3, 4):
        admin.rollback(model, 0, round=number, wait=True)
    assert wait_until(lambda: 1 not in site.latest().kept, 60)
    assert ask("POST", "rounds/1/close?if_uploads=2").json.get("code") == "forgotten"
    assert ask("POST", "rounds/1/close").json["published"]


def test_a_close_of_a_published_round_is_never_stale(federation):
    ask, site = asker(federation), federation.site()
    site.push(federation.train(site.pull(rank=4)), examples=1)
    revision = request(federation.cluster.url, "GET", "/v1/me", federation.cluster.admin_token).json["revision"]
    for key in ("first", "second"):
        assert ask("POST", f"rounds/1/close?if_uploads=1&wait=20&revision={revision}", key).json.get("published")


def test_a_repeat_finds_an_outcome_that_is_named_as_in_earlier_releases(federation):
    """A close without a condition still names it so, and a name does not depend on the query."""
    ask, site = asker(federation), federation.site()
    federation.admin.set_policy(federation.model, hold=True)
    site.push(federation.train(site.pull(rank=4)), examples=1)
    revision = request(federation.cluster.url, "GET", "/v1/me", federation.cluster.admin_token).json["revision"]
    for condition in ("", "&if_uploads=1"):
        assert ask("POST", f"rounds/1/close?revision={revision}{condition}", "lost").status in (200, 202)


@pytest.mark.parametrize("condition", ["if_hold=false", "if_uploads=1"])
def test_a_close_on_a_condition_is_not_denied_long_after_it_landed(federation, condition):
    ask, admin, model, site = asker(federation), federation.admin, federation.model, federation.site()
    admin.set_policy(model, keep_versions=2, keep_uploads=0)
    site.push(federation.train(site.pull(rank=4)), examples=1)
    revision = request(federation.cluster.url, "GET", "/v1/me", federation.cluster.admin_token).json["revision"]
    close = partial(ask, "POST", f"rounds/1/close?{condition}&wait=20&revision={revision}", "lost")
    assert close().status == 200
    for number in (2, 3):
        admin.rollback(model, 0, round=number, wait=True)
    assert wait_until(lambda: 1 not in site.latest().kept, 60)  # Spent outcomes are collected before versions.
    assert close().json["published"]


def test_a_token_that_the_node_makes_works_even_if_the_key_was_used_before(federation):
    ask = asker(federation)
    federation.admin.add_site(federation.model, "a")
    for _ in range(2):
        assert ask("GET", "latest", token=ask("POST", "sites/a/token", "same").json["token"]).status == 200


def test_a_paused_node_does_not_revoke_a_token_that_was_issued_while_it_slept(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    federation, sleeper = Federation(cluster, tmp_path), cluster.nodes[-1]
    model = federation.model
    federation.admin.add_site(model, "a")
    path = f"/v1/models/{model}/sites/a/token"
    os.kill(sleeper.pid, signal.SIGSTOP)
    try:
        with connect(sleeper.url, cluster.ca) as link:  # as curl would, which then gives up
            link.sendall(
                f"DELETE {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster.admin_token}\r\n\r\n".encode()
            )
        with Admin([sleeper.url, cluster.nodes[0].url], cluster.admin_token) as admin:
            admin.transport.nodes.urls = [sleeper.url, cluster.nodes[0].url]
            admin.revoke_token(model, "a")
            token = admin.rotate_token(model, "a")
    finally:
        os.kill(sleeper.pid, signal.SIGCONT)
    until_s = time.monotonic() + 3
    while time.monotonic() < until_s:
        assert request(cluster.nodes[0].url, "GET", f"/v1/models/{model}/latest", token).status == 200


def test_a_request_from_before_a_model_was_made_again_changes_nothing(federation):
    admin, model, cluster, ask = federation.admin, federation.model, federation.cluster, asker(federation)
    revision = request(cluster.url, "GET", "/v1/me", cluster.admin_token).json["revision"]
    creation = encode({"name": model, "layout": layout_of(federation)})
    admin.delete_model(model, admin.model_status(model).id)
    admin.create_model(model, federation.base)
    for path, body in (("sites", {"sites": [{"name": "old"}]}), ("rounds/1/rollback", {"version": 0})):
        assert ask("POST", f"{path}?revision={revision}", "late", body).json["code"] == "conflict"
    assert admin.sites(model) == [] and admin.latest(model).open
    admin.delete_model(model, admin.model_status(model).id)
    assert (
        request(cluster.url, "POST", f"/v1/models?revision={revision}", cluster.admin_token, creation).json["code"]
        == "stale"
    )


def test_a_change_of_unknown_age_is_made_only_if_it_can_undo_nothing(federation):
    admin, model, ask = federation.admin, federation.model, partial(asker(federation), now=False)
    admin.add_site(model, "a")
    for method, path, body in (("DELETE", "sites/a/token", None), ("PATCH", "policy", {"keep_versions": 9})):
        assert [ask(method, path, None, body).status < 300 for _ in range(2)] == [True, True]
    token = admin.rotate_token(model, "a")
    admin.set_policy(model, keep_versions=7)
    late = [("DELETE", "sites/a/token", None), ("PATCH", "policy", {"keep_versions": 9})]
    for method, path, body in late:
        answer = ask(method, path, None, body)
        assert (answer.status, answer.json["code"]) == (428, "revision_required")
    assert ask("GET", "latest", token=token).status == 200
    assert admin.model_status(model).policy.keep_versions == 7

    admin.delete_model(model, admin.model_status(model).id)
    admin.create_model(model, federation.base)
    assert ask("POST", "sites", None, {"sites": [{"name": "old"}]}).status == 428


def test_a_refused_change_bars_no_later_one(federation):
    admin, model, ask = federation.admin, federation.model, partial(asker(federation), now=False)
    with pytest.raises(Refused):
        admin.delete_model(model, "0" * 16)
    assert ask("PATCH", "policy", None, {"keep_versions": -1}).status == 400
    assert ask("PATCH", "policy", None, {"keep_versions": 9}).status == 200
    assert ask("POST", "sites", None, {"sites": [{"name": "a"}]}).status == 200


@pytest.mark.parametrize(("version", "words"), [(1, "was discarded"), (0, "was rolled back to version 0")])
@pytest.mark.parametrize("is_published", [False, True])
def test_no_command_passes_for_done_on_a_round_that_was_set_aside(federation, command, version, words, is_published):
    admin, model, site = federation.admin, federation.model, federation.site("a")
    federation.advance()
    site.push(federation.train(site.pull(rank=4)), examples=1)
    admin.rollback(model, version, discard_uploads=True, wait=is_published)
    for action, *sites in (["close"], ["approve"], ["drop", "a"]):
        assert words in command(federation.cluster, "round", action, model, *sites, "--round", 2, code=3)


def test_a_close_that_a_discard_overtakes_says_so_without_denying_that_it_landed(federation, monkeypatch):
    ask, admin, model, site = asker(federation), federation.admin, federation.model, federation.site()
    admin.set_policy(model, hold=True)
    site.push(federation.train(site.pull(rank=4)), examples=1)
    assert ask("POST", "rounds/1/close", "lost").status == 200
    admin.discard_round(model)
    answer = ask("POST", "rounds/1/close", "lost").json
    assert (answer.get("code"), "was discarded" in str(answer)) == ("conflict", True)

    monkeypatch.setattr(admin, "_change", lambda *_, **__: Closed(1, 1, False))  # as it was answered before the discard
    with pytest.raises(ExactMergeError, match="was discarded") as failure:
        admin.close_round(model, round=1, wait=True)
    assert not isinstance(failure.value, Refused)


def test_a_discard_is_remembered_once_its_version_has_expired(federation, command):
    ask, admin, model, site = asker(federation), federation.admin, federation.model, federation.site("a")
    admin.set_policy(model, keep_versions=2, keep_uploads=0)
    before = request(federation.cluster.url, "GET", "/v1/me", federation.cluster.admin_token).json["revision"]
    for number in (1, 2, 3, 4):
        admin.discard_round(model, number)
    assert wait_until(lambda: 1 not in site.latest().kept, 60)
    for action, *sites in (["close"], ["approve"], ["drop", "a"]):
        assert "was discarded" in command(federation.cluster, "round", action, model, *sites, "--round", 1, code=3)
    assert "was discarded meanwhile" in str(
        ask("POST", f"rounds/1/close?revision={before}").json
    )  # It may have landed.
    assert admin.discard_round(model, 1).restores == ask("GET", "rounds/1").json["restores"] == 0
    assert (admin.metrics(model), admin.model_status(model).rollbacks) == ([], {})


def test_a_close_that_was_decided_between_a_discard_and_its_publish_is_refused(federation):
    federation.admin.discard_round(federation.model)
    key = f"%version/{federation.model}/1"
    with closing(sqlite3.connect(Path(federation.cluster.dir, "ledger/ledger.db"), timeout=60)) as ledger:
        (published,) = ledger.execute("SELECT revision FROM entries WHERE CAST(key AS TEXT) LIKE ?", [key]).fetchone()
    answer = asker(federation)("POST", f"rounds/1/close?revision={published - 1}").json
    assert (answer["outcome"], answer["code"]) == ("refused", "conflict")


def test_an_enrolment_of_unknown_age_does_not_bring_an_erased_name_back(federation):
    def enrol():
        path, cluster = f"/v1/models/{federation.model}/sites", federation.cluster
        return request(cluster.url, "POST", path, cluster.admin_token, '{"sites": [{"name": "leaver"}]}').status

    assert enrol() == 200
    federation.admin.erase_site(federation.model, "leaver")
    assert enrol() == 428 and not federation.admin.sites(federation.model)
