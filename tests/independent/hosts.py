"""Hosts on one machine, each with its own network namespace, ext4 disk and /dev/shm.

All of it lives inside private network, mount and process namespaces, so the kernel removes every process, link,
mount and loop device when the check ends, however it ends.
"""

import os
import shutil
import sys
import threading
import time
from pathlib import Path

from tests.drivers import programs
from tests.drivers.disks import Disk, mount_in_memory
from tests.drivers.firewall import Firewall, drop
from tests.drivers.programs import Program, run

EXACTMERGE = [sys.executable, "-m", "exactmerge"]
PROGRAMS = {"ledger": "ledger-member", "node": "node"}
PUBLIC_NAME = "merge.example.org"
# Its copy of the mounts follows the original, so it keeps no other host's disk attached.
WITH_MEMORY = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"']


class Host:
    """Its programs are restarted a second after they exit, as the service files ask."""

    def __init__(self, folder, letter, number):
        self.letter, self.name, self.address = letter, f"{letter}.example.org", f"192.0.2.{number}"
        self.url, self.folder = f"https://{self.name}:7420", folder / letter
        self.settings = self.folder / "etc"
        self.disk = Disk(folder / "images" / letter, self.folder / "disk")
        self.memory = folder / "images" / f"{letter}-memory"
        self.memory.mkdir()
        self.programs, self.exits, self.lock = {}, [], threading.RLock()
        run("ip", "netns", "add", letter)
        run("ip", "link", "add", "name", f"to-{letter}", "type", "veth", "peer", "name", "eth0", "netns", letter)
        run("ip", "link", "set", "dev", f"to-{letter}", "master", "hub")
        run("ip", "-n", letter, "address", "add", f"{self.address}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            run("ip", "-n", letter, "link", "set", "dev", device, "up")
        # So that transfers and merges last long enough for a fault to land inside them.
        self.pace()
        # Unlike `ip netns exec`, this takes no copy of the mounts, which would keep other hosts' disks attached.
        self.enter = ["nsenter", f"--net=/run/netns/{letter}"]
        self.firewall = Firewall(self.enter)
        threading.Thread(target=self.supervise, daemon=True).start()

    def pace(self, rate="100mbit"):
        """Of the link, each way."""
        limit = ["root", "tbf", "rate", rate, "burst", "32k", "latency", "1s"]
        run("tc", "qdisc", "replace", "dev", f"to-{self.letter}", *limit)
        run("tc", "-n", self.letter, "qdisc", "replace", "dev", "eth0", *limit)

    def supervise(self):
        while True:
            time.sleep(1)
            with self.lock:
                for name, program in self.programs.items():
                    if not program.running:
                        self.exits.append(f"{self.name}'s {name} exited with {program.process.returncode}")
                        program.start()

    def start(self, name, *options):
        config = self.settings / f"{name}.toml"
        if config.exists():
            with self.lock:
                command = [*self.enter, *WITH_MEMORY, self.memory, *EXACTMERGE, PROGRAMS[name], "--config", config]
                # In the caller's session, a paused program would be hung up on when the caller's shell exits.
                self.programs[name] = Program(command, self.folder / f"{name}.log", start_new_session=True)
                self.programs[name].start(*options)

    def kill_program(self, name):
        with self.lock:
            self.programs.pop(name).kill()

    def kill(self):
        with self.lock:
            programs.kill(programs_of([self]))
            self.programs = {}

    def link(self, state):
        run("ip", "link", "set", "dev", f"to-{self.letter}", state)

    def boot(self):
        self.disk.attach()
        self.link("up")
        self.start_all()

    def start_all(self):
        for program in PROGRAMS:
            self.start(program)

    def install(self, cluster):
        shutil.rmtree(self.settings, ignore_errors=True)
        shutil.copytree(cluster / "hosts" / self.name, self.settings)

    def found(self):
        run(*self.enter, *EXACTMERGE, "cluster", "found", "--config", self.settings / "ledger.toml")

    def is_rejoining(self):
        """Whether its ledger member has lost its data and cannot vote yet, by the log, as an operator would tell."""
        log = self.folder / "ledger.log"
        text = log.read_text() if log.exists() else ""
        return max(text.rfind("rejoin:"), text.rfind("has no data")) > text.rfind("serving as voter")

    def deaf_to(self, others):
        return self.firewall.rules(drop(f"ip saddr {other.address}" for other in others))


def programs_of(hosts):
    return [program for host in hosts for program in host.programs.values()]


def cut_power(hosts):
    programs.stop(programs_of(hosts))
    for host in hosts:
        host.disk.cut()
    for host in hosts:
        host.link("down")  # First, so that no peer is told that its connections have closed.
        host.kill()
    for host in hosts:
        host.disk.detach()
        shutil.rmtree(host.memory)
        host.memory.mkdir()


def prepare(folder):
    if os.getppid() != 1 or os.getpid() > 9:
        raise RuntimeError("this must run in namespaces of its own: use the `local` command")
    (folder / "images").mkdir(parents=True)
    run("mount", "--make-rshared", "/")
    for mount in (Path("/run"), folder / "images"):
        mount_in_memory(mount)
    run("ip", "link", "add", "name", "hub", "type", "bridge")
    run("ip", "address", "add", "192.0.2.1/24", "dev", "hub")
    for device in ("lo", "hub"):
        run("ip", "link", "set", "dev", device, "up")
    Disk(folder / "images" / "proof", folder / "proof").prove_cut()


def build(folder, letters, spare="", seats=""):
    """The hosts, switched off, and the `cluster/` folder that the deployment page makes for them."""
    prepare(folder)
    hosts = [Host(folder, letter, 11 + i) for i, letter in enumerate(letters + spare)]
    names = ["127.0.0.1 localhost", f"192.0.2.1 {PUBLIC_NAME}", *(f"{host.address} {host.name}" for host in hosts)]
    (folder / "names").write_text("\n".join(names) + "\n")
    run("mount", "--bind", folder / "names", Path("/etc/hosts"))
    cluster = folder / "cluster"
    founders = hosts[: len(letters)]
    places = [f"{host.name},data={host.disk.mount}" for host in founders]
    places += [f"--ledger-host={host.name}" for host in founders if host.letter in seats]
    run(*EXACTMERGE, "cluster", "init", "--dir", cluster, *places, "--public-name", PUBLIC_NAME)
    for host in founders:
        host.install(cluster)
    return hosts, cluster
