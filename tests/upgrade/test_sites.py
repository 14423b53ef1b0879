"""What the last release knew of its sites holds after the upgrade, and after a restore of what that release saved.

Only public calls are used, so that the ledger may change its form under these tests.
"""

import json
import shutil
import subprocess
import sys

import numpy as np
import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from tests.client.federation import weights, with_adapter
from tests.client.roles import auditor
from tests.upgrade.earlier import train
from tests.upgrade.eventful import CAP, EXAMPLES, LOSSES
from tests.upgrade.releases import LAST, ROOT, built, needs_history

pytestmark = needs_history

UNTOUCHED = dict.fromkeys(("moved", "moved-capped", "plain", "capped", "private"), "new")
HOMES = UNTOUCHED | {"rotated": "new", "moved-rotated": "new", "renewed": "timed", "fresh": "timed"}
LISTED = {"revoked", "moved-revoked"} | {name for name, home in HOMES.items() if home == "new"}


class Upgraded:
    def __init__(self, cluster, folder, workspaces, state):
        self.state = state  # Its sites' own, since one cluster does not heed the other's renewals.
        self.url, self.admin = cluster.url, Admin(cluster.url, cluster.admin_token)
        self.tokens, self.workspaces = json.loads((folder / "tokens.json").read_text()), workspaces

    def site(self, name):
        with pytest.MonkeyPatch.context() as patches:
            patches.setenv("XDG_STATE_HOME", str(self.state))
            (site := Site(self.url, self.tokens[name], self.workspaces / name)).follow()
        return site

    def home(self, name):
        """The model at which the token works."""
        try:
            (site := self.site(name)).latest()
        except Refused:
            return None
        return site.model

    def check_tokens(self, working=HOMES):
        """Those of the HOMES that are not named may have been given out after the snapshot."""
        expected = dict.fromkeys(self.tokens.keys() - HOMES.keys()) | working
        assert {name: self.home(name) for name in expected} == expected

    def check_limits(self):
        sites = {each.name: each for each in self.admin.sites("new")}
        assert {name for name, each in sites.items() if each.max_examples == CAP} == {"capped", "moved-capped"}
        assert {name for name in UNTOUCHED if self.site(name).settings().get("epsilon") == 3} == {"private"}

    def check_whole(self):
        self.check_tokens()
        self.check_limits()
        sites = {each.name: each for each in self.admin.sites("new")}
        assert sites.keys() >= LISTED and not sites.keys() & {"erased", "moved-erased"}
        assert {name for name in LISTED if sites[name].revoked} == {"revoked", "moved-revoked"}
        assert {each.name: each.moved_to for each in self.admin.sites("old")}["moved"] == "new"
        assert {each.name for each in self.admin.sites("timed") if each.expired} == {"expired"}
        scores = {each.site: each.metrics["loss"] for each in self.admin.scores("new", version=1)}
        assert scores == {name: loss for name, loss in LOSSES.items() if name != "erased"}
        assert [each.version for each in self.admin.site_history("new", "moved").versions] == [1]
        assert {row.site for row in self.admin.round_report("new", 2).sites} == {"moved", "rotated"}
        assert self.admin.verify_log().lines

    def fill_round(self):
        """From the workspaces of the last release. The first is a repeat, which counts once."""
        for name in ("moved", "plain"):
            assert self.site(name).push(self.workspaces / f"{name}-trained", EXAMPLES).round == 2
        capped = train(self.site("moved-capped").pull(rank=4), self.workspaces / "moved-capped-trained", 0)
        with pytest.raises(Refused, match=str(CAP)):
            self.site("moved-capped").push(capped, EXAMPLES)
        assert {row.site for row in self.admin.round_report("new", 2).sites} == {"moved", "rotated", "plain"}

    def restore(self, source, *models):
        for model in self.admin.status().models:
            if model.name in models:
                self.admin.delete_model(model.name, model.id)
        for model in restore(self.admin, source, models).locked:
            self.admin.confirm_sites(model)


def check_merge(upgraded, folder):
    upgraded.admin.close_round("new", wait=True, timeout=120)
    before, after = (
        weights(upgraded.admin.export("new", folder / f"v{n}", version=n, dtype="float64").folder) for n in (1, 2)
    )
    starts, ends = (
        [with_adapter(folder / "base", upgraded.workspaces / (name + end)) for name in ("moved", "rotated", "plain")]
        for end in ("/adapter", "-trained")
    )
    for key in before:
        mean = np.mean([end[key] - start[key] for start, end in zip(starts, ends, strict=True)], axis=0)
        assert np.linalg.norm(after[key] - before[key] - mean) <= 1e-6 * np.linalg.norm(mean)
    assert audit(auditor(upgraded.admin), "new", 2).verdict == "passed"


@pytest.mark.parametrize("ledger", ["sqlite", "etcd"])
def test_ended_tokens_stay_ended_and_other_sites_go_on(start_cluster, tmp_path, monkeypatch, ledger):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    script = [sys.executable, "-m", "tests.upgrade.eventful", tmp_path, ledger]
    subprocess.run(script, env=built(LAST), cwd=ROOT, check=True, timeout=300)

    copy = shutil.copytree(tmp_path / "sites", tmp_path / "copy", symlinks=True)
    restored = Upgraded(start_cluster(nodes=1), tmp_path, copy, shutil.copytree(state, tmp_path / "copied-state"))
    restored.restore(tmp_path / "last")
    restored.check_whole()
    restored.fill_round()

    upgraded = Upgraded(start_cluster(dir=tmp_path / "cluster"), tmp_path, tmp_path / "sites", state)
    upgraded.check_whole()
    upgraded.fill_round()
    check_merge(upgraded, tmp_path)

    back_up(auditor(upgraded.admin), tmp_path / "own")
    upgraded.restore(tmp_path / "own", "new", "timed")
    upgraded.check_tokens()

    for cluster in (upgraded, restored):  # Each goes back to before tokens moved or ended, and limits were tightened.
        cluster.restore(tmp_path / "unmoved", "old")
        cluster.check_tokens()
        cluster.restore(tmp_path / "early", "new")
        cluster.workspaces = tmp_path / "fresh"  # A folder that has seen a later version waits for it.
        cluster.check_tokens(UNTOUCHED)
        cluster.check_limits()
