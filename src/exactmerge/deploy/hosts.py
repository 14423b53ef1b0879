"""The machines of a real cluster, as an operator names them on the command line."""

import ipaddress
import re
from collections import Counter
from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Refused, quote
from exactmerge.formats.names import check_name
from exactmerge.server.node.config import is_loopback

NODE_PORT = 7420
MEMBER_PORT = 7479  # Not etcd's usual port, which Debian's own etcd service takes.
MEMBER_PORTS = 3  # for clients, peers and supervisors
OPTIONS = ("zone", "data", "name", "listen")


class Host(Struct, frozen=True):
    """Where one node or one ledger member runs."""

    name: str  # also that of its folder
    address: str
    port: int
    listen: str
    zone: str | None = None
    data: str | None = None


def parse_host(text: str, default_port: int, data: str | None) -> Host:
    place, *pairs = text.split(",")
    options = {key: value for key, _, value in (pair.partition("=") for pair in pairs)}
    if not set(options) <= set(OPTIONS) or not all(value and value.isprintable() for value in options.values()):
        raise Refused(f"cannot read {quote(text)}: after the host come ,KEY=VALUE with the keys {', '.join(OPTIONS)}")
    parts = re.fullmatch(r"(?:\[(.+)\]|([^:]+))(?::([0-9]{1,5}))?", place)
    if not parts or not 0 < int(parts[3] or default_port) <= 65536 - MEMBER_PORTS:
        raise Refused(f"cannot read {quote(text)}: write a host as a.example.org, 10.0.0.1:7420 or [fd00::1]:7420")
    address = check_address(parts[1] or parts[2])
    name = options.get("name") or "-".join(filter(None, [*address.split(":"), parts[3]]))
    listen = options.get("listen") or _default_listen(address)
    if not _is_ip(listen):
        raise Refused(f"listen= takes an IP address, not {quote(listen)}")
    port = int(parts[3] or default_port)
    return Host(check_name(name, "node"), address, port, listen, options.get("zone"), options.get("data", data))


def parse_member(text: str, nodes: Sequence[Host], data: str | None) -> Host:
    """On a node's host, it has that node's zone and data folder unless it names others."""
    member = parse_host(text, MEMBER_PORT, None)
    zone, data = next(((node.zone, node.data) for node in nodes if node.name == member.name), (None, data))
    return replace(member, zone=member.zone or zone, data=member.data or data)


def check_address(address: str) -> str:
    if not _is_ip(address) and not re.fullmatch(r"[\w-]{1,63}(\.[\w-]{1,63})*", address, re.ASCII):
        raise Refused(f"{quote(address)} is neither an IP address nor a host name; leave out any scheme and port")
    return address.lower()


def default_members(nodes: Sequence[Host]) -> list[Host]:
    """Beside three of the nodes, as far apart as zones and machines allow. Two members are no safer than one."""
    return more_members([], nodes, 3 if len(nodes) >= 3 else 1)


def more_members(present: Sequence[Host], nodes: Sequence[Host], count: int) -> list[Host]:
    """The present members and up to `count` more, beside nodes that have none."""
    members = list(present)
    left = [node for node in nodes if all(node.name != member.name for member in members)]
    for _ in range(min(count, len(left))):
        zones, addresses = Counter(member.zone for member in members), Counter(member.address for member in members)
        node = min(left, key=lambda node: (zones[node.zone] if node.zone else 0, addresses[node.address]))
        left.remove(node)
        members.append(member_beside(node, members))
    return members


def member_beside(node: Host, members: Sequence[Host]) -> Host:
    taken = [member.port + MEMBER_PORTS for member in members if member.address == node.address]
    return Host(node.name, node.address, max([MEMBER_PORT, *taken]), node.listen, node.zone, node.data)


def check_apart(nodes: Sequence[Host], members: Sequence[Host]) -> None:
    claims = [f"port {node.port} of {node.address}" for node in nodes]
    claims += [f"port {member.port + i} of {member.address}" for member in members for i in range(MEMBER_PORTS)]
    for hosts in (nodes, members):
        kind = "node" if hosts is nodes else "ledger member"
        claims += [f"the {kind} name {host.name}" for host in hosts]
        claims += [f"the {kind} data folder {host.data} of {host.address}" for host in hosts if host.data]
    # A node and a member with one name share a folder, so they must be on one machine.
    claims += [f"the name {name}" for name, _ in {(host.name, host.address) for host in (*nodes, *members)}]
    for claim, count in Counter(claims).items():
        if count > 1:
            raise Refused(f"{claim} would be used twice; give each its own, as in HOST:PORT,name=NAME,data=FOLDER")


def _default_listen(address: str) -> str:
    if is_loopback(address):
        return address if _is_ip(address) else "127.0.0.1"
    return "::" if ":" in address else "0.0.0.0"


def _is_ip(text: str) -> bool:
    try:
        ipaddress.ip_address(text)
    except ValueError:
        return False
    return True
