"""What earlier releases stored opens whole, and rounds go on."""

import json
import shutil
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from exactmerge import Admin, Refused, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, prune, restore, snapshots, verify
from exactmerge.deploy.local import down
from exactmerge.formats.upload import COUNTED
from tests.client.federation import Federation, contents, distance, make_base, weights, with_adapter
from tests.client.roles import auditor
from tests.upgrade.earlier import EXAMPLES, EXCLUDED, LEDGERS, RANKS, TOLERANCE, sent_by, train
from tests.upgrade.releases import (
    COUNTING,
    FOLDED,
    LAST,
    ROOT,
    ROUNDING,
    SHARDED,
    UNFOLDED,
    UNSHARDED,
    built,
    needs_history,
    run_as,
)

SINCE_ROUNDING = (ROUNDING, "2ad6f79", UNSHARDED, SHARDED, LAST, UNFOLDED, FOLDED, COUNTING)
# The first has all formats at 1, and the second is 0.3.0, with ledger and backup 2.
STORED = [(commit, ledger) for commit in ("9e8d54a", "b617721", *SINCE_ROUNDING) for ledger in LEDGERS]

pytestmark = needs_history


def moved_by(folder, base, name):
    """The weights that a site trained, from the start that it still holds, less that start."""
    start = with_adapter(base, folder / name / "adapter")
    return {key: value - start[key] for key, value in with_adapter(base, folder / f"{name}-trained").items()}


def go_on(cluster, model, folder):
    admin, tokens = Admin(cluster.url, cluster.admin_token), json.loads((folder / "tokens.json").read_text())
    sites = {name: Site(cluster.url, tokens[name], folder / name) for name in RANKS}

    def exported(version):
        admin.export(model, folder / "export", version=version, dtype="float64")
        return weights(folder / "export")

    def check_starts(version):
        exact = exported(version)
        for name, site in sites.items():
            start = site.pull(rank=RANKS[name])
            new = Site(cluster.url, tokens[name], folder / f"new-{version}").pull(rank=RANKS[name])
            assert start.version == version and contents(start.base) == contents(new.base)
            assert distance(with_adapter(start.base, start.adapter), exact) < 2.0**-7
            yield name, start

    for version in range(4):
        assert distance(exported(version), weights(folder / f"version-{version}")) == 0
    lora = admin.export(model, folder / "lora", version=2, lora=256).folder
    assert distance(with_adapter(folder / "version-0", lora), weights(folder / "version-2")) < 1e-7
    assert not audit(auditor(admin), model, 3).problems  # A backup lacks the uploads that would complete it.

    assert admin.verify_log().lines and "root" in {line.actor for line in admin.log() if line.action == "create_model"}
    assert [each.version for each in admin.site_history(model, "a").versions][:3] == [1, 2, 3]

    admin.set_policy(model, allow_unverified=True)  # No trainer makes these adapters.
    admin.set_policy(model, accept_exposure=True)  # One site has the top ranks, so its rounds now wait for that.
    counted = "ab" if model == "merged" else "abc"
    updates = {name: moved_by(folder, folder / "base", name) for name in counted}
    if model != "merged":
        assert sites["a"].push(folder / "a-trained", EXAMPLES["a"]).round == 4  # A repeat, which counts once.
        assert sites["c"].push(folder / "c-trained", EXAMPLES["c"]).round == 4
        assert sites["d"].pull(rank=RANKS["d"]).version == 3
        if model == "rounded":
            tags, sent = sent_by(sites["c"], folder / "c")
            assert tags == {COUNTED} and distance(updates["c"], sent) < 1.2 * TOLERANCE
            sent = {"c": sent} | {name: dict(np.load(folder / f"{name}-sent.npz")) for name in "ab"}
            updates = {name: updates[name] | sent[name] for name in counted}
            with pytest.raises(Refused) as refusal:
                Site(cluster.url, tokens[EXCLUDED], folder / "excluded").push(folder / "excluded-trained", 1000)
            assert refusal.value.code == "set_aside"
        admin.close_round(model)
    assert sites["a"].wait(after=3, timeout=120) == 4
    before, after, total = exported(3), exported(4), sum(EXAMPLES[name] for name in counted)
    for key in before:
        mean = sum(EXAMPLES[name] * updates[name][key] for name in counted) / total
        assert np.linalg.norm(after[key] - before[key] - mean) <= 1e-6 * np.linalg.norm(mean)

    for version in (4, 5):
        assert audit(auditor(admin), model, version).verdict == "passed"
        for number, (name, start) in enumerate(list(check_starts(version))):
            sites[name].push(train(start, folder / "trained", (version, number)), EXAMPLES[name])
        admin.close_round(model, wait=True, timeout=120)
    version = sites["b"].fetch().published
    assert {result.update for result in version.manifest.shards} == {("head_patch", "patch")}

    admin.rollback(model, 2)
    assert sites["a"].wait(after=6, timeout=120) == 7
    assert distance(exported(7), weights(folder / "version-2")) == 0
    assert len(list(check_starts(7))) == len(sites)


@pytest.mark.parametrize(("commit", "ledger"), STORED)
def test_a_cluster_a_backup_and_workspaces_go_on_from_mid_round(start_cluster, tmp_path, commit, ledger):
    earlier, models = built(commit), ["open", "merged", *["rounded"] * (commit in SINCE_ROUNDING)]
    script = [sys.executable, "-m", "tests.upgrade.earlier", tmp_path, ledger, *models]
    subprocess.run(script, env=earlier, cwd=ROOT, check=True, timeout=300)
    for model in models:
        shutil.copytree(tmp_path / model, tmp_path / "copy" / model, symlinks=True)
    assert verify(tmp_path / "backup").versions == dict.fromkeys(models, 3)

    upgraded, restored = start_cluster(dir=tmp_path / "cluster"), start_cluster()
    admin, folder = Admin(restored.url, restored.admin_token), tmp_path / "backup"
    assert sorted(restore(admin, folder, accept_exposure=True).locked) == sorted(models)
    for model in models:
        admin.confirm_sites(model)
        go_on(upgraded, model, tmp_path / model)
        go_on(restored, model, tmp_path / "copy" / model)

    ((first, _),) = snapshots(folder)
    for cluster, out in ((restored, shutil.copytree(folder, tmp_path / "second")), (upgraded, folder)):
        added = back_up(admin := Admin(cluster.url, cluster.admin_token), out)
        assert added.versions == dict.fromkeys(models, 7) and added.moved_bytes < added.bytes
        assert restore(admin, out, accept_exposure=True).snapshot == added.snapshot
        assert verify(out, first).versions == dict.fromkeys(models, 3)
        has_recorded_descent = cluster is restored or commit in (SHARDED, LAST, UNFOLDED, FOLDED, COUNTING)
        assert (first in prune(out, keep=1).kept) != has_recorded_descent

    if commit in SINCE_ROUNDING:
        refused = run_as(earlier, upgraded.url, upgraded.admin_token, "backup", "--out", tmp_path / "x")
    else:
        token = json.loads((tmp_path / "open" / "tokens.json").read_text())["a"]
        refused = run_as(earlier, upgraded.url, token, "pull", "--out", tmp_path / "x")
    assert refused.returncode and "upgrade exactmerge" in refused.stderr
    refused = run_as(earlier, upgraded.url, upgraded.admin_token, "restore", "--from", folder, "--check")
    assert refused.returncode and "upgrade exactmerge" in refused.stderr


@pytest.mark.parametrize("commit", [SHARDED, LAST])
def test_sites_of_an_earlier_release_go_on_beside_new_ones(cluster, tmp_path, commit):
    last, federation = built(commit), Federation(cluster, tmp_path)
    new, token = federation.site("new"), federation.admin.add_site(federation.model, "old")
    work = tmp_path / "old"

    def as_old(*command):
        done = run_as(last, cluster.url, token, *command)
        assert done.returncode == 0, done.stderr

    for tolerance in (0.0, TOLERANCE):
        federation.admin.set_policy(federation.model, upload_tolerance=tolerance)
        as_old("pull", "--rank", "8", "--out", work)
        start = new.pull(rank=8)
        assert contents(start.base) == contents(work / "base")
        new.push(federation.train(start), examples=10)
        trained = federation.train(SimpleNamespace(adapter=work / "adapter"))
        as_old("push", trained, "--from", work, "--examples", "20")
        federation.close()
        assert audit(auditor(federation.admin), federation.model).verdict == "passed"
    as_old("pull", "--rank", "8", "--out", work)
    assert contents(new.pull(rank=8).base) == contents(work / "base")
    refused = run_as(last, cluster.url, auditor(federation.admin).transport.token, "audit", federation.model)
    assert refused.returncode and "upgrade exactmerge" in refused.stderr


@pytest.mark.parametrize("commit", [SHARDED, LAST])
def test_an_admin_of_an_earlier_release_creates_a_model_that_new_sites_train(cluster, tmp_path, commit):
    options = (commit, "--base", make_base(tmp_path / "base"), "--min-sites", "1")
    created = run_as(built(commit), cluster.url, cluster.admin_token, "model", "create", *options)
    assert created.returncode == 0, created.stderr
    admin = Admin(cluster.url, cluster.admin_token)
    site = Site(cluster.url, admin.add_site(commit, "a"), tmp_path / "a")
    site.push(train(site.pull(rank=8), tmp_path / "trained", 0), examples=10, assume_start=True)
    admin.close_round(commit, wait=True, timeout=120)
    assert audit(auditor(admin), commit).verdict == "passed"


def test_an_earlier_cluster_refuses_a_new_sites_upload_whose_cover_it_would_not_heed(tmp_path):
    folder = tmp_path / "cluster"
    command = [sys.executable, "-m", "exactmerge", "up", "--dir", folder, "--nodes", "1", "--json"]
    try:
        started = json.loads(subprocess.check_output(command, env=built(LAST), timeout=120))
        url, token = started["url"], started["admin_token"]
        base = make_base(tmp_path / "base")
        run_as(built(LAST), url, token, "model", "create", "notes", "--base", base).check_returncode()
        site = Site(url, Admin(url, token).add_site("notes", "a"), tmp_path / "a")
        with pytest.raises(Refused, match=r"format 4.*upgrade exactmerge"):
            site.push(train(site.pull(rank=8), tmp_path / "trained", 0), examples=10, assume_start=True)
    finally:
        down(folder)
