"""How long one slow node holds the uploads of a round. Needs root, iproute2, etcd, a C compiler and five cores.

    python benchmarks/slow_node.py cores:0.5 [--rounds 3] [--nodes 4] [--program OTHER/bin/exactmerge] [-- OPTIONS]

The trouble is `cores`, `disk`, `link` or `none`, and the share of its speed that the last node keeps. It begins 2 s
into each timed round, and ends with that round. Each node has a core, a network namespace behind a shaped link, and
a modelled disk over a folder in memory. The load takes over half of each core and link, so that half is too little.
On a machine that is much slower or faster, give other `--sites`: the healthy nodes must keep up with their links.
"""

import argparse
import json
import os
import re
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import psutil

SITES_A_NODE = 32
LOAD = "--rank 32 --matrices 448 --width 256 --links clinic --upload-tolerance 0"
USUAL = "--model m --code-ahead --pulls 0 --full-checks 0 --keep-uploads 0 --keep-versions 2 --timeout 4m"
LINK_MBIT, DISK_MB_S = 1500, 600
TROUBLE_AFTER_S, STUTTER_S = 2.0, 0.05


def run(command: str) -> None:
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


class Host:
    """A network namespace on the switch, with some cores and a disk."""

    def __init__(self, stack: ExitStack, folder: Path, switch: str, number: int, cores: list[int]) -> None:
        self.name, self.address, self.cores = f"h{number}", f"10.231.0.{number}", cores
        self._stack, self._folder, self._switch, self._space = stack, folder, switch, f"{switch}-{number}"
        self.disk = folder / f"{self.name}.disk"
        self.disk.write_bytes(bytes(16))
        run(f"ip netns add {self._space}")
        stack.callback(run, f"ip netns del {self._space}")
        run(f"ip -n {switch} link add {self.name} mtu 9000 type veth peer name eth0 mtu 9000 netns {self._space}")
        run(f"ip -n {switch} link set {self.name} master switch up")
        for step in (f"address add {self.address}/24 dev eth0", "link set eth0 up", "link set lo up"):
            run(f"ip -n {self._space} {step}")

    def set_link(self, mbit: float) -> None:
        for space, device in ((self._space, "eth0"), (self._switch, self.name)):
            run(f"tc -n {space} qdisc replace dev {device} root tbf rate {mbit}mbit burst 256k latency 50ms")

    def set_disk(self, mb_s: float) -> None:
        with self.disk.open("r+b") as file:
            file.write(struct.pack("q", int(1e6 * mb_s)))

    def start(self, command: str, cores: list[int] | None = None, piped: bool = False, **env: str) -> subprocess.Popen:
        with (self._folder / f"{self.name}.log").open("a") as log:
            process = subprocess.Popen(
                f"ip netns exec {self._space} taskset -c {','.join(map(str, cores or self.cores))} {command}".split(),
                env=os.environ | env,
                stdout=log,
                stderr=subprocess.PIPE if piped else log,
                text=True,
                start_new_session=True,
            )
        self._stack.callback(end, process)
        return process


def family(process: subprocess.Popen) -> list[psutil.Process]:
    return [first := psutil.Process(process.pid), *first.children(recursive=True)]


def end(process: subprocess.Popen) -> None:
    if process.poll() is None:
        for member in family(process):
            with suppress(psutil.NoSuchProcess):
                member.kill()
        process.wait()


def pin(process: subprocess.Popen, cores: list[int]) -> None:
    for thread in (thread for member in family(process) for thread in member.threads()):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


def stutter(node: subprocess.Popen, share: float, over: threading.Event) -> None:
    """As a crowded host does to a virtual machine: its threads' own clocks show nothing of it."""
    members = family(node)
    while not over.is_set():
        for sign, seconds in ((signal.SIGSTOP, (1 - share) * STUTTER_S), (signal.SIGCONT, share * STUTTER_S)):
            for member in members:
                os.kill(member.pid, sign)
            time.sleep(seconds)


def trouble(args: argparse.Namespace, host: Host, node: subprocess.Popen, over: threading.Event) -> None:
    kind, _, share = args.trouble.partition(":")
    if kind == "cores":
        stutter(node, float(share), over)
    elif kind != "none":
        change, usual = {"link": (host.set_link, args.link_mbit), "disk": (host.set_disk, args.disk_mb_s)}[kind]
        change(float(share) * usual)
        over.wait()
        change(usual)


@contextmanager
def cluster(args: argparse.Namespace, folder: Path) -> Iterator[tuple[list[Host], Host, subprocess.Popen]]:
    """The nodes' hosts, the load's, and the last node."""
    cores, switch, program = sorted(os.sched_getaffinity(0)), f"slow{os.getpid()}", args.program
    with ExitStack() as stack:
        run(f"ip netns add {switch}")
        stack.callback(run, f"ip netns del {switch}")
        run(f"ip -n {switch} link add switch up type bridge")
        hosts = [Host(stack, folder, switch, n + 1, [cores[n]]) for n in range(args.nodes)]
        load = Host(stack, folder, switch, args.nodes + 1, cores[args.nodes :])
        run(f"cc -O2 -shared -fPIC -o {folder}/slow_disk.so {Path(__file__).with_name('slow_disk.c')}")
        listed = " ".join(f"{host.address},name={host.name},data={folder}/{host.name}" for host in hosts)
        run(f"{program} cluster init --dir {folder}/cluster {listed}")
        settings = folder / "cluster/hosts"
        for host in hosts[:3]:
            host.start(f"{program} ledger-member --config {settings}/{host.name}/ledger.toml")
        for host in hosts:
            host.set_link(args.link_mbit)
            host.set_disk(args.disk_mb_s)
            modelled = {"LD_PRELOAD": f"{folder}/slow_disk.so", "SLOW_DISK": str(host.disk)}
            node = host.start(f"{program} node --config {settings}/{host.name}/node.toml", **modelled)
        assert not hosts[0].start(f"{program} cluster found --config {settings}/h1/ledger.toml").wait()
        os.environ["EXACTMERGE_TOKEN"] = (folder / "cluster/admin-token").read_text().strip()
        os.environ["EXACTMERGE_CA"] = ca = str(folder / "cluster/ca.pem")
        for host in hosts:
            retrying = "--retry 60 --retry-delay 1 --retry-all-errors"
            assert not load.start(f"curl -sf {retrying} --cacert {ca} https://{host.address}:7420/ready").wait()
        os.sched_setaffinity(0, load.cores)
        yield hosts, load, node


def report(record: dict) -> float:
    """Prints one round, and returns its last receipt over the median node's."""
    began, sites = record["started_at"], [site for load in record["loads"] for site in load["sites"]]
    done = (call for site in sites for call in site["calls"] if (call["kind"], call["outcome"]) == ("upload", "done"))
    last_s = max(call["ended"] for call in done) - began
    statuses = record["before"], record["readings"]["downloads"]["status"]
    before, after = ({node["name"]: node["usage"] for node in status["nodes"]} for status in statuses)
    ends_s = [max(0.0, usage["ended_at"].get("upload", 0.0) - began) for usage in after.values()]
    taken, written = (sum(after[n][key] - before[n][key] for n in after) for key in ("received_bytes", "written_bytes"))
    cpu_s = [after[name]["cpu_s"] - before[name]["cpu_s"] for name in after]
    states = {node["state"] for sample in record["samples"] for node in sample["status"]["nodes"]}
    ratio = last_s / statistics.median(ends_s)
    print(
        f"last receipt {last_s:.1f} s, {ratio:.2f} times the median node's; by node {[round(s, 1) for s in ends_s]}; "
        f"publish {record['version']['published_at'] - began:.1f} s; "
        f"sites sent {sum(site['sent_bytes'] for site in sites) / 1e6:.0f} MB, nodes took {taken / 1e6:.0f} and synced "
        f"{written / 1e6:.0f}; CPU s {[round(s, 1) for s in cpu_s]}{'; one stepped aside' * ('slow' in states)}",
        flush=True,
    )
    return ratio


def play(args: argparse.Namespace, folder: Path) -> None:
    all_cores = sorted(os.sched_getaffinity(0))
    with cluster(args, folder) as (hosts, load, node):
        urls, over = ",".join(f"https://{host.address}:7420" for host in hosts), threading.Event()
        options = f"--sites {SITES_A_NODE * args.nodes} --rounds {1 + args.rounds} --processes {args.nodes}"
        bench = load.start(
            f"{args.program} bench --url {urls} --dir {folder} --out {folder}/out {USUAL} {LOAD} {options} "
            + " ".join(args.bench),
            all_cores,
            piped=True,
        )
        try:
            for line in bench.stderr:
                if (starts := re.search(r"round (\d+) starts at ([0-9.]+)", line)) and int(starts[1]) > 1:
                    pin(bench, load.cores)  # It has all the cores while it makes the uploads.
                    wait_s, over = float(starts[2]) + TROUBLE_AFTER_S - time.time(), threading.Event()
                    threading.Timer(wait_s, trouble, (args, hosts[-1], node, over)).start()
                elif re.search(r"round \d+ is over", line):
                    over.set()
                    pin(bench, all_cores)
                if args.verbose:
                    print(line, end="", file=sys.stderr)
        finally:
            over.set()
        assert not bench.wait(), "the load has failed; try --verbose"
    ratios = [report(json.loads((folder / f"out/round-{2 + n}.json").read_text())) for n in range(args.rounds)]
    logs = "".join(log.read_text() for log in folder.glob("*.log"))
    moves = sum(map(int, re.findall(r"sending (\d+) late uploads", logs)))
    print(f"{args.trouble}: worst ratio {max(ratios):.2f}; {moves} late uploads moved, with the warm-up's")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trouble")
    parser.add_argument("bench", nargs="*", help="options of `exactmerge bench`")
    for option, default in {"rounds": 1, "nodes": 4, "link-mbit": LINK_MBIT, "disk-mb-s": DISK_MB_S}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--program", default=str(Path(sys.executable).with_name("exactmerge")))
    parser.add_argument("--verbose", action="store_true", help="with the logs of the load and the nodes")
    parser.add_argument("--dir", default="/dev/shm", help="a folder in memory, with room for 5 GB")
    arguments = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory(dir=arguments.dir) as scratch:
        try:
            play(arguments, Path(scratch))
        finally:
            if arguments.verbose:
                print(*(log.read_text() for log in sorted(Path(scratch).glob("*.log"))), sep="\n", file=sys.stderr)
