"""Faults on the cluster of `exactmerge up`: three nodes and a SQLite ledger on one disk."""

import json
import shutil
import sqlite3
from contextlib import closing, suppress
from functools import partial
from urllib.parse import urlsplit

import psutil

from tests.drivers.disks import Disk
from tests.drivers.firewall import Firewall, drop
from tests.drivers.programs import run
from tests.independent.hosts import EXACTMERGE, prepare
from tests.independent.ledgers.trial import Trial

NODES = ("node0", "node1", "node2")


class OnSqlite(Trial):
    faults = (
        *("killed_node", "paused_node", "power_cut", "old_node", "empty_node", "old_ledger", "lost_ledger") * 2,
        *("needless_recovery", "recovery_of_a_working_ledger"),
    )

    def __init__(self, args):
        prepare(args.dir)
        self.disk = Disk(args.dir / "images" / "disk", args.dir / "disk")
        self.disk.attach()
        self.cluster, self.old = self.disk.mount / "demo", self.disk.mount / "old"
        told = json.loads(self.up())
        urls, given = [node["url"] for node in told["nodes"]], told["url"].split(",")
        load = args.load(args.dir / "load", urls, told["admin_token"], None, seed=args.seed, given=given)
        super().__init__(load, self.cluster)

    def run(self, names):
        """The disk goes with the run, so the nodes' logs are copied from it."""
        events = super().run(names)
        shutil.copytree(self.cluster / "logs", self.disk.mount.parent / "logs")
        return events

    def up(self):
        return run(*EXACTMERGE, "up", "--dir", self.cluster, "--json")

    def stop(self, nodes):
        """Returns their processes. This namespace has no others than the run's own."""
        configs = {str(self.cluster / node / "node.toml") for node in nodes}
        parents = [each for each in psutil.process_iter(["cmdline"]) if configs & set(each.info["cmdline"] or ())]
        if len(parents) < len(nodes):
            raise RuntimeError(f"not all of {nodes} are running")
        tell(parents, psutil.Process.suspend)
        family = [*parents, *(child for parent in parents for child in parent.children(recursive=True))]
        return tell(family, psutil.Process.suspend)

    def kill(self, nodes, first=lambda: None):
        family = self.stop(nodes)
        first()
        psutil.wait_procs(tell(family, psutil.Process.kill))

    def cut_power(self):
        self.counts["power cut"] += 1
        self.kill(NODES, self.disk.cut)
        self.disk.detach()

    def power_cut(self):
        self.at(self.cut_power)
        self.outage(1)
        self.disk.attach()
        self.up()

    def paused_node(self):
        self.counts["pause"] += 1
        family = []
        self.at(lambda: family.extend(self.stop([self.rng.choice(NODES)])))
        self.rounds("one node is paused")
        tell(family, psutil.Process.resume)

    def lose_node(self, how):
        self.counts[f"{how} node"] += 1
        node = self.rng.choice(NODES)
        data = self.cluster / node / "data"
        if how == "old":
            family = self.stop([node])
            shutil.copytree(data, self.old)
            tell(family, psutil.Process.resume)
            self.rounds("copied")
        self.at(partial(self.kill, [node]))
        if how != "killed":
            shutil.rmtree(data)
        if how == "old":
            self.old.rename(data)
        self.up()

    def killed_node(self):
        self.lose_node("killed")

    def old_node(self):
        self.lose_node("old")

    def empty_node(self):
        self.lose_node("empty")

    def paused_in_folds(self):
        def fault(config):
            family = self.stop([config.parent.name])
            self.rounds("one node is paused")
            tell(family, psutil.Process.resume)

        self.at_each_step(fault)

    def cut_off_in_folds(self):
        """Nothing reaches the node. It still has the ledger, which is a file."""

        def fault(config):
            port = urlsplit(self.load.urls[NODES.index(config.parent.name)]).port
            with Firewall([]).rules(drop(f"tcp {end} {port}" for end in ("sport", "dport"))):
                tell(self.stop([config.parent.name]), psutil.Process.resume)
                self.rounds("one node is cut off")

        self.at_each_step(fault)

    def power_cuts_in_folds(self):
        def fault(_):
            self.cut_power()
            self.disk.attach()
            self.up()
            self.rounds("booted")

        self.at_each_step(fault)

    def killed_in_folds(self, how=None, prepare=lambda: None):
        def fault(config):
            self.kill([config.parent.name])
            self.rounds("one node is away")
            if how:
                shutil.rmtree(config.parent / "data")
            if how == "old":
                (self.old / config.parent.name).rename(config.parent / "data")
            self.up()

        self.at_each_step(fault, prepare)

    def empty_disks_in_folds(self):
        self.killed_in_folds("empty")

    def old_disks_in_folds(self):
        def copy_all():
            shutil.rmtree(self.old, ignore_errors=True)
            family = self.stop(NODES)
            for node in NODES:
                shutil.copytree(self.cluster / node / "data", self.old / node)
            tell(family, psutil.Process.resume)

        self.killed_in_folds("old", lambda: self.at(copy_all, "published"))
        shutil.rmtree(self.old)

    def delete_ledger(self):
        for ending in ("", "-wal", "-shm"):
            (self.cluster / "ledger" / f"ledger.db{ending}").unlink(missing_ok=True)

    def lost_ledger(self):
        """Under running nodes."""
        self.counts["lost ledger"] += 1
        self.at(self.delete_ledger)
        self.recover()

    def old_ledger(self):
        self.counts["old ledger"] += 1
        ledger = self.cluster / "ledger" / "ledger.db"
        with closing(sqlite3.connect(ledger)) as source, closing(sqlite3.connect(self.old)) as copy:
            source.backup(copy)
        self.rounds("copied")
        self.at(partial(run, *EXACTMERGE, "down", "--dir", self.cluster))
        self.delete_ledger()
        self.old.rename(ledger)
        self.recover()

    def planted_loss(self):
        """The disk goes back by a few uploads. Nothing can survive that, so the judge must find the loss."""
        self.at(self.disk.snapshot, "published")
        self.at(self.cut_power, "uploading")
        self.disk.roll_back()
        self.disk.attach()
        self.up()


def tell(processes, action):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            action(process)
    return processes
