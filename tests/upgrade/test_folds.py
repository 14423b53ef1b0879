"""A model of an earlier release gains folds, with the product's own defaults."""

import subprocess
import sys

import numpy as np
import pytest

from exactmerge import Admin, Site
from exactmerge.client.admin.audit import audit
from tests.client.federation import Federation, contents, distance, weights, with_adapter
from tests.client.roles import auditor
from tests.drivers.folded import Folded
from tests.faults.cluster import Cluster
from tests.upgrade.earlier import train
from tests.upgrade.releases import FOLDED, LAST, ROOT, UNFOLDED, UNSHARDED, built, needs_history, run_as

pytestmark = needs_history


STOPS = [[UNSHARDED], [LAST], [UNFOLDED], [FOLDED], [FOLDED, "before_folding"], [FOLDED, "before_exact_manifest"]]


@pytest.mark.parametrize("stop", STOPS, ids="-".join)
def test_its_rounds_are_deferred_and_an_old_site_starts_right_or_is_told_to_upgrade(start_cluster, tmp_path, stop):
    commit, *step = stop
    earlier, script = built(commit), [sys.executable, "-m", "tests.upgrade.large", tmp_path, *step]
    subprocess.run(script, env=earlier, cwd=ROOT, check=True, timeout=300)
    cluster, token = start_cluster(dir=tmp_path / "cluster", nodes=1), (tmp_path / "token").read_text()
    admin, site = Admin(cluster.url, cluster.admin_token), Site(cluster.url, token, tmp_path / "a")

    def exported():
        return weights(admin.export("m", tmp_path / "export", dtype="float64").folder)

    for version in (3, 4):
        before, start = exported(), site.pull(rank=8)
        trained = train(start, tmp_path / "trained", version)
        began, ended = (with_adapter(start.base, adapter) for adapter in (start.adapter, trained))
        site.push(trained, 10, assume_start=True)
        admin.close_round("m", wait=True, timeout=120)
        assert site.fetch().published.manifest.deferred
        for key, after in exported().items():
            update = ended[key] - began[key]
            assert np.linalg.norm(after - before[key] - update) <= 1e-6 * np.linalg.norm(update)

    start, new = site.pull(rank=8), Site(cluster.url, token, tmp_path / "new").pull(rank=8)
    assert contents(start.base) == contents(new.base)
    assert distance(with_adapter(start.base, start.adapter), exported()) < 2.0**-7
    old = run_as(earlier, cluster.url, token, "pull", "--rank", "8", "--out", tmp_path / "old")
    if commit == FOLDED:
        assert old.returncode == 0 and contents(tmp_path / "old" / "base") == contents(start.base)
    else:
        assert old.returncode and "upgrade exactmerge" in old.stderr and not (tmp_path / "old" / "base").exists()


def test_a_site_of_an_earlier_release_is_told_to_upgrade_by_a_version_with_a_spill(tmp_path):
    """It looks at the manifest's format last, so nothing else in that may fail to parse."""
    (folder := tmp_path / "cluster").mkdir()
    with Cluster(folder, nodes=1, patch="fold_small_matrices") as cluster:
        model = Folded(cluster.urls, cluster.token, tmp_path)
        for _ in range(3):
            model.round()
        assert any(result.spill.size for result in model.manifest().shards)
        for commit in (UNSHARDED, LAST, UNFOLDED):
            refused = run_as(built(commit), cluster.urls[0], model.tokens["a"], "pull", "--out", tmp_path / "old")
            assert refused.returncode and "upgrade exactmerge" in refused.stderr


def test_after_long_rounds_patches_are_guided_and_a_site_of_the_last_release_is_told_to_upgrade(cluster, tmp_path):
    """The larger matrix is cut, so its tiles find the guide's basis in another shard."""
    federation = Federation(cluster, tmp_path, width=1536, max_rank=8, tile_weights=768 * 1536)
    sites, old = [federation.site(name) for name in "abc"], tmp_path / "old"

    def pulled_by_the_last_release():
        return run_as(built(FOLDED), cluster.url, federation.tokens["a"], "pull", "--rank", "8", "--out", old)

    for _ in range(3):
        assert pulled_by_the_last_release().returncode == 0
        held = contents(old / "base")
        for site in sites:
            site.push(federation.train(site.pull(rank=8), 7e-3), examples=10, assume_start=True)
        federation.close()
    manifest = sites[0].fetch().published.manifest
    assert [result.has_guide for result in manifest.shards if result.deferred] == [True] * 4
    start, new = sites[0].pull(rank=8), federation.site(folder="new").pull(rank=8)
    assert contents(start.base) == contents(new.base) and start.downloaded_bytes < new.downloaded_bytes / 10
    assert audit(auditor(federation.admin), federation.model).verdict == "passed"
    refused = pulled_by_the_last_release()
    assert refused.returncode and "upgrade exactmerge" in refused.stderr and contents(old / "base") == held
