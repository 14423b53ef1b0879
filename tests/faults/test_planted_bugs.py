"""The checker can fail: each bug that patches.py plants in the nodes breaks the rule that it should."""

from dataclasses import replace

import pytest

from tests.drivers.programs import wait_until
from tests.faults.checker import Traffic, check
from tests.faults.cluster import Cluster
from tests.faults.workload import DEADLINE_S, Shape, Target, Workload


@pytest.mark.parametrize(
    ("bug", "rule"),
    [
        ("no_duplicate_check", "counted twice"),
        ("publish_past_a_stuck_matrix", "inexact"),
        ("record_a_short_set", "inexact"),
        ("stale_newest_version", "stale version"),
    ],
)
def test_the_ordinary_workload_shows_a_bug(tmp_path, bug, rule):
    with Cluster(tmp_path, patch=bug) as cluster:
        load = Workload(Target(cluster.urls, cluster.token), tmp_path, Shape(sites=4))

        def caught():
            so_far = replace(load.record, versions=list(load.record.versions))
            return rule in {violation.rule for violation in check(so_far, Traffic())}

        with load:
            assert wait_until(caught, DEADLINE_S, 1)


@pytest.mark.parametrize(
    ("bug", "rules"), [("acknowledge_before_the_copy", {"acknowledged but lost"}), (None, set())], ids=["bug", "sound"]
)
def test_losing_a_disk_just_after_its_receipt_shows_an_early_acknowledgement(tmp_path, script, bug, rules):
    with Cluster(tmp_path, patch=bug) as cluster:
        run = script(cluster)
        run.upload(run.sites[1:])
        assert wait_until(lambda: all(cluster.whole_copies(blob) == 3 for blob in cluster.blob_names()), DEADLINE_S)
        site, gateway = run.sites[0], cluster.nodes[2]
        site.client = site.connect([gateway.url])
        gateway.order("trap", "after_reply 1 kill")
        run.upload([site])
        assert wait_until(lambda: gateway.sprung, DEADLINE_S)
        cluster.empty_disk(gateway)
        cluster.wait_until_ready()
        run.admin.close_round(run.model, 1)

        def published():
            # The round is helped past a lost upload, and the record is not told that the loss is excused.
            status = run.admin.model_status(run.model)
            if status.lost:
                run.load.call("operator", "drop", run.admin.drop, run.model, status.lost, 1)
            return status.version == 1

        assert wait_until(published, DEADLINE_S, 0.5)
        run.publish(1)
        assert {violation.rule for violation in run.violations()} == rules
