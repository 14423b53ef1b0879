"""Times rounds on six hosts in three zones, with a delay between the zones or a fault of the ledger's hosts.

    unshare --net --mount --pid --fork --kill-child --mount-proc python -m benchmarks.zones DIR --round-trip-ms 80

It needs root. Each host is a network namespace with its own /dev/shm. Packets between zones pass a queue in this
process, since not every kernel has netem. Sites are near every zone. Further options go to `exactmerge bench`,
which checks each round.
"""

import argparse
import fcntl
import json
import os
import queue
import re
import shutil
import ssl
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

EXACTMERGE = [sys.executable, "-m", "exactmerge"]
LOAD = "--sites 2000 --matrices 12 --width 256 --rank 8 --links clinic --scale 0.2 --arrivals spread --spread 30s"
ALWAYS = "--code-ahead --seed 1 --model m --timeout 240s --pulls 0 --full-checks 0 --processes 2 --keep-versions 2"
HOSTS, ZONES, MTU = 6, 3, 9000
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def shell(*commands: str) -> None:
    subprocess.run(["sh", "-ec", "\n".join(commands)], check=True)


def build_network(round_trip_s: float) -> None:
    shell("mount -t tmpfs none /run", "ip link set lo up", "echo 1 > /proc/sys/net/ipv4/ip_forward")
    for zone in range(ZONES):
        shell(f"ip link add z{zone} up mtu {MTU} type bridge", f"ip address add 10.9.{zone}.1/24 dev z{zone}")
    if not round_trip_s:
        return
    line, waiting = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
    fcntl.ioctl(line, TUNSETIFF, struct.pack("16sH", b"line", TUN_WITHOUT_HEADER))
    shell(f"ip link set line up mtu {MTU} txqueuelen 10000", "ip route add default dev line table 9")
    shell(*(f"echo 0 > /proc/sys/net/ipv4/conf/{device}/rp_filter" for device in ("all", "line")))
    shell(*(f"ip rule add iif z{zone} lookup 9" for zone in range(ZONES)))

    def take() -> None:
        while packet := os.read(line, MTU):
            waiting.put((time.monotonic() + round_trip_s / 2, packet))

    def give() -> None:
        for due_s, packet in iter(waiting.get, None):
            if (early_s := due_s - time.monotonic()) > 0:
                time.sleep(early_s)
            os.write(line, packet)

    for job in (take, give):
        threading.Thread(target=job, daemon=True).start()


class Host:
    def __init__(self, number: int, folder: Path) -> None:
        self.name, self.zone, self.folder = f"h{number}", number % ZONES, folder
        self.address = f"10.9.{self.zone}.{11 + number}"
        self.place = f"{self.address},zone=z{self.zone},name={self.name}"
        self.settings, self.memory = folder / "cluster/hosts" / self.name, Path("/run", self.name)
        self.programs: list[subprocess.Popen] = []
        self.memory.mkdir()
        shell(
            f"ip netns add {self.name}",
            f"ip link add {self.name} up mtu {MTU} type veth peer name eth0 mtu {MTU} netns {self.name}",
            *(f"ip -n {self.name} link set {device} up" for device in ("lo", "eth0")),
            f"ip -n {self.name} address add {self.address}/24 dev eth0",
            f"ip -n {self.name} route add default via 10.9.{self.zone}.1",
        )

    def command(self, *words: str, file: str = "ledger.toml") -> list[str]:
        memory = ["sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', str(self.memory)]
        return ["ip", "netns", "exec", self.name, *memory, *EXACTMERGE, *words, "--config", str(self.settings / file)]

    def boot(self) -> None:
        shell(f"ip link set {self.name} up master z{self.zone}")
        for program, file in (("ledger-member", "ledger.toml"), ("node", "node.toml")):
            if (self.settings / file).exists():
                with (self.folder / f"{self.name}.{program}.log").open("ab") as log:
                    command = self.command(program, file=file)
                    self.programs.append(subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True))

    def cut_power(self) -> None:
        shell(f"ip link set {self.name} down")  # First, so that no peer is told that its connections have closed.
        for program in self.programs:
            with suppress(ProcessLookupError):
                os.killpg(program.pid, 9)
            program.wait()
        self.programs = []
        shutil.rmtree(self.memory)
        self.memory.mkdir()

    def set(self, file: str, line: str) -> None:
        (self.settings / file).write_text(f"{line}\n{(self.settings / file).read_text()}")

    def await_log(self, words: str, times: int = 1) -> None:
        while (self.folder / f"{self.name}.ledger-member.log").read_text().count(words) < times:
            time.sleep(0.05)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder, self.began_s = folder, time.time()
        *self.hosts, self.spare = (Host(number, folder) for number in range(HOSTS + 1))
        self.change("init", *(host.place for host in self.hosts))
        for host in self.hosts:
            host.set("node.toml", f"threads = 2\nmemory_bytes = {8 << 30}")
            host.boot()
        subprocess.run(self.hosts[0].command("cluster", "found"), check=True, stdout=subprocess.DEVNULL)
        self.urls = [f"https://{host.address}:7420" for host in self.hosts]
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=folder / "cluster/ca.pem"))
        opener, unready = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls), list(self.urls)
        while unready:
            time.sleep(0.1)
            with suppress(OSError), opener.open(f"{unready[-1]}/ready", timeout=2):
                unready.pop()

    def change(self, *words: str) -> None:
        command = [*EXACTMERGE, "cluster", *words, "--dir", self.folder / "cluster"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def say(self, text: str) -> None:
        print(f"{time.time() - self.began_s:6.1f} s  {text}", flush=True)

    def none(self) -> None:
        pass

    def lost(self) -> None:
        self.hosts[0].cut_power()
        self.say("a member's host is lost")

    def replace_live(self) -> None:
        self.change("add", self.spare.place, "--replaces", "h0")
        self.spare.set("node.toml", f"threads = 2\nmemory_bytes = {8 << 30}")
        self.say("its successor boots")
        self.spare.boot()
        self.spare.await_log("serving as voter")
        self.say("the successor votes")

    def replace(self) -> None:
        self.lost()
        self.replace_live()

    def reboot(self) -> None:
        self.lost()
        time.sleep(8)
        self.say("another shuts down")
        subprocess.run(self.hosts[1].command("cluster", "shut-down"), check=True)
        self.hosts[1].cut_power()
        self.say("it boots")
        self.hosts[1].boot()
        self.hosts[1].await_log("serving as voter", 2)
        self.say("it votes")


def report(path: Path, began_s: float) -> str:
    record = json.loads(path.read_text())
    sites = [site for load in record["loads"] for site in load["sites"]]

    def ends(site: dict, kind: str) -> list[float]:
        return [call["ended"] for call in site["calls"] if call["kind"] == kind and call["outcome"] == "done"]

    receipts = sorted(end for site in sites for end in ends(site, "upload"))
    waits = sorted(max(ends(site, "upload")) - site["trained_at"] for site in sites)
    published_s = record["version"]["published_at"]
    downloaded_s = max(end for site in sites for end in ends(site, "download"))
    return (
        f"{path.stem}: a receipt takes {waits[len(waits) // 2]:.2f} s at the median and {waits[-1]:.2f} at most; "
        f"longest gap {max(b - a for a, b in pairwise(receipts)):.2f}; last receipt at {receipts[-1] - began_s:.2f}; "
        f"published {published_s - receipts[-1]:.2f} later; downloaded {downloaded_s - published_s:.2f} after that; "
        f"{downloaded_s - began_s:.2f} in all"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dir", type=lambda name: Path(name).resolve(), help="a new folder, for the data and the logs")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="between zones")
    parser.add_argument("--fault", choices=["none", "lost", "replace", "replace_live", "reboot"], default="none")
    parser.add_argument("--at", type=float, default=8, help="the fault's second in the first round")
    args, options = parser.parse_known_args()
    if os.getpid() != 1:
        parser.error("run it in namespaces of its own, as --help shows")
    args.dir.mkdir(parents=True)
    build_network(args.round_trip_ms / 1000)
    cluster = Cluster(args.dir)
    access = {"URL": ",".join(cluster.urls), "CA": str(args.dir / "cluster/ca.pem")}
    access["TOKEN"] = (args.dir / "cluster/admin-token").read_text().strip()
    environment = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
    environment |= {f"EXACTMERGE_{name}": value for name, value in access.items()}
    command = [*EXACTMERGE, "bench", "--url", access["URL"], "--dir", args.dir / "sites", "--out", args.dir / "out"]
    command += [*ALWAYS.split(), *(options or [*LOAD.split(), "--rounds", "1"])]
    starts: list[float] = []
    with (
        subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as bench,
        (args.dir / "bench.log").open("w") as log,
    ):
        for line in bench.stdout or ():
            log.write(line)
            if found := re.search(r"starts at (\S+)", line):
                starts.append(float(found[1]))
                if len(starts) == 1:
                    cluster.began_s = starts[0]
                    fault = threading.Timer(starts[0] + args.at - time.time(), getattr(cluster, args.fault))
                    fault.daemon = True
                    fault.start()
    if bench.returncode:
        print(f"The benchmark failed; see {args.dir / 'bench.log'}")
        return 1
    for number, began_s in enumerate(starts, 1):
        print(report(args.dir / f"out/round-{number}.json", began_s))
    return 0


if __name__ == "__main__":
    sys.exit(main())
