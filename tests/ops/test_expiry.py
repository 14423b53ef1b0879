"""Sites' tokens that expire and renew themselves, on a node whose clock the test moves."""

import os
import shutil
import time
from collections import Counter

import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.cli.main import run
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.names import token_hash
from exactmerge.formats.renewals import RENEWAL_HEADER, split_renewal
from exactmerge.rounds import expiry
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Put
from exactmerge.rounds.saved_view import as_view
from tests.client.federation import Federation
from tests.ops.tools import request, until

DAY = 86400
CLOCK = """
import os, time
real = time.time
time.time = lambda: real() + 86400 * os.stat({days!r}).st_size
"""


class Programme(Federation):
    def __init__(self, start_cluster, folder, **policy):
        self.days, self._start_cluster, self.began = folder / "days", start_cluster, time.time()
        self.days.touch()
        (folder / "sitecustomize.py").write_text(CLOCK.format(days=str(self.days)))
        super().__init__(self.new_cluster(), folder, **policy)

    def new_cluster(self):
        with pytest.MonkeyPatch.context() as patched:
            patched.setenv("PYTHONPATH", str(self.days.parent), prepend=os.pathsep)
            return self._start_cluster(nodes=1)

    def go_to(self, day):
        os.truncate(self.days, day)

    def ends(self, model=None):
        """In days."""
        sites = self.admin.sites(model or self.model)
        return {site.name: site.expires_at and round((site.expires_at - self.began) / DAY) for site in sites}

    def me(self, token):
        return request(self.cluster.url, "GET", "/v1/me", token)

    def command(self, *words, token=None):
        return run([*map(str, words), "--url", self.cluster.url, "--token", token or self.cluster.admin_token])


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
        [model] = request(programme.cluster.url, "GET", "/v1/backup", programme.cluster.admin_token).json["models"]
        return len(model["expiry"]), len(model["ended"])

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
        assert facts() == (2, 0)
    with pytest.raises(Refused, match="expired"):
        off.latest()
    for lifetime in (None, "10d"):
        programme.admin.set_policy(programme.model, token_lifetime=lifetime)
        assert off.latest().version == 0
    programme.admin.rotate_token(programme.model, "a")
    assert facts() == (1, 1)


def test_sites_that_were_enrolled_together_renew_apart():
    policy, hashes = Policy(token_lifetime_s=32 * DAY), [token_hash(str(number)) for number in range(6229)]
    sites = [Put(f"site/m/{each}", encode(Enrolment(each, expires_at=32 * DAY))) for each in hashes]
    view = as_view([], [Put("policy/m", encode(policy)), Put("expiry/m/terms", encode(expiry.Terms("k"))), *sites])

    def day_of(site):
        return next(day for day in range(32) if expiry.renewal_due(view, view.models["m"], site, 32 * DAY, day * DAY))

    days = Counter(map(day_of, hashes))
    assert sorted(days) == [5, 6, 7, 8] and max(days.values()) < 1.1 * len(hashes) / 4
