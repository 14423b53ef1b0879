"""The files of a real cluster: its authority and admin token, and a folder to copy to each host."""

import secrets
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.deploy import hosts
from exactmerge.deploy.certificates import Authority
from exactmerge.deploy.files import TLS_FILES, admin_hash_in, read_settings, update_settings
from exactmerge.deploy.hosts import Host
from exactmerge.deploy.member.config import Seat, standby_advice, url_of
from exactmerge.deploy.member.standby import FEWEST_SEATS
from exactmerge.durable import exists, write_private
from exactmerge.errors import Refused, quote
from exactmerge.formats.names import new_secret, token_hash
from exactmerge.rounds.cluster.zones import majority_warning

RECORD_FILE = "hosts.json"
TOKEN_FILE = "admin-token"
OLD_AUTHORITY = "ca-before-rotation.pem"  # left by a rotation of 0.6.0 or before that was cut short


class Rotation(Struct, frozen=True):
    """One that is under way. See rotation.py."""

    pass_number: int
    old_ca: str
    new_ca: str
    new_key: str
    other_peer_secret: str | None  # as in node.toml
    is_written: bool = False  # whether every folder has this pass
    left: tuple[str, ...] = ()  # hosts that were removed or replaced meanwhile, and may have the new secrets

    @property
    def trusted(self) -> str:
        """The CA that issues certificates comes first."""
        return (self.old_ca + self.new_ca, self.new_ca + self.old_ca, self.new_ca)[self.pass_number - 1]


class Record(Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    id: str
    admin_token_hash: str  # when it was founded
    peer_secret: str
    public_names: list[str]
    data: str | None
    copies: int  # when it was founded
    nodes: list[Host]
    members: list[Host]
    retired: list[Host]  # members whose machines were replaced
    replaces: dict[str, list[str]] = {}  # as in ledger.toml, by each successor's peer URL
    standbys: list[Host] = []  # Only 0.10.0 named any, and such a record is refused.
    reseated: int = 0  # as in ledger.toml
    removed: list[str] = []  # the names of hosts that were removed or replaced
    site_tls: dict[str, str] | None = None  # as in node.toml
    rotation: Rotation | None = None

    @property
    def addresses(self) -> dict[str, str]:
        return {host.name: host.address for host in (*self.nodes, *self.members)}

    def certified(self, name: str) -> list[str]:
        """The names and addresses in a host's certificate."""
        return [self.addresses[name], *self.public_names, "localhost", "127.0.0.1"]

    def folders(self, dir: Path) -> Iterator["Folder"]:
        kinds = {"node.toml": self.nodes, "ledger.toml": self.members}
        for name, address in self.addresses.items():
            files = [file for file, listed in kinds.items() if any(host.name == name for host in listed)]
            yield Folder(name, address, str(dir / "hosts" / name), files)


class Folder(Struct, frozen=True):
    """One that is new or has changed, and must be copied to its host."""

    name: str
    host: str
    dir: str
    files: list[str]  # the settings files among them: node.toml, ledger.toml or both


class Written(Struct, frozen=True):
    urls: list[str]
    copies: int  # of each blob, once all the nodes have joined
    members: int  # of the ledger
    ca: str
    admin_token_file: str
    folders: list[Folder]
    new_seats: bool  # whether `exactmerge recover` must move the ledger to them
    successor: str | None  # the host that takes a seat as soon as it runs
    warning: str | None


def init(
    dir: Path,
    nodes: Sequence[str],
    members: Sequence[str] = (),
    public_names: Sequence[str] = (),
    data: str | None = None,
) -> Written:
    if not nodes:
        raise Refused("name at least one host")
    if len(members) not in (0, 1, 3, 5):
        raise Refused(f"a ledger has 1, 3 or 5 members, not {len(members)}")
    node_hosts = [hosts.parse_host(text, hosts.NODE_PORT, data) for text in nodes]
    member_hosts = [hosts.parse_member(text, node_hosts, data) for text in members]
    token = new_secret("ema")
    record = Record(
        id=secrets.token_hex(8),
        admin_token_hash=token_hash(token),
        peer_secret=new_secret("emp"),
        public_names=[hosts.check_address(name) for name in public_names],
        data=data,
        copies=min(3, len(nodes)),
        nodes=node_hosts,
        members=member_hosts or hosts.default_members(node_hosts),
        retired=[],
    )
    hosts.check_apart(record.nodes, record.members)
    if exists(dir) and any(dir.iterdir()):
        raise Refused(f"{dir} is not empty; use a new folder, or `exactmerge cluster add` to grow the cluster in it")
    dir.mkdir(mode=0o700, parents=True, exist_ok=True)
    write_private(dir / TOKEN_FILE, f"{token}\n")
    return _write(dir, Authority.create(dir), None, record)


def add(dir: Path, host: str, replaces: str | None = None) -> Written:
    """One more node; or, with `replaces`, a host that takes over the node and the ledger member of a lost one."""
    before, authority = _read(dir)
    new = hosts.parse_host(host, hosts.NODE_PORT, before.data)
    nodes = [node for node in before.nodes if node.name != replaces]
    members = [member for member in before.members if member.name != replaces]
    was_node, was_member = len(nodes) < len(before.nodes), len(members) < len(before.members)
    if replaces is not None and replaces not in before.addresses:
        raise Refused(f"no host is named {quote(replaces)}; the names are those of the folders in {dir / 'hosts'}")
    if was_node or not was_member:
        nodes.append(new)
        members += [hosts.member_beside(new, members)] * was_member
    else:
        members.append(hosts.parse_host(host, hosts.MEMBER_PORT, before.data))
    return _write(dir, authority, before, _reseated(before, nodes, members), replaced=replaces)


def _reseated(before: Record, nodes: list[Host], members: list[Host]) -> Record:
    hosts.check_apart(nodes, members)
    left = [old for old in before.members if _seat(old) not in map(_seat, members)]
    newcomers = [new for new in members if _seat(new) not in map(_seat, before.members)]
    replaces = dict(before.replaces)
    for old, new in zip(left, newcomers, strict=True) if len(members) >= FEWEST_SEATS else ():
        # The one that leaves may never have taken over from the one before it.
        replaces[_seat(new).peer_url] = [_seat(old).peer_url, *replaces.pop(_seat(old).peer_url, ())]
    retired, reseated = before.retired + left, before.reseated + len(left)
    return replace(before, nodes=nodes, members=members, retired=retired, replaces=replaces, reseated=reseated)


def grow_ledger(dir: Path, members: Sequence[str] = ()) -> Written:
    """Two more members: on the hosts that are named, or else beside two of the nodes."""
    before, authority = _read(dir)
    if len(before.members) >= 5:
        raise Refused("the ledger has 5 members, which is the most")
    if len(members) not in (0, 2):
        raise Refused(f"a ledger grows by two members at a time, so name two hosts or none, not {len(members)}")
    grown = list(before.members) if members else hosts.more_members(before.members, before.nodes, 2)
    for text in members:
        beside = next((node for node in before.nodes if node.name == text), None)
        grown.append(
            hosts.member_beside(beside, grown) if beside else hosts.parse_host(text, hosts.MEMBER_PORT, before.data)
        )
    if len(grown) < len(before.members) + 2:
        raise Refused("fewer than two nodes are without a ledger member; add nodes first, or name two other hosts")
    hosts.check_apart(before.nodes, grown)
    return _write(dir, authority, before, replace(before, members=grown, reseated=before.reseated + 1))


def remove(dir: Path, name: str) -> Written:
    """The host gets nothing from now on. Its seat in the ledger, if it has one, goes beside another node."""
    before, authority = _read(dir)
    if name not in before.addresses:
        raise Refused(f"no host is named {quote(name)}; the names are those of the folders in {dir / 'hosts'}")
    nodes = [node for node in before.nodes if node.name != name]
    members = [member for member in before.members if member.name != name]
    members = hosts.more_members(members, nodes, len(before.members) - len(members))
    if len(nodes) < before.copies or len(members) < len(before.members):
        raise Refused(
            f"the cluster needs at least {before.copies} of its nodes and {len(before.members)} of its ledger's hosts, "
            f"so {name} needs a successor: run `exactmerge cluster add HOST --replaces {name}`",
            "conflict",
        )
    return _write(dir, authority, before, _reseated(before, nodes, members), replaced=name)


def set_site_certificate(dir: Path, certificate: str, key: str) -> Written:
    """The paths are those on the nodes' hosts, so the key never passes through this folder."""
    if {certificate, key} & set(TLS_FILES.values()):
        raise Refused(f"{', '.join(TLS_FILES.values())} are the cluster's own files on each host; use other names")
    before, authority = _read(dir)
    return _write(dir, authority, before, replace(before, site_tls={"certificate": certificate, "key": key}))


def renew(dir: Path) -> Written:
    """New certificates and a longer life for the CA. Old and new work together, so hosts restart one at a time."""
    record, authority = _read(dir)
    if record.rotation:
        raise Refused("a rotation is under way, and renews all; go on with `exactmerge cluster rotate`", "conflict")
    return _write(dir, authority.renewed(dir), record, record, reissue=True)


def restock(dir: Path, record: Record) -> None:
    """Writes a folder again that was moved to its host, and not copied."""
    if not all(exists(Path(folder.dir, file)) for folder in record.folders(dir) for file in folder.files):
        _write(dir, _read(dir)[1], record, record)


def read_record(dir: Path) -> Record:
    if exists(dir / OLD_AUTHORITY):
        raise Refused(f"an earlier release's rotation was cut short in {dir}; repeat it with that release", "conflict")
    with _reading(dir):
        record = _record(dir)
    for standby in record.standbys:
        raise Refused(f"{standby.name} is a standby. {standby_advice(standby.name)}", "conflict")
    return record


def save_record(dir: Path, record: Record) -> None:
    write_private(dir / RECORD_FILE, msgspec.json.format(msgspec.json.encode(record)))


def member_file(dir: Path) -> Path:
    """The settings of a present member. A replaced host's folder may still be there, with the old seats."""
    with _reading(dir):
        return dir / "hosts" / _record(dir).members[0].name / "ledger.toml"


def _record(dir: Path) -> Record:
    """Also reads all that a command will need, so that a mistake in it is found before anything is changed."""
    record = msgspec.json.decode((dir / RECORD_FILE).read_bytes(), type=Record)
    _admin_hash(dir, record)
    for path in (*dir.glob("hosts/*/ledger.toml"), *dir.glob("hosts/*/node.toml")):
        read_settings(path)
    return record


def _admin_hash(dir: Path, record: Record) -> str:
    """Of the token that is in force. Writing an earlier one into any folder would let its holder back in."""
    files = (dir / "hosts" / node.name / "node.toml" for node in record.nodes)
    in_folders, token_file = admin_hash_in(filter(exists, files)), dir / TOKEN_FILE
    of_token = token_hash(token_file.read_text().strip()) if exists(token_file) else record.admin_token_hash
    if in_folders and of_token not in (in_folders, record.admin_token_hash):
        raise Refused(
            f"{token_file} is not the token that the folders in {dir / 'hosts'} have. Put the admin's current token "
            "in that file, and its SHA-256 in admin_token_hash in each node.toml there. Nothing was changed"
        )
    return in_folders or of_token


def _read(dir: Path) -> tuple[Record, Authority]:
    record = read_record(dir)
    if record.rotation and not record.rotation.is_written:
        raise Refused(f"a rotation was cut short in {dir}; run `exactmerge cluster rotate` again first", "conflict")
    with _reading(dir):
        return record, Authority.load(dir)


@contextmanager
def _reading(dir: Path) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        raise Refused(f"{dir} is not a folder that `exactmerge cluster init` wrote: {error}") from error


def _write(
    dir: Path,
    authority: Authority,
    before: Record | None,
    record: Record,
    reissue: bool = False,
    replaced: str | None = None,
) -> Written:
    admin_hash = _admin_hash(dir, before or record)
    old, new = _settings(before, admin_hash) if before else {}, _settings(record, admin_hash)
    for name in (each.name for each in record.members):
        is_new = name == replaced or "ledger.toml" not in old.get(name, {})
        if is_new or not exists(dir / "hosts" / name / "ledger.toml"):
            new[name]["ledger.toml"]["quota_bytes"] = _largest_quota(dir)
    folders = []
    if before and replaced:
        rotation = record.rotation and replace(record.rotation, left=(*record.rotation.left, replaced))
        record = replace(record, removed=sorted({*record.removed, replaced}), rotation=rotation)
        has_the_ledger = len(record.members) == 1 and "ledger.toml" in old[replaced]
        _clear(dir / "hosts" / replaced, replaced in new, has_the_ledger)
        if has_the_ledger and replaced not in new and "node.toml" in old[replaced]:
            _follow_ledger(dir, *before.members, *record.members)
            folders.append(Folder(replaced, before.members[0].address, str(dir / "hosts" / replaced), ["node.toml"]))
        # The replaced host may never have taken over from the one before it.
        for earlier in before.retired if has_the_ledger else ():
            if earlier.name not in {*old, *new}:
                _follow_ledger(dir, earlier, *record.members)
    for name, address in record.addresses.items():
        folder, changed = dir / "hosts" / name, []
        if reissue or name not in old or not (folder / TLS_FILES["certificate"]).exists():
            authority.issue(folder, record.certified(name), record.rotation.trusted if record.rotation else None)
        for file, settings in new[name].items():
            if update_settings(folder / file, old.get(name, {}).get(file), settings) or reissue:
                changed.append(file)
        if changed:
            folders.append(Folder(name, address, str(folder), changed))
    save_record(dir, record)
    urls = [url_of(node.address, node.port, tls=True) for node in record.nodes]
    copies, members = min(3, len(record.nodes)), len(record.members)
    last = before or record
    newcomers = [each.name for each in record.members if _seat(each) not in map(_seat, last.members)]
    can_move = len(last.members) == members >= FEWEST_SEATS
    new_seats, successor = bool(newcomers) and not can_move, newcomers[0] if newcomers and can_move else None
    warning = majority_warning([member.zone or member.address for member in record.members])
    return Written(
        urls, copies, members, str(dir / TLS_FILES["ca"]), str(dir / TOKEN_FILE), folders, new_seats, successor, warning
    )


def _largest_quota(dir: Path) -> int | None:
    """That an operator has set. One member that has less raises an alarm which stops all."""
    quotas = (read_settings(path).get("quota_bytes") for path in dir.glob("hosts/*/ledger.toml"))
    return max((quota for quota in quotas if isinstance(quota, int)), default=None)


def _follow_ledger(dir: Path, old: Host, new: Host) -> None:
    """A replaced node may have the only copies, and hands them on only while it reaches the ledger."""
    if exists(path := dir / "hosts" / old.name / "node.toml"):
        update_settings(path, {}, {"etcd": [_seat(member).client_url for member in (old, new)]})


def _clear(folder: Path, is_reused: bool, has_the_ledger: bool) -> None:
    """A replaced host may run from this very folder. Its data is never deleted, and nor is what it still needs."""
    written = {folder / name for name in ("node.toml", "ledger.toml", *TLS_FILES.values())}
    is_bare = folder.is_dir() and not folder.is_symlink() and set(folder.iterdir()) <= written
    if is_reused or (is_bare and not has_the_ledger):
        for path in written:
            path.unlink(missing_ok=True)
        if is_bare:
            folder.rmdir()


def _settings(record: Record, admin_hash: str) -> dict[str, dict[str, dict[str, object]]]:
    """By folder and by file."""
    seats = {member.name: _seat(member) for member in record.members}
    folders: dict[str, dict[str, dict[str, object]]] = {}
    for node in record.nodes:
        folders.setdefault(node.name, {})["node.toml"] = {
            "name": node.name,
            "zone": node.zone or node.address,
            "host": node.listen,
            "port": node.port,
            "url": url_of(node.address, node.port, tls=True),
            "dir": f"{node.data or 'data'}/node",
            "copies": record.copies,
            "admin_token_hash": admin_hash,
            "peer_secret": record.peer_secret,
            "other_peer_secret": record.rotation and record.rotation.other_peer_secret,
            "etcd": [seat.client_url for seat in seats.values()],
            "tls": TLS_FILES,
            "site_tls": record.site_tls,
        }
    for member in record.members:
        folders.setdefault(member.name, {})["ledger.toml"] = {
            "name": member.name,
            "cluster": record.id,
            "host": member.listen,
            "dir": f"{member.data or 'data'}/ledger",
            "pid_file": f"{member.data or 'data'}/etcd.pid",
            "retired": [_seat(old).peer_url for old in record.retired if _seat(old) not in seats.values()] or None,
            "replaces": record.replaces.get(_seat(member).peer_url),
            "reseated": record.reseated or None,
            "zones": {each.name: each.zone for each in record.members if each.zone},
            "tls": TLS_FILES,
            "members": msgspec.to_builtins(seats),
        }
    return folders


def _seat(member: Host) -> Seat:
    return Seat(*[url_of(member.address, member.port + i, tls=True) for i in range(hosts.MEMBER_PORTS)])
