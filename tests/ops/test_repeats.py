"""An admin's answers are true after lost replies, repeats and races: `refused` only if nothing took effect."""

import pytest

from exactmerge import Admin, ExactMergeError, Refused, Site, Unavailable, limits
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.roster import enrol, read_roster
from exactmerge.formats import api
from exactmerge.formats.documents import encode
from exactmerge.rounds import admin as rules
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.backup import push
from tests.ops.common.late_changes import asker
from tests.ops.common.roster import tokens_in
from tests.ops.tools import request, until
from tests.rounds.toy import Toy


def cut(admin, call, lands=True):
    """Makes a call whose change gets no answer. Returns that request."""
    ask, sent = admin.transport.ask, []

    async def unanswered(method, path, kind, body=None, *more):
        sent.append((method, path, encode(body)))
        if lands:
            await ask(method, path, kind, body, *more)
        raise Unavailable("the link broke")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(admin.transport, "ask", unanswered)
        call()
    return sent[0]


def deliver(federation, method, path, body):
    return request(federation.cluster.url, method, path, federation.cluster.admin_token, body)


def make_anew(federation):
    with Admin(federation.urls, federation.cluster.admin_token) as other:
        other.delete_model(federation.model, other.model_status(federation.model).id)
        other.create_model(federation.model, federation.base)


def revision(federation):
    return deliver(federation, "GET", "/v1/me", None).json["revision"]


def test_an_exclusion_of_another_site_is_no_repeat(federation):
    admin, model = federation.admin, federation.model
    push(federation, "a", "b")
    cut(admin, lambda: admin.exclude(model, ["a"]))
    federation.close()
    push(federation, "a", "b")
    admin.exclude(model, ["b"])
    assert admin.model_status(model).excluded == ("b",)


@pytest.mark.parametrize("since", ["a look", "a round"])
def test_a_discard_that_may_or_may_not_be_a_repeat_does_not_report_success(federation, since):
    admin, model = federation.admin, federation.model
    other = Admin(federation.urls, federation.cluster.admin_token)
    cut(admin, lambda: admin.discard_round(model))
    until(lambda: (admin if since == "a look" else other).latest(model).version == 1, "the discard")
    if since == "a round":
        other.discard_round(model, round=2)
    push(federation, "a")
    with pytest.raises(ExactMergeError, match="say which round") as raised:
        admin.discard_round(model)
    assert not isinstance(raised.value, Refused | Unavailable) and other.model_status(model).open


def test_a_rollback_that_a_discard_overtakes_does_not_report_success(federation, monkeypatch):
    admin, model, change = federation.admin, federation.model, federation.admin._change
    federation.advance(2)

    def overtaken(*_):
        """As if it had been taken, and the discard had come before its merge."""
        change("POST", f"/v1/models/{model}/rounds/3/rollback", api.Closed, api.Rollback(version=2))
        return api.Closed(3, 0, False)

    monkeypatch.setattr(admin, "_change", overtaken)
    with pytest.raises(ExactMergeError, match="weights of version 2, not 1"):
        admin.rollback(model, 1)


def test_an_admin_that_only_closed_rounds_goes_on_with_a_model_made_anew(federation):
    mine = Admin(federation.urls, federation.cluster.admin_token, patience_s=2)
    push(federation, "a")
    mine.close_round(federation.model, 1, wait=True)
    make_anew(federation)
    assert mine.latest(federation.model).version == 0


def test_a_late_import_reaches_no_later_model(federation, tmp_path):
    admin, model = federation.admin, federation.model
    late = cut(admin, lambda: enrol(admin, model, {"a": None}, tmp_path / "tokens.csv"), lands=False)
    make_anew(federation)
    assert deliver(federation, *late).status == 409 and admin.sites(model) == []


def test_a_late_import_cannot_enrol_a_token_that_the_file_no_longer_has(federation, tmp_path, monkeypatch):
    admin, model, out = federation.admin, federation.model, tmp_path / "tokens.csv"
    late, ask = cut(admin, lambda: enrol(admin, model, {"a": None}, out), lands=False), admin.transport.ask

    async def after_the_late_one(method, *more):
        if method == "POST":
            deliver(federation, *late)
        return await ask(method, *more)

    monkeypatch.setattr(admin.transport, "ask", after_the_late_one)
    enrol(admin, model, {"a": None}, out)
    assert Site(federation.urls, tokens_in(out)["a"]).whoami().site == "a"


def test_an_import_after_a_restore_does_not_revive_a_token_whose_answer_was_lost(start_cluster, tmp_path):
    federation = Federation(start_cluster(nodes=1), tmp_path)
    admin, model, out = federation.admin, federation.model, tmp_path / "tokens.csv"
    back_up(auditor(admin), tmp_path / "backup")
    cut(admin, lambda: enrol(admin, model, {"a": None}, out))
    leaked = tokens_in(out)["a"]
    admin.revoke_token(model, "a")
    admin.delete_model(model, admin.model_status(model).id)
    restore(admin, tmp_path / "backup")
    enrol(admin, model, {"a": None}, out)
    with pytest.raises(Refused):
        Site(federation.urls, leaked).whoami()


@pytest.mark.parametrize("cap", ["5,000.000", "5.000,000", "5 000,000"])
def test_three_decimals_are_not_taken_for_thousands(tmp_path, cap):
    (tmp_path / "sites.csv").write_text(f"site;max_examples\nnorth;{cap}\n")
    with pytest.raises(Refused, match="is not a cap"):
        read_roster(tmp_path / "sites.csv")


def test_a_repeat_after_the_publish_is_not_called_too_late(federation):
    admin, model = federation.admin, federation.model
    push(federation, "a", "b")
    admin.exclude(model, ["a"])
    federation.close()
    push(federation, "a", "b")
    for repeat in (admin.exclude, admin.drop):
        repeat(model, ["a"], round=1)
        with pytest.raises(Refused, match="too late"):
            repeat(model, ["a", "b"], round=1)
    assert admin.model_status(model).excluded == ()


def test_a_repeat_about_an_expired_version_is_not_refused():
    toy = Toy()
    toy.round()
    toy.round()
    del toy.keys["version/m/1"]
    for repeat in (
        lambda view: rules.exclude(view, "m", 1, ["x"], 0),
        lambda view: rules.drop(view, "m", 1, ["x"], 0),
        lambda view: rules.approve(view, "m", 1, None, 0),
        lambda view: rules.rollback(view, "m", 1, 0, True, 0),
    ):
        with pytest.raises(ExactMergeError) as raised:
            repeat(toy.view())
        assert raised.value.code == "forgotten"
    assert rules.set_pin(toy.view(), "m", 1, False, 0) is None


def test_an_enrolment_in_parts_is_refused_only_before_its_first(federation, monkeypatch):
    admin, model, ask = federation.admin, federation.model, federation.admin.transport.ask
    monkeypatch.setattr(limits, "SITES_PER_REQUEST", 2)
    admin.add_site(model, "taken")
    with pytest.raises(Refused):
        admin.add_sites(model, ["a", "b", "taken"])
    assert len(admin.sites(model)) == 1

    async def raced(*request):
        asker(federation)("POST", "sites", None, {"sites": [{"name": "c"}]})
        return await ask(*request)

    monkeypatch.setattr(admin.transport, "ask", raced)
    with pytest.raises(ExactMergeError, match="first 2 sites were enrolled") as raised:
        admin.add_sites(model, ["a", "b", "c"])
    assert not isinstance(raised.value, Refused)
    assert Site(federation.urls, admin.add_sites(model, ["a", "b"])["a"]).whoami().site == "a"


def test_a_node_does_not_refuse_an_enrolment_of_which_a_part_has_landed(federation):
    ask, sites = asker(federation), [{"name": name, "token_hash": name * 64} for name in "ab"]
    path = f"sites?revision={revision(federation)}"
    assert ask("POST", path, "key", {"sites": sites[:1]}).status == 200  # as an attempt that was cut half way
    federation.admin.cap_site(federation.model, "a", 5)
    answer = ask("POST", path, "key", {"sites": sites}).json
    assert (answer["outcome"], answer["code"]) == ("error", "stale")


def test_a_token_that_the_node_makes_survives_a_lost_answer(federation):
    ask, issued = asker(federation), set()
    for path, body in (("sites", {"sites": [{"name": "a"}]}), ("sites/a/token", None), ("sites/a/token", None)):
        path = f"{path}?revision={revision(federation)}"
        first, again = (ask("POST", path, "key", body).json for _ in range(2))
        assert first == again
        token = (again[0] if body else again)["token"]
        assert token not in issued and ask("GET", "latest", token=token).status == 200
        issued.add(token)
