"""The settings of one ledger member, as in ledger.toml, and the etcd settings that they stand for."""

import os
import re
import shutil
import subprocess
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta, Struct

from exactmerge.errors import Refused, quote
from exactmerge.formats.names import check_name
from exactmerge.limits import MIB
from exactmerge.server.node.config import Tls, is_loopback

ON_ARM = {"ETCD_UNSUPPORTED_ARCH": "arm64"}  # 3.4 runs there only when told to.
# With TLS, etcd warns at every call through its gateway, which would bury all else.
LOGGING = {"logger": "zap", "log-outputs": "stderr", "log-level": "error"}
# Left over from another etcd, these would void all our settings, move the log out of the supervisor's sight,
# split a member off from the others, and acknowledge writes that are not on disk.
NEVER_INHERITED = ("ETCD_CONFIG_FILE", "ETCD_WAL_DIR", "ETCD_FORCE_NEW_CLUSTER", "ETCD_UNSAFE_NO_FSYNC")


class Seat(Struct, frozen=True, forbid_unknown_fields=True):
    """A place in the ledger. The member that fills it changes at each rejoin, and its addresses do not."""

    client_url: str
    peer_url: str
    supervisor_url: str


class MemberConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    cluster: str  # tells this ledger's members from those of any other
    members: dict[str, Seat]
    retired: tuple[str, ...] = ()  # the peer URLs of members whose machines were replaced
    edition: int = 0  # rises with each change of members, once a retired address has been used again
    host: str = "127.0.0.1"  # to listen on
    dir: Path
    pid_file: Path  # of etcd itself
    program: str = "etcd"
    quota_bytes: Annotated[int, Meta(ge=MIB)] = 2048 * MIB
    tls: Tls | None = None

    @property
    def seat(self) -> Seat:
        return self.members[self.name]

    @property
    def retired_seats(self) -> dict[str, Seat]:
        """Named by address. `cluster init` gives a member three ports in a row, with the peers' in the middle."""
        peers = [urlsplit(url) for url in self.retired]
        return {
            peer.netloc: Seat(*(url_of(peer.hostname, peer.port + i, peer.scheme == "https") for i in (-1, 0, 1)))
            for peer in peers
            if peer.hostname and peer.port
        }

    @property
    def replacements(self) -> int:
        """How many members' machines have ever been replaced."""
        return self.edition - len(self.members) if self.edition else len(self.retired)

    def outdates(self, replacements_then: int | None, vouched: bool, alone: bool = False) -> bool:
        """Whether other machines may have had the whole ledger since a log last ran. `alone` is as in that log.

        Releases before 0.6.0 took no note. Such a log is taken for current, unless an address has been used again,
        or a sole member that has moved twice finds it after a reboot.
        """
        if replacements_then is not None:
            return self.replacements - replacements_then >= (1 if alone else len(self.members))
        if self.edition:
            return self.replacements >= len(self.members)
        return not self.others and self.replacements > 1 and not vouched

    @property
    def others(self) -> list[Seat]:
        return [seat for name, seat in self.members.items() if name != self.name]


def load_member_config(path: Path) -> MemberConfig:
    try:
        settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        config = msgspec.convert(settings, MemberConfig, dec_hook=lambda _, value: path.resolve().parent / value)
        for name in config.members:
            check_name(name, "ledger member")
    except (OSError, ValueError, msgspec.ValidationError, Refused) as error:
        raise Refused(f"cannot use {path}: {error}") from error
    if config.name not in config.members:
        raise Refused(f"{path} has no [members] entry for its own name, {config.name}")
    urls = [url for seat in config.members.values() for url in msgspec.structs.astuple(seat)]
    if not is_loopback(config.host) and (config.tls is None or not all(url.startswith("https://") for url in urls)):
        raise Refused(
            f"{path} listens beyond loopback, so it needs a [tls] section and https URLs; "
            "`exactmerge cluster init` writes such files"
        )
    return config


def require_etcd(program: str = "etcd", alone: bool = False) -> tuple[int, ...]:
    """Returns its version. `alone` is for a ledger of one member."""
    if not shutil.which(program):
        raise Refused(f"the ledger needs the program `{program}` on PATH; on Debian, run `apt install etcd-server`")
    printed = subprocess.run([program, "--version"], capture_output=True, text=True, env=os.environ | ON_ARM)
    said = (printed.stdout or printed.stderr).partition("\n")[0]
    version = tuple(map(int, re.findall(r"\d+", said)[:3]))
    if version < (3, 4) or (3, 5) <= version < (3, 5, 3):
        raise Refused(
            f"`{program} --version` says {quote(said)}; install "
            "3.4, or 3.5.3 or later. Older releases have no learners, and 3.5.0 to 3.5.2 can lose a write when killed"
        )
    if alone and (version < (3, 4, 21) or (3, 5) <= version < (3, 5, 5)):
        raise Refused(
            f"`{program} --version` says {quote(said)}; install 3.4.21 or later, or 3.5.5 or later. "
            "As a ledger's only member, an earlier release acknowledges a write before it is on disk"
        )
    return version


def etcd_settings(
    config: MemberConfig, data: Path, peers: Mapping[str, str], founding: str | None, version: tuple[int, ...]
) -> dict[str, str]:
    """`founding` is the token of a new ledger."""
    settings: dict[str, object] = {
        "name": config.name,
        "data-dir": data,
        "listen-client-urls": _listening(config.seat.client_url, config.host),
        "advertise-client-urls": config.seat.client_url,
        "listen-peer-urls": _listening(config.seat.peer_url, config.host),
        "initial-advertise-peer-urls": config.seat.peer_url,
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
        "initial-cluster-state": "new" if founding else "existing",
        # etcd would refuse to add a learner while any voter is down. The supervisors check each removal themselves.
        "strict-reconfig-check": "false",
        "initial-cluster-token": founding or config.cluster,
        "heartbeat-interval": 100,
        "election-timeout": 1000,
        "pre-vote": "true",  # A member that was cut off does not unseat the leader when it returns.
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "10m",
        "quota-backend-bytes": config.quota_bytes,
        "snapshot-count": 10_000,  # Bounds the log that is held in memory.
        "max-wals": 2,
        "max-snapshots": 2,
        "enable-grpc-gateway": "true",
    }
    if config.tls:
        for side in ("", "peer-"):
            settings[f"{side}cert-file"] = config.tls.certificate
            settings[f"{side}key-file"] = config.tls.key
            settings[f"{side}trusted-ca-file"] = config.tls.ca
            settings[f"{side}client-cert-auth"] = "true"
        # A peer is trusted for its certificate. The address that it calls from may be a NAT's or a second card's.
        # 3.7 knows only the new name, and 3.6 refuses to be given both.
        settings[f"{'' if version >= (3, 6) else 'experimental-'}peer-skip-client-san-verification"] = "true"
    return environment(settings)


def environment(settings: Mapping[str, object]) -> dict[str, str]:
    """Settings go in variables, since a release warns of one that it does not know but stops at such a flag."""
    # etcd would send its calls to peers, and even its gateway's calls to itself, through the machine's web proxy.
    # And what an operator has set for etcdctl would clash with the flags that it is given here.
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.lower().endswith("_proxy") and not name.startswith("ETCDCTL_") and name not in NEVER_INHERITED
    }
    own = {f"ETCD_{name.upper().replace('-', '_')}": str(value) for name, value in {**LOGGING, **settings}.items()}
    return inherited | ON_ARM | own


def url_of(host: str, port: int | None, tls: bool) -> str:
    return f"{'https' if tls else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"


def _listening(url: str, host: str) -> str:
    return url_of(host, urlsplit(url).port, url.startswith("https://"))
