"""What a local cluster consists of, and the files that follow from it. The plan is kept in cluster.json."""

import os
import secrets
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec
import psutil
from msgspec import Struct

from exactmerge.deploy.files import TLS_FILES, toml_text
from exactmerge.deploy.member.config import Seat, url_of
from exactmerge.deploy.ports import ports_in_a_row, take_ports
from exactmerge.durable import write_private
from exactmerge.errors import Refused, quote
from exactmerge.formats.names import new_secret, token_hash
from exactmerge.limits import MIB
from exactmerge.server.node.config import NodeConfig

PLAN_FILE = "cluster.json"
FEWEST_THREADS = 4  # of a node, since the others are often idle while it works
HOST = "127.0.0.1"
DEFAULT_NODES = 3
MOST_NODES = 256
MEMBERS = 3
SHARES = ("memory_bytes", "threads")  # Their defaults follow the number of nodes.

LedgerKind = Literal["sqlite", "etcd"]


class Plan(Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    id: str
    ledger: LedgerKind
    tls: bool
    admin_token: str
    peer_secret: str
    nodes: dict[str, int]  # ports
    members: dict[str, tuple[int, int, int]]  # client, peer and supervisor ports
    settings: dict[str, object]
    founded: bool = True  # False until an etcd ledger has been founded, which `up` does only once

    def url(self, port: int) -> str:
        return url_of(HOST, port, self.tls)


def read_plan(dir: Path) -> Plan | None:
    try:
        return msgspec.json.decode((dir / PLAN_FILE).read_bytes(), type=Plan)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except msgspec.DecodeError as error:
        raise Refused(f"{dir / PLAN_FILE} was not written by this release's `exactmerge up`: {error}") from error


def write_plan(dir: Path, plan: Plan) -> None:
    write_private(dir / PLAN_FILE, msgspec.json.format(msgspec.json.encode(plan)))


def revise(
    dir: Path,
    plan: Plan | None,
    nodes: int | None,
    ledger: LedgerKind | None,
    tls: bool,
    settings: Mapping[str, object],
) -> Plan:
    """The plan after a call of `up`. What the call leaves out stays as it was."""
    if ledger not in (None, "sqlite", "etcd"):
        raise Refused(f"the ledger is sqlite or etcd, not {quote(ledger)}")
    if nodes is not None and not 1 <= nodes <= MOST_NODES:
        raise Refused(f"a local cluster has 1 to {MOST_NODES} nodes, not {nodes}")
    plan = plan or _first_plan(ledger or "sqlite", tls)
    if ledger not in (None, plan.ledger):
        raise Refused(f"the cluster in {dir} keeps its ledger in {plan.ledger}; use another folder for {ledger}")
    if tls and not plan.tls:
        raise Refused(f"the cluster in {dir} was made without TLS; use another folder for one with it")
    have = len(plan.nodes)
    nodes = nodes or have or DEFAULT_NODES
    if nodes < have:
        raise Refused(f"the cluster in {dir} has {have} nodes, which may all hold data; leave out the number of nodes")
    added = {f"node{have + i}": port for i, port in enumerate(take_ports(nodes - have))} if nodes > have else {}
    settings = {"copies": min(3, nodes), **plan.settings, **settings}
    if settings["copies"] != plan.settings.get("copies", settings["copies"]):
        raise Refused(f"the cluster in {dir} is founded, and from now on its copies rise with its nodes")
    plan = msgspec.structs.replace(plan, nodes=plan.nodes | added, settings=settings)
    try:
        msgspec.convert(node_settings(plan, "node0"), NodeConfig, dec_hook=lambda _, value: Path(value))
    except msgspec.ValidationError as error:
        raise Refused(f"cannot use these node settings: {error}") from error
    return plan


def node_text(plan: Plan, name: str) -> str:
    return toml_text(node_settings(plan, name))


def member_text(plan: Plan, name: str) -> str:
    return toml_text(member_settings(plan, name))


def member_settings(plan: Plan, name: str) -> dict[str, object]:
    settings = {"name": name, "cluster": plan.id, "dir": "data", "pid_file": f"../run/{name}.etcd.pid"}
    seats = {member: msgspec.to_builtins(Seat(*map(plan.url, ports))) for member, ports in plan.members.items()}
    return {**settings, "tls": _tls_files(plan), "members": seats}


def _first_plan(ledger: LedgerKind, tls: bool) -> Plan:
    return Plan(
        id=secrets.token_hex(8),
        ledger=ledger,
        tls=tls,
        admin_token=new_secret("ema"),
        peer_secret=new_secret("emp"),
        nodes={},
        members={f"ledger{i}": ports_in_a_row() for i in range(MEMBERS) if ledger == "etcd"},
        settings={},
        founded=ledger != "etcd",
    )


def node_settings(plan: Plan, name: str) -> dict[str, object]:
    etcd = [plan.url(client) for client, *_ in plan.members.values()]
    cores = len(os.sched_getaffinity(0))
    return {
        "name": name,
        "port": plan.nodes[name],
        "url": plan.url(plan.nodes[name]),
        "dir": "data",
        "admin_token_hash": token_hash(plan.admin_token),
        "peer_secret": plan.peer_secret,
        **({"etcd": etcd} if etcd else {"sqlite": "../ledger/ledger.db"}),
        "tls": _tls_files(plan),
        "memory_bytes": max(512 * MIB, psutil.virtual_memory().total // len(plan.nodes)),  # They share the machine.
        "threads": min(cores, max(FEWEST_THREADS, cores // len(plan.nodes))),
        **plan.settings,
    }


def _tls_files(plan: Plan) -> dict[str, str] | None:
    return {setting: f"../tls/{file}" for setting, file in TLS_FILES.items()} if plan.tls else None
