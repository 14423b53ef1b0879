"""The program etcd: which releases will do, and the settings that it runs with."""

import os
import re
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from urllib.parse import urlsplit

from exactmerge.deploy.member.config import MemberConfig, url_of
from exactmerge.errors import Refused, quote
from exactmerge.server.node.config import Tls

# For each minor release that is tested, its first patch that cannot lose an acknowledged write. Another may keep its
# log in a way that log.py misreads.
RELEASES = {(3, 4): 21, (3, 5): 5}
ON_ARM = {"ETCD_UNSUPPORTED_ARCH": "arm64"}  # 3.4 runs there only when told to.
# With TLS, etcd warns at every call through its gateway, which would bury all else.
LOGGING = {"logger": "zap", "log-outputs": "stderr", "log-level": "error"}
# etcd takes each of its flags from a variable, and images and other etcds leave such variables set. Many would stop
# a member or break the supervisor's promises, so only an operator's choices for metrics and for TLS reach it.
INHERITED = (
    "ETCD_LISTEN_METRICS_URLS",
    "ETCD_METRICS",
    "ETCD_CIPHER_SUITES",
    "ETCD_TLS_MIN_VERSION",
    "ETCD_TLS_MAX_VERSION",
    "ETCD_CLIENT_CRL_FILE",
    "ETCD_PEER_CRL_FILE",
    "ETCD_CLIENT_CERT_ALLOWED_HOSTNAME",
    "ETCD_PEER_CERT_ALLOWED_HOSTNAME",
    "ETCD_PEER_CERT_ALLOWED_CN",
)


def require_etcd(program: str = "etcd") -> None:
    if not shutil.which(program):
        raise Refused(f"the ledger needs the program `{program}` on PATH; on Debian, run `apt install etcd-server`")
    printed = subprocess.run([program, "--version"], capture_output=True, text=True, env=environment({}))
    said = (printed.stdout or printed.stderr).partition("\n")[0]
    major, minor, patch = map(int, [*re.findall(r"\d+", said), 0, 0, 0][:3])
    if (major, minor) not in RELEASES or patch < RELEASES[major, minor]:
        raise Refused(
            f"`{program} --version` says {quote(said)}; install etcd 3.5 (from 3.5.5) or 3.4 (from 3.4.21). "
            "Earlier releases can lose an acknowledged write, and later ones are not tested with exactmerge"
        )


def member_environment(config: MemberConfig, data: Path, peers: Mapping[str, str], founding: str) -> dict[str, str]:
    """`founding` is the id of a new ledger, or empty. `peers` has the URL of each member that a new one expects."""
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
        "auto-compaction-retention": "1m",
        "quota-backend-bytes": config.quota_bytes,
        "snapshot-count": 10_000,  # Bounds the log that is held in memory.
        "max-wals": 2,
        "max-snapshots": 2,
        "enable-grpc-gateway": "true",
    }
    # A peer is trusted for its certificate. The address that it calls from may be a NAT's or a second card's.
    settings["experimental-peer-skip-client-san-verification"] = "true"
    operators = {name: os.environ[name] for name in INHERITED if name in os.environ}
    return operators | environment(settings | tls_settings(config.tls) | tls_settings(config.tls, "peer-"))


def tls_settings(tls: Tls | None, side: str = "") -> dict[str, object]:
    if not tls:
        return {}
    files = {"cert-file": tls.certificate, "key-file": tls.key, "trusted-ca-file": tls.ca, "client-cert-auth": "true"}
    return {side + name: value for name, value in files.items()}


def environment(settings: Mapping[str, object]) -> dict[str, str]:
    """Settings go in variables, since a release warns of one that it does not know but stops at such a flag."""
    # etcd would send its calls to peers, and even its gateway's calls to itself, through the machine's web proxy.
    # And what an operator has set for etcdctl, or for the member's etcd, would clash in any other: a port, say.
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.lower().endswith("_proxy") and not name.startswith(("ETCDCTL_", "ETCD_"))
    }
    own = {f"ETCD_{name.upper().replace('-', '_')}": str(value) for name, value in {**LOGGING, **settings}.items()}
    return inherited | ON_ARM | own


def _listening(url: str, host: str) -> str:
    return url_of(host, urlsplit(url).port, url.startswith("https://"))
