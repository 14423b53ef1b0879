"""What earlier releases stored opens whole, and rounds go on. Each release is built from the repository's history."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from exactmerge import Admin, Site
from exactmerge.client import files
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore, verify
from tests.client.federation import contents, distance, weights, with_adapter
from tests.upgrade.earlier import EXAMPLES, RANKS, train

ROOT = Path(__file__).parents[2]
RELEASES = {"9e8d54a": "sqlite", "b617721": "etcd"}  # All formats 1; and 0.3.0, with ledger and backup 2.


def built(commit):
    """The environment in which Python runs that commit."""
    folder = ROOT / "build" / "releases" / commit
    folder.mkdir(parents=True, exist_ok=True)
    with files.locked(folder / "lock"):
        if not (folder / "built").exists():
            source = subprocess.check_output(["git", "archive", commit], cwd=ROOT)
            subprocess.run(["tar", "-x"], input=source, cwd=folder, check=True)
            subprocess.run([sys.executable, "setup.py", "-q", "build_ext", "--inplace"], cwd=folder, check=True)
            (folder / "built").touch()
    return os.environ | {"PYTHONPATH": str(folder / "src")}


def moved_by(folder, base, name):
    """The weights that a site trained, from the start that it still holds, less that start."""
    start = with_adapter(base, folder / name / "adapter")
    return {key: value - start[key] for key, value in with_adapter(base, folder / f"{name}-trained").items()}


def go_on(cluster, model, folder):
    admin, tokens = Admin(cluster.url, cluster.admin_token), json.loads((folder / "tokens.json").read_text())
    sites = {name: Site(cluster.url, token, folder / name) for name, token in tokens.items()}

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
    assert not audit(admin, model, 3).problems  # A backup lacks the uploads that would complete it.

    counted = "ab" if model == "merged" else "abc"
    updates = {name: moved_by(folder, folder / "base", name) for name in counted}
    if model == "open":
        assert sites["a"].push(folder / "a-trained", EXAMPLES["a"]).round == 4  # A repeat, which counts once.
        assert sites["c"].push(folder / "c-trained", EXAMPLES["c"]).round == 4
        assert sites["d"].pull(rank=RANKS["d"]).version == 3
        admin.close_round(model)
    assert sites["a"].wait(after=3, timeout=120) == 4
    before, after, total = exported(3), exported(4), sum(EXAMPLES[name] for name in counted)
    for key in before:
        mean = sum(EXAMPLES[name] * updates[name][key] for name in counted) / total
        assert np.linalg.norm(after[key] - before[key] - mean) <= 1e-6 * np.linalg.norm(mean)

    for version in (4, 5):
        assert audit(admin, model, version).verdict == "passed"
        for number, (name, start) in enumerate(list(check_starts(version))):
            sites[name].push(train(start, folder / "trained", (version, number)), EXAMPLES[name])
        admin.close_round(model, wait=True, timeout=120)
    version = sites["b"].fetch().published
    assert {result.update for result in version.manifest.matrices} == {("head_patch", "patch")}

    admin.rollback(model, 2)
    assert sites["a"].wait(after=6, timeout=120) == 7
    assert distance(exported(7), weights(folder / "version-2")) == 0
    assert len(list(check_starts(7))) == len(sites)


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="a source archive lacks the earlier releases")
@pytest.mark.parametrize(("commit", "ledger"), RELEASES.items())
def test_a_cluster_a_backup_and_workspaces_go_on_from_mid_round(start_cluster, tmp_path, commit, ledger):
    earlier = built(commit)
    script = [sys.executable, "-m", "tests.upgrade.earlier", tmp_path, ledger]
    subprocess.run(script, env=earlier, cwd=ROOT, check=True, timeout=300)
    for model in ("open", "merged"):
        shutil.copytree(tmp_path / model, tmp_path / "copy" / model, symlinks=True)
    assert verify(tmp_path / "backup").versions == {"open": 3, "merged": 3}

    upgraded, restored = start_cluster(dir=tmp_path / "cluster"), start_cluster()
    restore(Admin(restored.url, restored.admin_token), tmp_path / "backup")
    for model in ("open", "merged"):
        go_on(upgraded, model, tmp_path / model)
        go_on(restored, model, tmp_path / "copy" / model)
    assert back_up(Admin(upgraded.url, upgraded.admin_token), tmp_path / "backup").versions == {"open": 7, "merged": 7}

    token = json.loads((tmp_path / "open" / "tokens.json").read_text())["a"]
    pull = [
        sys.executable,
        "-m",
        "exactmerge",
        "pull",
        "--url",
        upgraded.url,
        "--token",
        token,
        "--out",
        tmp_path / "x",
    ]
    refused = subprocess.run(pull, env=earlier, capture_output=True, text=True, timeout=120)
    assert refused.returncode and "upgrade exactmerge" in refused.stderr
