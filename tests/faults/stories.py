"""Faults aimed at the moments that a random schedule seldom hits. The checker judges each story's record.

They need the namespaces that `network.isolated` gives.
"""

import os
import random
import shutil
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from exactmerge.client.admin.backup import restore
from tests.drivers import programs
from tests.drivers.programs import wait_until
from tests.faults import checker
from tests.faults.archivist import Archivist
from tests.faults.cluster import Cluster
from tests.faults.nemesis import FAULTS, Nemesis
from tests.faults.network import Network
from tests.faults.record import Pulled
from tests.faults.script import Script
from tests.faults.stewards import FAIR_REFUSALS, Steward
from tests.faults.workload import DEADLINE_S, Shape

LATE_S = 3.0  # for a node that has thawed to act on what it holds
LEASE_OVER_S = 5.0


class Story(Script):
    """Four sites that train every matrix, on a model of the story's own."""

    def __init__(self, cluster: Cluster, links: Network, folder: Path) -> None:
        policy = {"keep_versions": 3, "keep_uploads": 0}
        super().__init__(cluster, folder, Shape(model=folder.name, sites=4, layers=0, width=16, policy=policy), 4)
        self.cluster, self.record, self.first = cluster, self.load.record, cluster.nodes[0]
        self.nemesis = Nemesis(cluster, links, self.record, random.Random(0))
        self.steward, self.archivist = Steward(self.load, "admin"), Archivist(self.load)
        self.steward.admin = self.load.admin(DEADLINE_S, cluster.urls[1:])
        self.load.allow(FAIR_REFUSALS | {"pull": {"restored"}})
        for site in self.sites:
            site.settings = {"rank": 2, "alpha": 4}

    def admin_of_first(self):
        """It has learnt the other nodes from the first, and turns to them once that one is silent."""
        admin = self.load.admin(DEADLINE_S, [self.first.url])
        admin.status()
        return admin

    def start_empty(self, backup: Path) -> None:
        """Lose every disk, and restore."""
        self.cluster.kill()
        for server in self.cluster.servers:
            shutil.rmtree(server.data)
        self.cluster.revive()
        self.cluster.found()
        self.cluster.wait_until_ready()
        with mock.patch.dict(os.environ, XDG_STATE_HOME=str(backup.with_name("state of a new machine"))):
            locked = restore(admin := self.load.admin(DEADLINE_S), backup, accept_exposure=True).locked
        for model in locked:
            admin.confirm_sites(model)

    def copy_of_backup(self) -> Path:
        self.archivist.back_up()
        return shutil.copytree(self.archivist.folder / "backup", self.load.folder / "older")

    def refusal_while_a_node_holds_the_upload(self) -> None:
        site = self.sites[0]
        site.client = site.connect([self.first.url])
        self.insist(site.pull)
        site.train()
        self.first.order("trap", "before_accept 1 hold")
        with ThreadPoolExecutor() as pool:
            pushing = pool.submit(self.insist, lambda: site.push().outcome != "unknown")
            assert wait_until(lambda: self.first.sprung, DEADLINE_S)
            self.steward.cap(site.site, 1)
            pushing.result()
        self.steward.cap(site.site, None)
        self.first.order("trap", None)
        time.sleep(LATE_S)
        (self.first.folder / "sprung").unlink()
        self.upload(self.sites[1:])
        self.publish(1)

    def rollback_left_at_a_frozen_node(self) -> None:
        self.round(1)
        self.round(2)
        late, nodes = Steward(self.load, "late"), self.cluster.nodes
        late.admin = self.admin_of_first()
        for node in nodes:  # So that the round is still under way when the first node wakes.
            node.order("trap", "before_result 1 stall")
        with self.nemesis.frozen(self.first):
            late.roll_back(3, 0, discard=False)
            self.steward.roll_back(3, 1, discard=False)
        time.sleep(LATE_S)
        for node in nodes:
            node.order("trap", None)
        self.await_rollback(3)

    def enrolment_left_at_a_frozen_node(self) -> None:
        archivist = Archivist(self.load, self.steward.admin)
        archivist.create()
        archivist.admin = self.admin_of_first()
        with self.nemesis.frozen(self.first):
            archivist.tokens = {"late": archivist.enrol("late")}
            archivist.admin = self.steward.admin
            archivist.delete()
            archivist.create()
        time.sleep(LATE_S)
        archivist.delete()

    def push_after_a_discard(self) -> None:
        self.upload()
        self.steward.roll_back(1, 0, discard=True)
        self.sites[0].push()
        self.await_rollback(1)
        self.sites[1].push()

    def cap_after_the_upload(self) -> None:
        self.upload()
        self.steward.cap("site0", 1)
        self.insist(self.sites[1].pull)
        if self.load.close_round("admin", self.admin, 1)[0].outcome == "refused":
            self.steward.change(("exclude", 1), frozenset(["site0"]), self.admin.exclude, ["site0"], 1)
        self.publish(1)

    def approval_without_a_quorum(self) -> None:
        self.steward.change(("hold",), True, self.admin.set_policy, hold=True)
        self.upload()
        self.admin.close_round(self.model, 1, wait=True, timeout=DEADLINE_S)
        alone = Steward(self.load, "alone")
        alone.admin = self.load.admin(urls=[self.first.url])
        with self.nemesis.down(self.cluster.nodes[1:]), self.record.outage():
            alone.change(("approve", 1), None, alone.admin.approve, 1)
        self.cluster.wait_until_ready()
        self.steward.change(("approve", 1), None, self.admin.approve, 1)
        self.publish(1)

    def data_folder_emptied_under_a_node(self) -> None:
        self.round(1)
        with FAULTS["empty_running_disk"](self.nemesis):
            if not wait_until(self.nemesis.repaired, DEADLINE_S, 0.25):
                self.record.complain("repair", f"not done in time: {len(self.nemesis.harmed_blobs)} blobs")
                self.cluster.empty_disk(self.nemesis.harmed_node)

    def backup_while_the_holders_are_down(self) -> None:
        self.upload(self.sites[:1])
        blob = next(name for name in self.cluster.blob_names() if name.endswith(self.record.pushes[-1].receipt.upload))
        assert wait_until(lambda: self.cluster.whole_copies(blob) == 3, DEADLINE_S)
        self.archivist.back_up()
        holders = [node for node in self.cluster.nodes if (node.data / "blobs" / blob).exists()]
        with self.record.storm(), self.nemesis.down(holders):
            time.sleep(LEASE_OVER_S)
            self.archivist.back_up()
        self.cluster.wait_until_ready()
        self.upload(self.sites[1:])
        self.publish(1)

    def backup_after_a_deletion(self) -> None:
        self.archivist.create()
        self.archivist.back_up()
        self.archivist.delete()
        self.archivist.back_up()

    def restore_beside_another_model(self) -> None:
        self.round(1)
        self.archivist.create()
        self.archivist.upload("a")
        self.archivist.back_up()
        self.archivist.delete()
        for round in range(2, 7):  # The other model's version in the backup expires.
            self.round(round)
        if self.archivist.restore():
            self.archivist.delete()

    def backup_of_an_older_state(self) -> None:
        older = self.copy_of_backup()
        self.upload()
        self.archivist.back_up()
        self.record.pushes.clear()  # The restore takes those back.
        self.start_empty(older)
        self.archivist.back_up(history=1)

    def version_made_anew_after_a_restore(self) -> None:
        older, watcher = self.copy_of_backup(), self.sites.pop()
        for is_first in (True, False):
            self.record.pushes.clear()  # The restore takes back the first time round.
            self.upload()
            self.admin.close_round(self.model, 1, wait=True, timeout=DEADLINE_S)
            if start := watcher.call("pull", watcher.client.pull, rank=2)[1]:
                self.record.pulled.append(Pulled(watcher.name, self.model, start.version, start.stamp.manifest))
            if is_first:
                for site in self.sites:  # Or each would send its upload again, and the version would be the same.
                    for name in (outbox := site.client.workspace.outbox).names(1):
                        outbox.discard(1, name)
                self.start_empty(older)
        self.publish(1)

    def ledger_from_before_the_kept_versions(self) -> None:
        self.round(1)
        with programs.paused(self.cluster.members):
            for member in self.cluster.members:
                programs.run("cp", "-a", "--sparse=always", member.data, member.folder / "earlier")
        for round in range(2, 7):
            self.round(round)
        self.insist(self.sites[0].pull)
        assert wait_until(lambda: not [name for name in self.cluster.blob_names() if ".2." in name], DEADLINE_S)
        time.sleep(LATE_S)
        self.cluster.kill()
        for member in self.cluster.members:
            shutil.rmtree(member.data)
            (member.folder / "earlier").rename(member.data)
            member.start()
        for node in self.cluster.nodes:
            node.start()
        self.cluster.recover("--accept-exposure")
        self.cluster.wait_until_ready()
        self.admin.confirm_sites(self.model)
        call, latest = self.load.call("admin", "latest", self.steward.admin.latest, self.model)
        self.load.saw(call, latest.version, latest.manifest)
        self.round(7)


STORIES = {
    story.__name__: story
    for story in (
        Story.refusal_while_a_node_holds_the_upload,
        Story.rollback_left_at_a_frozen_node,
        Story.enrolment_left_at_a_frozen_node,
        Story.push_after_a_discard,
        Story.cap_after_the_upload,
        Story.approval_without_a_quorum,
        Story.data_folder_emptied_under_a_node,
        Story.backup_while_the_holders_are_down,
        Story.backup_after_a_deletion,
        Story.restore_beside_another_model,
        Story.backup_of_an_older_state,
        Story.version_made_anew_after_a_restore,
        Story.ledger_from_before_the_kept_versions,
    )
}


def run(folder: Path, names: list[str]) -> dict[str, list[str]]:
    """The rules that each story broke."""
    cluster, found = Cluster(folder, nodes=5, own_groups=True), {}
    links = Network(server.endpoint.group for server in cluster.servers)
    with cluster:
        for name in names:
            story, began = Story(cluster, links, folder / name), time.monotonic()
            story.insist(lambda story=story: story.load.export_next(story.admin))
            try:
                STORIES[name](story)
            except Exception:
                story.record.complain("story", traceback.format_exc(-3))
            violations = checker.check(story.record, checker.Traffic(0, 0, 0, 0))
            found[name] = sorted({violation.rule for violation in violations})
            print(f"{name}: {found[name] or 'passed'} in {time.monotonic() - began:.0f} s", flush=True)
            for violation in violations[:3]:
                print(f"    {violation.rule}: {violation.detail}", flush=True)
            story.load.admin(DEADLINE_S).delete_model(name, story.admin.model_status(name).id)
    return found
