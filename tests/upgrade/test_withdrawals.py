"""Withdrawals without ids, and payments that only a model has, hold after the upgrade and after a restore."""

import json
import shutil
import subprocess
import sys
from types import SimpleNamespace

import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import restore
from exactmerge.train.private import payments
from tests.client.common.carry import step
from tests.client.roles import auditor
from tests.upgrade.earlier import train
from tests.upgrade.releases import COUNTING, ROOT, built, needs_history, run_as
from tests.upgrade.withdrawing import PAID, pay

pytestmark = needs_history


class Opened:
    def __init__(self, cluster, folder, name):
        self.url, self.admin = cluster.url, Admin(cluster.url, cluster.admin_token)
        self.tokens = json.loads((folder / "tokens.json").read_text())
        self.workspaces = shutil.copytree(folder / "sites", folder / name, symlinks=True)

    def site(self, name, folder=None):
        (site := Site(self.url, self.tokens[name], self.workspaces / (folder or name))).follow()
        return site

    def counted(self):
        return {row.site for row in self.admin.round_report("new", 2).sites if not row.excluded}

    def restore(self, source):
        for model in self.admin.status().models:
            self.admin.delete_model(model.name, model.id)
        for model in restore(self.admin, source, ["old", "new"], accept_exposure=True).locked:
            self.admin.confirm_sites(model)

    def check_whole(self):
        assert self.counted() == {"plain", "early", "unheard"}
        for name in ("plain", "early", "late", "unheard"):
            self.site(name).latest()
        assert self.counted() == {"plain", "early"}
        assert not self.site("late").latest().drawn  # No pull can name its withdrawal, so it must not pay for a round.
        with pytest.raises(Refused):
            self.site("erased")
        self.check_private()
        assert self.admin.verify_log().lines

    def check_private(self):
        private = self.site("private")
        assert payments.standing(private).paid_before == PAID and private.latest().why_private

    def push(self, name):
        start = (site := self.site(name, f"{name}-anew")).pull(rank=4)
        trained = train(start, self.workspaces / "trained", (9, start.version, *name.encode()))
        return site.push(step(site, 0, trained), 10)


@pytest.mark.parametrize("ledger", ["sqlite", "etcd"])
def test_what_the_last_release_knew_of_withdrawals_and_payments_holds(start_cluster, tmp_path, monkeypatch, ledger):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    script = [sys.executable, "-m", "tests.upgrade.withdrawing", tmp_path, ledger]
    subprocess.run(script, env=built(COUNTING), cwd=ROOT, check=True, timeout=300)

    restored = Opened(start_cluster(nodes=1), tmp_path, "restored")
    restored.restore(tmp_path / "last")
    restored.check_whole()

    upgraded = Opened(start_cluster(dir=tmp_path / "cluster"), tmp_path, "upgraded")
    upgraded.check_whole()
    with pytest.raises(Refused, match="another copy"):  # No backup of that release has its charges.
        pay(upgraded.site("private"), PAID)
    upgraded.restore(tmp_path / "early")
    assert upgraded.counted() == {"plain", "early"}

    def as_before(name, *command):
        return run_as(built(COUNTING), upgraded.url, upgraded.tokens[name], *command)

    assert as_before("early", "withdraw", "--from", upgraded.workspaces / "early").returncode == 0
    assert upgraded.counted() == {"plain"}
    upgraded.push("early"), upgraded.push("unheard")
    upgraded.admin.close_round("new", wait=True, timeout=120)
    found = audit(auditor(upgraded.admin), "new", 2)
    assert found.verdict == "passed" and upgraded.counted() == {"plain", "early", "unheard"}

    assert upgraded.push("late").round == 3
    old = upgraded.workspaces / "of-the-last-release"
    assert as_before("early", "pull", "--rank", "4", "--out", old).returncode == 0
    trained = train(SimpleNamespace(adapter=old / "adapter"), tmp_path / "trained", 0)
    assert as_before("early", "push", trained, "--from", old, "--examples", "10").returncode == 0
    upgraded.admin.take_over_sites("old", "new")
    upgraded.check_private()
