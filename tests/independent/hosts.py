"""Hosts on one machine, each with its own network namespace and ext4 disk.

All of it lives inside private network, mount and process namespaces, so the kernel removes every process, link,
mount and loop device when the check ends, however it ends.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
EXACTMERGE = [sys.executable, "-m", "exactmerge"]
PROGRAMS = {"ledger": "ledger-member", "node": "node"}
PUBLIC_NAME = "merge.example.org"
FS_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def run(*command, **options):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout[-1500:]}{result.stderr[-1500:]}")
    return result.stdout


class Disk:
    def __init__(self, image, mount):
        self.image, self.mount = image, mount
        mount.mkdir(parents=True)
        self.erase()

    def erase(self):
        self.image.unlink(missing_ok=True)
        run("mkfs.ext4", "-q", "-J", "size=16", self.image, "8G")

    def attach(self):
        # Without these options ext4 would save some files that nobody synced.
        run("mount", "-o", "loop,noauto_da_alloc,commit=600,noinit_itable", self.image, self.mount)

    def cut(self):
        """Drop whatever has not been synced."""
        if not self.mount.is_mount():
            raise RuntimeError(f"{self.mount} is not this disk's mount")
        descriptor = os.open(self.mount, os.O_RDONLY)
        fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)

    def detach(self):
        deadline = time.monotonic() + 20
        while subprocess.run(["umount", self.mount], capture_output=True).returncode:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{self.mount} stays busy")
            time.sleep(0.05)

    def prove_cut(self):
        self.attach()
        with open(self.mount / "synced", "wb", buffering=0) as file:
            file.write(b"kept")
            os.fsync(file.fileno())
        (self.mount / "unsynced").write_bytes(b"lost")
        self.cut()
        self.detach()
        self.attach()
        found = {path.name: path.read_bytes() for path in self.mount.iterdir() if path.is_file()}
        self.detach()
        if found != {"synced": b"kept"}:
            raise RuntimeError(f"a power cut must leave only the synced file, but left {found}")


class Host:
    """Its programs are restarted a second after they exit, as the service files ask."""

    def __init__(self, folder, letter, number):
        self.letter, self.name, self.address = letter, f"{letter}.example.org", f"192.0.2.{number}"
        self.url, self.folder = f"https://{self.name}:7420", folder / letter
        self.settings = self.folder / "etc"
        self.disk = Disk(folder / "images" / letter, self.folder / "disk")
        self.programs, self.exits, self.lock = {}, [], threading.RLock()
        run("ip", "netns", "add", letter)
        run("ip", "link", "add", "name", f"to-{letter}", "type", "veth", "peer", "name", "eth0", "netns", letter)
        run("ip", "link", "set", "dev", f"to-{letter}", "master", "hub")
        run("ip", "-n", letter, "address", "add", f"{self.address}/24", "dev", "eth0")
        for device in ("lo", "eth0"):
            run("ip", "-n", letter, "link", "set", "dev", device, "up")
        # So that transfers and merges last long enough for a fault to land inside them.
        run(
            "tc",
            "qdisc",
            "add",
            "dev",
            f"to-{letter}",
            "root",
            "tbf",
            "rate",
            "100mbit",
            "burst",
            "32k",
            "latency",
            "1s",
        )
        # Unlike `ip netns exec`, this takes no copy of the mounts, which would keep other hosts' disks attached.
        self.enter = ["nsenter", f"--net=/run/netns/{letter}"]
        threading.Thread(target=self.supervise, daemon=True).start()

    def supervise(self):
        while True:
            time.sleep(1)
            with self.lock:
                for program, process in self.programs.items():
                    if process.poll() is not None:
                        self.exits.append(f"{self.name}'s {program} exited with {process.returncode}")
                        self.start(program)

    def start(self, program, *options):
        config = self.settings / f"{program}.toml"
        if config.exists():
            with self.lock, open(self.folder / f"{program}.log", "ab") as log:
                command = [*self.enter, *EXACTMERGE, PROGRAMS[program], "--config", config, *options]
                # In the caller's session, a paused program would be hung up on when the caller's shell exits.
                self.programs[program] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def kill_node(self):
        with self.lock:
            process = self.programs.pop("node")
            process.kill()
            process.wait()

    def signal(self, number):
        """Only this host's programs and their children are in its namespace."""
        namespace = os.stat(f"/run/netns/{self.letter}").st_ino
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == namespace:
                    os.kill(int(pid), number)

    def kill(self):
        with self.lock:
            self.signal(signal.SIGKILL)
            for process in self.programs.values():
                process.wait()
            self.signal(signal.SIGKILL)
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

    def deafen(self, others):
        """Drop what the others send to this host. An empty list heals."""
        rules = "".join(f"ip saddr {other.address} drop; " for other in others)
        table = f"table ip cut {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
        run(*self.enter, "nft", "-f", "-", input=f"flush ruleset\n{table}\n")


def cut_power(hosts):
    for host in hosts:
        host.signal(signal.SIGSTOP)
    for host in hosts:
        host.disk.cut()
    for host in hosts:
        host.link("down")  # First, so that no peer is told that its connections have closed.
        host.kill()
    for host in hosts:
        host.disk.detach()


def build(folder, letters, spare=""):
    """The hosts, switched off, and the `cluster/` folder that the deployment page makes for them."""
    if os.getppid() != 1 or os.getpid() > 9:
        raise RuntimeError("this must run in namespaces of its own: use the `local` command")
    (folder / "images").mkdir(parents=True)
    for mount in ("/run", folder / "images"):
        run("mount", "-t", "tmpfs", "none", mount)
    run("ip", "link", "add", "name", "hub", "type", "bridge")
    run("ip", "address", "add", "192.0.2.1/24", "dev", "hub")
    for device in ("lo", "hub"):
        run("ip", "link", "set", "dev", device, "up")
    Disk(folder / "images" / "proof", folder / "proof").prove_cut()
    hosts = [Host(folder, letter, 11 + i) for i, letter in enumerate(letters + spare)]
    names = ["127.0.0.1 localhost", f"192.0.2.1 {PUBLIC_NAME}", *(f"{host.address} {host.name}" for host in hosts)]
    (folder / "names").write_text("\n".join(names) + "\n")
    run("mount", "--bind", folder / "names", Path("/etc/hosts"))
    cluster = folder / "cluster"
    founders = hosts[: len(letters)]
    places = [f"{host.name},data={host.disk.mount}" for host in founders]
    run(*EXACTMERGE, "cluster", "init", "--dir", cluster, *places, "--public-name", PUBLIC_NAME)
    for host in founders:
        host.install(cluster)
    return hosts, cluster
