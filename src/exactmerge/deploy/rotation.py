"""Replaces the CA, the certificates and the peer secret in three passes over the hosts, while rounds go on.

| Pass | A host accepts      | It shows |
|------|---------------------|----------|
| 1    | the old and the new | the old  |
| 2    | the old and the new | the new  |
| 3    | the new             | the new  |

Hosts of neighbouring passes work together, so a pass is written only once every host runs the one before it.
See journal/rotation.md.
"""

from collections.abc import Collection
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.deploy import bundle, rollout
from exactmerge.deploy.bundle import Record, Rotation
from exactmerge.deploy.certificates import AUTHORITY_KEY, Authority, write_public
from exactmerge.deploy.files import TLS_FILES, update_settings
from exactmerge.deploy.rollout import HostState
from exactmerge.durable import exists, write_private
from exactmerge.errors import Refused, quote
from exactmerge.formats.names import new_secret

PASSES = 3
BOTH_AUTHORITIES = "ca-old-and-new.pem"


class Progress(Struct, frozen=True):
    pass_number: int
    done: bool
    hosts: list[HostState]
    strays: list[str]  # nodes of the cluster that have no folder, and would be cut off with their copies
    next: HostState | None  # the host to see to
    ca_for_sites: str
    left: tuple[str, ...]  # as in `Rotation`


def rotate(dir: Path, skip: Collection[str] = ()) -> Progress:
    """Begins a rotation, or moves it on by one pass if every host but those in `skip` runs the present one."""
    record = bundle.read_record(dir)
    if record.rotation is None:
        record = _begin(dir, record)
    progress = _look(dir, record, skip) if _of(record).is_written else None
    if progress and (progress.next or progress.strays):
        return progress
    if progress and progress.pass_number == PASSES:
        bundle.save_record(dir, replace(record, rotation=None))
        return replace(progress, done=True)
    return _look(dir, _write_pass(dir, _next_pass(record) if progress else record), skip)


def _of(record: Record) -> Rotation:
    if record.rotation is None:
        raise ValueError("no rotation is under way")
    return record.rotation


def _begin(dir: Path, record: Record) -> Record:
    if exists(dir / BOTH_AUTHORITIES):  # One more look at a finished rotation must not begin the next.
        raise Refused(
            f"the secrets were rotated already, so nothing was changed. To rotate them again, once every host runs "
            f"from its newest folder, delete {dir / BOTH_AUTHORITIES}",
            "conflict",
        )
    new, old_ca = Authority.generate(), (dir / TLS_FILES["ca"]).read_text()
    bundle.restock(dir, record)
    return replace(record, rotation=Rotation(1, old_ca, *new.texts(), new_secret("emp")))


def _next_pass(record: Record) -> Record:
    now = _of(record)
    following = replace(now, pass_number=now.pass_number + 1, is_written=False, other_peer_secret=None)
    if now.pass_number > 1:
        return replace(record, rotation=following)
    following = replace(following, other_peer_secret=record.peer_secret)
    return replace(record, peer_secret=now.other_peer_secret, rotation=following)


def _write_pass(dir: Path, record: Record) -> Record:
    """The record comes first and holds all that the pass is made from, so a repeat finishes one that was cut short."""
    bundle.save_record(dir, record)
    rotation = _of(record)
    new = Authority.parse(rotation.new_ca, rotation.new_key)
    write_public(dir / BOTH_AUTHORITIES, rotation.old_ca + rotation.new_ca)
    write_public(dir / TLS_FILES["ca"], rotation.trusted)
    if rotation.pass_number == 2:
        write_private(dir / AUTHORITY_KEY, rotation.new_key)
    for name in record.addresses:
        write_public(dir / "hosts" / name / TLS_FILES["ca"], rotation.trusted)
        if rotation.pass_number == 2:
            new.issue(dir / "hosts" / name, record.certified(name), rotation.trusted)
    secrets = {"peer_secret": record.peer_secret, "other_peer_secret": rotation.other_peer_secret}
    for path in filter(exists, (dir / "hosts" / node.name / "node.toml" for node in record.nodes)):
        update_settings(path, dict.fromkeys(secrets, ""), secrets)
    record = replace(record, rotation=replace(rotation, is_written=True))
    bundle.save_record(dir, record)
    return record


def _look(dir: Path, record: Record, skip: Collection[str]) -> Progress:
    rotation = _of(record)
    bundle.restock(dir, record)
    hosts, strays = rollout.survey(dir, record)
    if unknown := set(skip) - {*record.addresses, *strays, *record.removed}:
        raise Refused(f"no host is named {quote(min(unknown))}; the names are those of the folders in {dir / 'hosts'}")
    hosts = [replace(host, state="skipped") if host.folder.name in skip else host for host in hosts]
    for_sites = dir / (BOTH_AUTHORITIES if rotation.pass_number < PASSES else TLS_FILES["ca"])
    strays = [name for name in strays if name not in skip]
    return Progress(rotation.pass_number, False, hosts, strays, rollout.next_host(hosts), str(for_sites), rotation.left)
