"""Times what people do to a cluster, through each interface, on three local nodes with and without TLS.

    python -m benchmarks.operations --dir /scratch --sizes tiny,135m,wide

Each repeat is a round with new adapters, and every pull and export is checked against a float64 sum in truth.py.
An operation's floor is the longer of two times, both measured first: sending its bytes over one loopback connection
and hashing them, and writing and syncing one copy of its files. It allows nothing for arithmetic. The floor of
start-up is that of Python itself. The larger sizes need 12 GB of disk.
"""

import argparse
import contextlib
import functools
import json
import logging
import os
import secrets
import shutil
import socket
import statistics
import subprocess
import sys
import tarfile
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

from benchmarks.flow import cpu_clock
from benchmarks.truth import RANK, SIZES, TARGETS, WEIGHTS, Truth, folder_bytes, require
from exactmerge import Admin, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore, verify
from exactmerge.deploy import local
from exactmerge.server.node.config import load_config

PROBE_BYTES = 256 << 20
WAYS = ("command", "Python", "HTTP")


def link_rate(tls):
    block = os.urandom(1 << 20)

    def send():
        plain = server.accept()[0]
        with tls.server_context().wrap_socket(plain, server_side=True) if tls else plain as link:
            for _ in range(PROBE_BYTES // len(block)):
                link.sendall(block)

    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as thread:
        thread.submit(send)
        plain = socket.create_connection(server.getsockname())
        with tls.client_context().wrap_socket(plain, server_hostname="127.0.0.1") if tls else plain as link:
            began, hasher = time.perf_counter(), blake3()
            while data := link.recv(len(block)):
                hasher.update(data)
            return PROBE_BYTES / (time.perf_counter() - began)


def disk_rate(folder):
    block = os.urandom(1 << 20)
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        began = time.perf_counter()
        file.writelines([block] * (PROBE_BYTES // len(block)))
        os.fsync(file.fileno())
        return PROBE_BYTES / (time.perf_counter() - began)


def output(*command, **options):
    return subprocess.run(list(map(str, command)), check=True, stdout=subprocess.PIPE, **options).stdout


class Operations:
    """One cluster. `times` gets (wall, client CPU, nodes' CPU, floor) for each operation and way."""

    def __init__(self, cluster, folder, truth, times):
        self.cluster, self.folder, self.truth, self.times = cluster, folder, truth, times
        self.admin = Admin(cluster.url, cluster.admin_token, ca=cluster.ca, progress=False)
        self.auditor_token = self.admin.add_admin(f"auditor-{secrets.token_hex(4)}", "auditor")
        self.auditor = Admin(cluster.url, self.auditor_token, ca=cluster.ca, progress=False)
        tls = load_config(Path(cluster.nodes[0].dir, "node.toml")).tls
        self.link = max(link_rate(tls) for _ in range(3))
        self.disk = max(disk_rate(folder) for _ in range(3))
        self.tokens, self._nodes_s = {}, cpu_clock(cluster)

    def _clocks(self):
        nodes_s = self._nodes_s()
        return np.array([time.perf_counter(), sum(os.times()[:4]), nodes_s])

    def timed(self, name, way, actions, sizes):
        """`sizes` gives the bytes sent and written, from the action's result."""
        began = self._clocks()
        result = actions[way]()
        spent, (sent, written) = self._clocks() - began, sizes(result)
        self.times[name, way].append((*spent, max(sent / self.link, written / self.disk)))
        return result

    def command(self, *words, token=None):
        settings = {"URL": self.cluster.url, "TOKEN": token or self.cluster.admin_token, "CA": self.cluster.ca or ""}
        environment = os.environ | {f"EXACTMERGE_{name}": value for name, value in settings.items()}
        return json.loads(output(sys.executable, "-m", "exactmerge", *words, "--json", env=environment))

    def curl(self, path, *options, token=None):
        trust = ["--cacert", self.cluster.ca] if self.cluster.ca else []
        url = f"{self.cluster.url.partition(',')[0]}/v1/models/m/{path}"
        bearer = f"Authorization: Bearer {token or self.tokens['HTTP']}"
        return output("curl", "-fsS", *trust, "-H", bearer, url, *options)

    def steer(self, name, way, words, call, path, body=None):
        """An admin's step, which moves no bytes to speak of. Returns its answer as JSON."""
        post = [] if body is None else ["--json", json.dumps(body)]
        actions = {
            "command": lambda: self.command("round", name, "m", *words),
            "Python": lambda: msgspec.to_builtins(call("m")),
            "HTTP": lambda: json.loads(self.curl(f"rounds/{path}", *post, token=self.cluster.admin_token) or "{}"),
        }
        return self.timed(name, way, actions, lambda _: (0, 0))

    def site(self, way, folder):
        return Site(self.cluster.url, self.tokens[way], folder, ca=self.cluster.ca, progress=False)

    def start_up(self):
        def wall_s(*words):
            began = time.perf_counter()
            output(sys.executable, *words)
            return time.perf_counter() - began

        def status():
            with Admin(self.cluster.url, self.cluster.admin_token, ca=self.cluster.ca) as admin:
                return msgspec.to_builtins(admin.status())

        for name, way, action in (
            ("--help", "command", lambda: wall_s("-m", "exactmerge", "--help")),
            ("import Site", "Python", lambda: wall_s("-c", "from exactmerge import Site")),
            ("status", "command", lambda: require(len(self.command("status")["nodes"]) == 3, "status")),
            ("status", "Python", lambda: require(len(status()["nodes"]) == 3, "status")),
        ):
            began = self._clocks()
            action()
            self.times[name, way].append((*(self._clocks() - began), wall_s("-c", "pass")))

    def create(self, way, name):
        base, targets = self.truth.folder, ",".join(TARGETS)
        actions = {
            "command": lambda: self.command("model", "create", name, "--base", base, "--targets", targets),
            "Python": lambda: self.admin.create_model(name, base, TARGETS),
        }
        self.timed("create", way, actions, lambda _: (self.truth.size, self.truth.size))
        require(self.admin.latest(name).version == 0, "the new model's version")

    def pull(self, name, way, folder, version):
        def by_command():
            return self.command("pull", "--rank", RANK, "--out", folder, token=self.tokens[way])["downloaded_bytes"]

        def by_python():
            with self.site(way, folder) as site:
                return site.pull(RANK).downloaded_bytes

        def by_http():
            self.curl(f"versions/{version}/pull.tar?rank={RANK}", "-o", archive)
            return archive.stat().st_size

        archive, actions = self.folder / "pull.tar", dict(zip(WAYS, (by_command, by_python, by_http), strict=True))
        self.timed(name, way, actions, lambda sent: (sent, self.truth.size))
        if way == "HTTP":
            with tarfile.open(archive) as tar:
                tar.extractall(folder, filter="data")
            archive.unlink()
        self.truth.check(folder / "base", folder / "adapter")

    def push(self, way, number):
        folder, trained = self.folder / way, self.folder / "trained"
        self.truth.train(folder / "adapter", trained, 1 / len(WAYS))

        def by_python():
            with self.site(way, folder) as site:
                return msgspec.to_builtins(site.push(trained, 100))

        form = ["-F", f"config=@{trained}/adapter_config.json", "-F", f"weights=@{trained}/{WEIGHTS}"]
        actions = {
            "command": lambda: self.command("push", trained, "--from", folder, "--examples", 100, token=token),
            "Python": by_python,
            "HTTP": lambda: json.loads(self.curl("adapters?examples=100", *form)),
        }
        token, size = self.tokens[way], folder_bytes(trained)
        require(self.timed("push", way, actions, lambda _: (size, size))["round"] == number, "the receipt")

    def export(self, way):
        out = self.folder / "export"
        actions = {
            "command": lambda: self.command("export", "m", "--out", out),
            "Python": lambda: self.admin.export("m", out),
        }
        self.timed("export", way, actions, lambda _: (self.truth.size + 8 * self.truth.entries, self.truth.size))
        self.truth.check(out)
        shutil.rmtree(out)

    def export_lora(self, way):
        out = self.folder / "export"
        actions = {
            "command": lambda: self.command("export", "m", "--out", out, "--lora", RANK),
            "Python": lambda: self.admin.export("m", out, lora=RANK),
        }
        self.timed("export --lora", way, actions, lambda _: (8 * self.truth.entries, (out / WEIGHTS).stat().st_size))
        self.truth.check_lora(out)
        shutil.rmtree(out)

    def backups(self, way):
        """A new backup, a run that finds nothing new, a check, and a restore in the model's place."""
        out, status = self.folder / "backup", self.admin.model_status("m")
        for name, words, call in (
            ("backup", ["backup", "--out", out], lambda: back_up(self.auditor, out)),
            ("backup again", ["backup", "--out", out], lambda: back_up(self.auditor, out)),
            ("check backup", ["restore", "--from", out, "--check"], lambda: verify(out)),
            ("restore", ["restore", "--from", out], lambda: restore(self.admin, out)),
        ):
            if name == "restore":
                self.admin.delete_model("m", status.id)
            actions = {
                "command": functools.partial(
                    self.command, *words, token=None if name == "restore" else self.auditor_token
                ),
                "Python": lambda call=call: msgspec.structs.asdict(call()),
            }
            summary = self.timed(name, way, actions, lambda summary: (summary["bytes"], summary["moved_bytes"]))
            require(summary["manifests"] == {"m": self.admin.latest("m").manifest}, name)
        shutil.rmtree(out)
        self.settle()

    def review(self, way):
        """A round of two sites is held, merged again without one of them, and approved."""
        admin, trained, number = self.admin, self.folder / "trained", self.admin.latest("m").version + 1
        for name, share in zip(WAYS[:2], (0, 1), strict=True):
            with self.site(name, self.folder / name) as site:
                self.truth.train(site.pull(RANK).adapter, trained, share)
                site.push(trained, 100)
        steer = functools.partial(self.steer, way=way)
        report = steer("report", words=[], call=admin.round_report, path=f"{number}/report")
        require(len(report["sites"]) == 2, "the report")
        close = functools.partial(admin.close_round, wait=True)
        require(steer("close", words=["--wait"], call=close, path=f"{number}/close?wait=50", body={})["held"], "close")
        exclude = functools.partial(admin.exclude, sites=WAYS[:1], round=number)
        words = [WAYS[0], "--round", number]
        steer("exclude", words=words, call=exclude, path=f"{number}/exclude", body={"sites": WAYS[:1]})
        close("m", number)
        approved = steer("approve", words=[], call=admin.approve, path=f"{number}/approve", body={})
        require(approved["published"], "the approval")
        self.settle()

    def rollback(self, way):
        to = self.admin.latest("m").version - 1
        call = functools.partial(self.admin.rollback, version=to, round=to + 2)
        words = ["--to", to, "--round", to + 2]
        self.steer("rollback", way, words, call, f"{to + 2}/rollback?wait=50", {"version": to})
        self.admin.close_round("m", to + 2, wait=True)
        require(self.admin.round_report("m", to + 2).restores == to, "the rollback")

    def audit(self, way, number):
        actions = {
            "command": lambda: self.command("audit", "m", token=self.auditor_token)["verdict"],
            "Python": lambda: audit(self.auditor, "m").verdict,
        }
        # For each entry: this version's residual and base and the original, then the last version's two.
        sent = self.truth.entries * (12 if number == 1 else 22) + len(WAYS) * folder_bytes(self.folder / "trained")
        require(self.timed("audit", way, actions, lambda _: (sent, 0)) == "passed", "the audit")

    def settle(self):
        """The third copies of the last step would otherwise count against the next."""
        while self.admin.status().blobs_short_of_copies:
            time.sleep(0.2)

    def creations(self, repeats):
        for repeat in range(repeats):
            self.start_up()
            for way in WAYS[:2]:
                self.create(way, f"{way}-{repeat}")
                self.settle()

    def rounds(self, repeats):
        self.admin.create_model("m", self.truth.folder, TARGETS, keep_versions=max(2, repeats), allow_unverified=True)
        self.tokens = self.admin.add_sites("m", WAYS)
        spare = self.folder / "spare"
        for way in WAYS:
            with self.site(way, self.folder / way) as site:
                site.pull(RANK)
        shutil.copytree(self.folder / "Python", self.folder / "behind", symlinks=True)
        for number in range(1, repeats + 1):
            for way in WAYS:
                self.push(way, number)
            self.admin.close_round("m", wait=True)
            self.settle()
            for way in WAYS[:2] if number % 2 else WAYS[1::-1]:  # The first to ask finds the nodes' caches cold.
                self.pull("new version", way, self.folder / way, number)
                self.pull("first pull", way, spare, number)
                shutil.rmtree(spare)
                self.export(way)
                self.export_lora(way)
                self.audit(way, number)
            shutil.rmtree(self.folder / "HTTP")
            self.pull("first pull", "HTTP", self.folder / "HTTP", number)
        for way in WAYS:
            shutil.rmtree(self.folder / way)
        for way in WAYS[:2] * repeats:
            shutil.copytree(self.folder / "behind", spare, symlinks=True)
            self.pull(f"catch up {repeats}", way, spare, repeats)
            shutil.rmtree(spare)

    def steering(self, repeats):
        self.admin.create_model(
            "m", self.truth.folder, TARGETS, keep_versions=2, min_sites=1, hold=True, allow_unverified=True
        )
        self.tokens = self.admin.add_sites("m", WAYS[:2])
        for way in WAYS * repeats:
            self.review(way)
        for way in WAYS[:2] * repeats:
            self.backups(way)
        self.admin.export("m", self.folder / "export")
        self.truth.check(self.folder / "export")
        for way in WAYS * repeats:
            self.rollback(way)


def measure(size, tls, args):
    times = defaultdict(list)
    for phase in args.phases.split(","):  # A cluster each, so that it takes less disk.
        with contextlib.ExitStack() as stack:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.dir)))
            truth = Truth(folder / "checkpoint", SIZES[size])
            stack.callback(functools.partial(local.down, folder / "cluster"))
            cluster = local.up(folder / "cluster", nodes=3, tls=tls, settings={"threads": args.threads})
            operations = Operations(cluster, folder, truth, times)
            stack.enter_context(operations.admin)
            getattr(operations, phase)(args.repeats)
    print(
        f"\n{size}, {'TLS' if tls else 'no TLS'}: {truth.size / 1e6:.1f} MB, link {operations.link / 1e6:.0f} MB/s, "
        f"disk {operations.disk / 1e6:.0f} MB/s, load {os.getloadavg()[0]:.0f}\n"
        f"{'seconds':23} median   worst   floor  client CPU  nodes' CPU"
    )
    for (name, way), runs in sorted(times.items()):
        wall, client, nodes, floor = map(statistics.median, zip(*runs, strict=True))
        print(f"{name:14}{way:8}{wall:8.3f}{max(runs)[0]:8.3f}{floor:8.3f}{client:12.2f}{nodes:12.2f}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", help="for the cluster and the sites")
    parser.add_argument("--sizes", default=",".join(SIZES))
    parser.add_argument("--phases", default="creations,rounds,steering")
    parser.add_argument("--tls", choices=("no", "yes", "both"), default="both")
    parser.add_argument("--threads", type=int, default=2, help="of each node")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)  # Restores and rollbacks warn the admin.
    for chosen in arguments.sizes.split(","):
        for secure in {"no": [False], "yes": [True], "both": [False, True]}[arguments.tls]:
            measure(chosen, secure, arguments)
