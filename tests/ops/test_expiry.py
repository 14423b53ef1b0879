"""Sites' tokens that expire and renew themselves, on a node whose clock the test moves."""

import hmac
import shutil
import time
from collections import Counter

import psutil
import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.names import token_hash
from exactmerge.formats.renewals import RENEWAL_HEADER, Renewal, split_renewal
from exactmerge.rounds.archive.saved_view import as_view
from exactmerge.rounds.identity import expiry
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.ledger import Put
from tests.client.federation import Federation
from tests.ops.common.expiry import DAY, Programme
from tests.ops.tools import request, until


def test_a_site_that_runs_keeps_its_token_through_restarts_and_a_restore_and_a_copy_expires(
    start_cluster, tmp_path, monkeypatch, capsys
):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    programme = Programme(start_cluster, tmp_path, token_lifetime="30d")
    site, idle_process, off = programme.site("a"), programme.site("a", folder="second"), programme.site("b c")
    token = programme.tokens["a"]
    assert RENEWAL_HEADER not in programme.me(token).headers
    assert programme.command("backup", "--out", tmp_path / "backup") == 0

    programme.go_to(20)
    lost = programme.me(token).headers[RENEWAL_HEADER]  # The site never gets this answer.
    for day in (20, 40, 60):
        programme.go_to(day)
        site.latest()
    assert idle_process.latest().version == 0
    until(lambda: programme.ends() == {"a": 90, "b c": 30}, "the list to show the renewal")
    assert programme.command("site", "list", programme.model) == 0
    assert [" expired " in line for line in capsys.readouterr().out.splitlines()[-2:]] == [False, True]
    [kept] = (path.name for path in state.glob("exactmerge/renewals/*/*"))
    stretched = split_renewal(lost)[1]._replace(expires_at=int(time.time()) + 99 * DAY)
    for copy in (token, token + lost, f"{token}{stretched}", programme.tokens["b c"] + kept):
        assert programme.me(copy).status == 401
    assert programme.me(token + kept).status == 200

    with pytest.raises(Refused, match=f"expired at .* exactmerge site rotate {programme.model} 'b c'"):
        off.pull()
    assert programme.me(programme.admin.rotate_token(programme.model, "b c")).status == 200

    shutil.rmtree(state)
    state.touch()  # As in a container with a home that cannot be written.
    programme.cluster = cluster = programme.new_cluster()
    programme.admin, programme.urls = Admin(cluster.url, cluster.admin_token), [cluster.url]
    assert programme.command("restore", "--from", tmp_path / "backup") == 0
    programme.admin.confirm_sites(programme.model)
    for day in (80, 100):
        programme.go_to(day)
        restarted = Site(cluster.url, token, tmp_path / "a")
        start = restarted.pull(rank=4)
    assert restarted.push(programme.train(start), examples=1).round == 1
    programme.admin.revoke_token(programme.model, "a")
    with pytest.raises(Refused, match="revoked"):
        restarted.latest()


def test_a_lifetime_that_is_set_later_begins_then_and_renewals_do_not_grow_the_ledger(start_cluster, tmp_path):
    def facts():
        keys = request(programme.cluster.url, "GET", "/v1/backup", programme.cluster.admin_token).json["lasting"]
        return tuple(sum(key.startswith(table) for key in keys) for table in ("dates/", "token/"))

    programme = Programme(start_cluster, tmp_path)
    site, off = programme.site("a"), programme.site("b")
    assert programme.ends() == {"a": None, "b": None}
    programme.go_to(100)
    assert programme.command("model", "policy", programme.model, "--token-lifetime", "30") == 3
    assert programme.command("model", "policy", programme.model, "--token-lifetime", "10d") == 0
    assert programme.ends() == {"a": 110, "b": 110}
    for day in (105, 110, 115):
        programme.go_to(day)
        until(lambda day=day: site.latest() and programme.ends()["a"] == day + 10, "the renewal")
        assert facts() == (3, 0)
    with pytest.raises(Refused, match="expired"):
        off.latest()
    for lifetime in (None, "10d"):
        programme.admin.set_policy(programme.model, token_lifetime=lifetime)
        assert off.latest().version == 0
    programme.admin.rotate_token(programme.model, "a")
    assert facts() == (2, 1)


def test_sites_that_were_enrolled_together_renew_apart():
    policy, hashes = Policy(token_lifetime_s=32 * DAY), [token_hash(str(number)) for number in range(6229)]
    sites = [Put(f"site/m/{each}", encode(Enrolment(each, expires_at=32 * DAY))) for each in hashes]
    view = as_view(
        [], [Put("policy/m", encode(policy)), Put(expiry.key("", expiry.TERMS), encode(expiry.Terms("k"))), *sites]
    )

    def day_of(site):
        return next(day for day in range(32) if expiry.renewal_due(view, view.models["m"], site, 32 * DAY, day * DAY))

    days = Counter(map(day_of, hashes))
    assert sorted(days) == [5, 6, 7, 8] and max(days.values()) < 1.1 * len(hashes) / 4


def test_a_changed_lifetime_runs_from_the_change_for_what_works_then_and_revives_nothing(start_cluster, tmp_path):
    programme = Programme(start_cluster, tmp_path, token_lifetime="100d")
    admin, model = programme.admin, programme.model
    tokens = admin.add_sites(model, ["active", "off"])

    def renewed(day, shown=""):
        programme.go_to(day)
        return programme.me(tokens["active"] + shown).headers[RENEWAL_HEADER]

    def end_with(renewal):
        answer = programme.me(tokens["active"] + renewal).json
        return answer.get("code") or round((answer["expires_at"] - programme.began) / DAY)

    long = renewed(30)
    until(lambda: end_with(long) and programme.ends() == {"active": 130, "off": 100}, "the renewal")
    admin.set_policy(model, token_lifetime="10d")
    assert programme.ends() == {"active": 40, "off": 40} and end_with(long) == 40
    short = renewed(35, long)
    admin.add_site(model, "new")
    until(lambda: end_with(short) and programme.ends() == {"active": 45, "new": 45, "off": 40}, "the renewal")
    programme.go_to(42)
    admin.set_policy(model, token_lifetime="200d")
    assert programme.ends() == {"active": 242, "new": 242, "off": 40}
    assert list(map(end_with, ("", long, short))) == ["unauthorized", "unauthorized", 242]
    heir = Federation(programme.cluster, tmp_path, width=16, token_lifetime="20d").model
    admin.take_over_sites(heir, model, accept_differences=True)
    assert programme.ends(heir) == {"active": 62, "new": 62, "off": 40}
    assert list(map(end_with, ("", long, short))) == ["unauthorized", "unauthorized", 62]


@pytest.mark.parametrize("wrong_day", [1015, 0, 2000])
def test_one_wrong_clock_of_three_dates_expires_and_revives_no_token(start_cluster, tmp_path, wrong_day):
    programme = Programme(start_cluster, tmp_path, nodes=3)
    model, url = programme.model, programme.urls[2]
    programme.admin = admin = Admin(url, programme.cluster.admin_token)
    tokens = admin.add_sites(model, ["closed", "rotated"])

    def are_right():
        return {name: request(url, "GET", "/v1/me", token).status for name, token in tokens.items()} == wanted

    programme.go_to(1000)
    programme.set_clock(2, wrong_day)
    admin.set_policy(model, token_lifetime="30d")
    assert programme.ends() == {"closed": 1030, "rotated": 1030}
    programme.go_to(1040)
    wanted = {"closed": 401, "rotated": 401}
    until(are_right, "the tokens to expire", 20)
    tokens |= {"new": admin.add_site(model, "new"), "rotated": admin.rotate_token(model, "rotated")}
    wanted = {"closed": 401, "new": 200, "rotated": 200}
    assert are_right() and programme.ends() == {"closed": 1030, "new": 1070, "rotated": 1070}
    assert [site.expired for site in admin.sites(model)] == [True, False, False]


def test_a_backup_lets_nobody_renew_an_expired_token(start_cluster, tmp_path):
    programme = Programme(start_cluster, tmp_path, token_lifetime="30d")
    site, token = programme.site("active"), programme.admin.add_site(programme.model, "closed")
    programme.go_to(20)
    programme.await_own_seal(token)
    for day in (20, 40, 60):
        programme.go_to(day)
        site.latest()
    assert [programme.me(programme.forged(each, 60)).status for each in (token, programme.tokens["active"])] == [
        401
    ] * 2


JUST_RESTORED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the lost cluster may have sealed the same"
)


@pytest.mark.parametrize("day", [pytest.param(41, marks=JUST_RESTORED), 71])
def test_nor_on_a_cluster_that_was_restored_from_it(start_cluster, tmp_path, day):
    programme = Programme(start_cluster, tmp_path, token_lifetime="30d")
    token = programme.admin.add_site(programme.model, "closed")
    back_up(programme.admin, tmp_path / "backup")
    programme.go_to(40)
    programme.cluster = cluster = programme.new_cluster()
    restore(admin := Admin(cluster.url, cluster.admin_token), tmp_path / "backup")
    admin.confirm_sites(programme.model)
    programme.go_to(day)
    assert programme.me(programme.forged(token, day)).status == 401


def test_a_renewal_moves_with_its_model_to_a_cluster_that_has_long_had_its_own_key(start_cluster, tmp_path):
    programme = Programme(start_cluster, tmp_path, token_lifetime="30d")
    old, site = programme.cluster, programme.site("a")
    new = Federation(programme.new_cluster(), tmp_path / "new", width=16, token_lifetime="5d")
    programme.cluster, resident = new.cluster, new.admin.add_site(new.model, "b")
    programme.go_to(4)
    programme.await_own_seal(resident)
    for day in (20, 40):
        programme.go_to(day)
        site.latest()
    back_up(Admin(old.url, old.admin_token), tmp_path / "backup")
    restore(new.admin, tmp_path / "backup")
    new.admin.confirm_sites(programme.model)
    for day in (69, 98):
        programme.go_to(day)
        assert Site(new.cluster.url, programme.tokens["a"], tmp_path / "a").latest().version == 0


def test_a_renewal_of_an_earlier_release_keeps_its_end():
    hashed, terms = token_hash("t"), Put(expiry.key("", expiry.TERMS), encode(expiry.Terms("k")))
    facts = [Put("policy/m", encode(Policy(token_lifetime_s=DAY))), terms, Put("site/m/a", encode(Enrolment(hashed)))]
    view = as_view([], [*facts, *expiry.heed_other_signatures(as_view([], facts), 50).writes])
    old = Renewal(40, 140, hmac.digest(b"k", f"{hashed}~40~140".encode(), "sha256").hex()[:32])
    assert expiry.end_of(view, view.models["m"], "a", old) == 140


def test_a_token_is_renewed_while_one_node_is_down_and_the_two_other_clocks_differ(start_cluster, tmp_path):
    programme = Programme(start_cluster, tmp_path, nodes=3, token_lifetime="30d")
    token = programme.admin.add_site(programme.model, "active")
    psutil.Process(programme.cluster.nodes[2].pid).kill()

    def ask(day, shown=""):
        programme.set_clock(0, day)
        return request(programme.urls[0], "GET", "/v1/me", f"{token}{shown}")

    def days(time):
        return round((time - programme.began) / DAY)

    _, first = split_renewal(ask(25).headers[RENEWAL_HEADER])
    _, second = split_renewal(ask(50, first).headers[RENEWAL_HEADER])
    assert second > first and days(ask(60, second).json["expires_at"]) == 80
    programme.set_clock(0, 0)  # It may as well have been the fast one.
    programme.admin.set_policy(programme.model, token_lifetime="10d")
    assert days(second.issued_at) == 0 and days(ask(0, second).json["expires_at"]) == 10
