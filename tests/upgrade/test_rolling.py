"""A cluster is upgraded host by host, while sites train."""

import json
import os
import signal
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from exactmerge import Admin, Unavailable
from exactmerge.deploy import processes
from exactmerge.deploy.local import down
from tests.ops.tools import ROOT, request, until
from tests.upgrade.earlier import RANKS
from tests.upgrade.releases import LAST, SHARDED, built, needs_history

pytestmark = needs_history


class Hosts:
    """Of a local cluster that some release has started. Host N has node N and, with etcd, member N."""

    def __init__(self, folder, release, ledger):
        self.folder, self.work = folder / "cluster", folder / "load"
        command = [sys.executable, "-m", "exactmerge", "up", "--dir", self.folder, "--ledger", ledger, "--json"]
        started = json.loads(subprocess.check_output(command, env=release, timeout=120))
        self.nodes, self.members = started["nodes"], started["ledger"]
        self.work.mkdir()
        (self.work / "checked").touch()
        urls = ",".join(node["url"] for node in self.nodes)
        command = [sys.executable, "-m", "tests.upgrade.load", self.work, urls, started["admin_token"]]
        self.admin = Admin(urls.split(","), started["admin_token"])
        self.load = subprocess.Popen(command, env=release, cwd=ROOT)

    def upgrade(self, host):
        services = [(self.nodes[host], "node", "node.toml")]
        services += [(member, "ledger-member", "ledger.toml") for member in self.members[host : host + 1]]
        pid_files = [self.folder / "run" / f"{service['name']}.pid" for service, *_ in services]
        for pid_file in pid_files:
            processes.stop([pid_file])
        for (service, command, config), pid_file in zip(services, pid_files, strict=True):
            words = [sys.executable, "-m", "exactmerge", command, "--config", f"{service['dir']}/{config}"]
            processes.start(words, Path(service["log"]), pid_file)
        for member in self.members[host : host + 1]:
            until(lambda url=member["url"]: '"true"' in said(url, "/health"), "the member to serve")

    def until_it_says(self, host, words):
        until(lambda: words in said(self.nodes[host]["url"], "/ready"), f"node {host} to say {words}")

    def go_on(self, rounds=2):
        def checked():
            assert self.load.poll() is None, "a call or a merge has failed"
            return len((self.work / "checked").read_text().split())

        goal = checked() + rounds
        until(lambda: checked() >= goal, "more rounds")


def said(url, path):
    try:
        return request(url, "GET", path).body.decode()
    except OSError:
        return ""


@contextmanager
def under_load(folder, release, ledger):
    try:
        hosts = Hosts(folder, release, ledger)
        with hosts.load:
            try:
                hosts.go_on()
                yield hosts
                (hosts.work / "stop").touch()
                assert hosts.load.wait(120) == 0
            finally:
                hosts.load.kill()
    finally:
        down(folder / "cluster")
    lines = [line for node in hosts.nodes for line in Path(node["log"]).read_text().splitlines()]
    # As 0.7.0 stops at the new format, its tasks can meet a view that it has applied only in part.
    of_0_7_0 = 'releases/e14ea7f/src/exactmerge/rounds/placement.py\\", line 33, in is_serving'
    assert not [line for line in lines if "Traceback" in line and of_0_7_0 not in line]


@pytest.mark.parametrize(("commit", "ledger"), [(SHARDED, "etcd"), (LAST, "sqlite"), (LAST, "etcd")])
def test_a_new_node_waits_for_the_older_ones_which_go_on_serving(tmp_path, commit, ledger):
    with under_load(tmp_path, built(commit), ledger) as hosts:
        hosts.upgrade(0)
        hosts.until_it_says(0, "upgrade 'node1', 'node2' too")
        assert "upgrade 'node1', 'node2' too" in Path(hosts.nodes[0]["log"]).read_text()
        hosts.go_on()
        hosts.upgrade(1)
        for host in (0, 1):
            hosts.until_it_says(host, "upgrade 'node2' too")
        (hosts.work / "training").touch()
        hosts.upgrade(2)
        for host in range(3):
            hosts.until_it_says(host, '"ready"')
        (hosts.work / "training").unlink()
        hosts.go_on()


def test_an_older_node_that_slept_through_the_upgrade_writes_nothing_when_it_wakes(tmp_path):
    with under_load(tmp_path, built(LAST), "etcd") as hosts:
        (hosts.work / "training").touch()
        sleeper = hosts.nodes[2]
        os.kill(sleeper["pid"], signal.SIGSTOP)
        try:
            for host in (0, 1):
                hosts.upgrade(host)
            for host in (0, 1):
                hosts.until_it_says(host, '"ready"')
        finally:
            os.kill(sleeper["pid"], signal.SIGCONT)
        with pytest.raises(Unavailable):
            Admin(sleeper["url"], hosts.admin.transport.token, patience_s=3).add_site("notes", "late")
        until(lambda: "upgrade exactmerge" in Path(sleeper["log"]).read_text(), "it to ask for its upgrade")
        hosts.upgrade(2)
        hosts.until_it_says(2, '"ready"')
        assert {each.name for each in hosts.admin.sites("notes")} == set(RANKS)
        (hosts.work / "training").unlink()
        hosts.go_on()


def test_a_release_with_the_same_formats_replaces_one_host_after_another_and_no_round_waits_for_the_last(tmp_path):
    with under_load(tmp_path, os.environ, "etcd") as hosts:
        for host in range(3):
            hosts.upgrade(host)
            hosts.until_it_says(host, '"ready"')
            hosts.go_on()
