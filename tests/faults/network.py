"""Breaks links between processes on loopback, inside a network namespace that the run has to itself.

Each process runs in a Unix group of its own. nftables marks a connection with the group that opened it, so a packet
is known by that mark at one end and by a listening port at the other. Nothing stands between the processes.
"""

import os
import sys
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from tests.drivers.firewall import Firewall, drop
from tests.drivers.programs import ISOLATE, run

DOOMED = 1 << 16  # a bit of the connection's mark, above every group


@dataclass(frozen=True)
class Endpoint:
    group: int
    ports: tuple[int, ...]


CLIENTS = Endpoint(0, ())


def isolated(arguments: list[str]) -> list[str]:
    """The command that runs this package in namespaces of its own. Its processes and mounts end with it."""
    return [*ISOLATE, sys.executable, "-m", "tests.faults", *arguments]


def calls(caller: Endpoint, callee: Endpoint) -> list[str]:
    return [f"ct mark {caller.group} tcp dport {port}" for port in callee.ports]


def replies(caller: Endpoint, callee: Endpoint) -> list[str]:
    return [f"ct mark {caller.group} tcp sport {port}" for port in callee.ports]


def one_way(senders: Iterable[Endpoint], receivers: list[Endpoint]) -> list[str]:
    """Every packet in one direction is lost, whoever opened the connection."""
    return drop(match for a in senders for b in receivers for match in (*calls(a, b), *replies(b, a)))


def two_way(left: list[Endpoint], right: list[Endpoint]) -> list[str]:
    return one_way(left, right) + one_way(right, left)


def throttle(matches: Iterable[str], bytes_per_s: int) -> list[str]:
    return [f"{match} limit rate over {bytes_per_s} bytes/second drop" for match in matches]


def doom(matches: Iterable[str], percent: int) -> list[str]:
    """Each packet with data has a chance to be the point at which its connection goes dead."""
    chance = f"meta length > 80 numgen random mod 100 < {percent}"
    return [f"{match} {chance} ct mark set ct mark or {DOOMED}" for match in matches]


class Network(Firewall):
    def __init__(self, groups: Iterable[int]) -> None:
        if os.getpid() != 1 or "lo:" not in (links := Path("/proc/net/dev").read_text()) or "eth" in links:
            raise RuntimeError("the network may only be changed in a process that isolated() started")
        # Small packets, so that a transfer can be cut in the middle.
        run("ip", "link", "set", "lo", "up", "mtu", "4000", "gso_max_size", "4000")
        marks = [f"ct state new meta skgid {group} ct mark set {group}" for group in groups]
        super().__init__(sent=marks, last=[f"ct mark and {DOOMED} != 0 tcp flags & rst == 0 drop"])

    def reset_connections(self, callee: Endpoint) -> None:
        for port in callee.ports:
            run("ss", "--kill", "--tcp", "--numeric", "state", "established", "dport", "=", f":{port}")
