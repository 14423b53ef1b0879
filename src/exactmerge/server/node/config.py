"""The settings of one node, as in node.toml. Relative paths are relative to that file."""

import ipaddress
import ssl
import tomllib
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from exactmerge.errors import Refused
from exactmerge.formats.api import Digest
from exactmerge.formats.names import check_name
from exactmerge.limits import MIB


class Tls(Struct, frozen=True, forbid_unknown_fields=True):
    ca: Path
    certificate: Path
    key: Path

    def server_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(self.certificate, self.key)
        context.num_tickets = 0  # They are a quarter of a handshake's cost, and the clients never resume a session.
        return context

    def client_context(self) -> ssl.SSLContext:
        """For calls to peers and to etcd, which asks for this node's certificate."""
        context = ssl.create_default_context(cafile=self.ca)
        context.load_cert_chain(self.certificate, self.key)
        return context


class NodeConfig(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    zone: str | None = None  # nodes that fail together share a zone; by default each is its own
    host: str = "127.0.0.1"  # to listen on
    port: Annotated[int, Meta(ge=1, le=65535)]
    url: str  # at which peers reach this node
    dir: Path
    # Read when the cluster is founded: the fewest copies of a blob. They rise with the nodes, to 3.
    copies: Annotated[int, Meta(ge=1, le=3)] = 3
    admin_token_hash: Digest
    peer_secret: Annotated[str, Meta(min_length=32)]
    etcd: tuple[str, ...] = ()  # the members' client URLs
    sqlite: Path | None = None  # instead of etcd, for nodes that share one machine
    tls: Tls | None = None
    threads: Annotated[int, Meta(ge=1)] | None = None  # for arithmetic; by default one a core
    memory_bytes: Annotated[int, Meta(ge=512 * MIB)] | None = None  # to plan with; by default all that it may have
    cache_bytes: Annotated[int, Meta(ge=MIB)] | None = None  # by default 1 GiB, or an 18th of a small memory
    disk_bytes: Annotated[int, Meta(ge=MIB)] | None = None  # the most that blobs may take; by default the whole disk


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def load_config(path: Path) -> NodeConfig:
    try:
        settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        config = msgspec.convert(settings, NodeConfig, dec_hook=lambda _, value: path.resolve().parent / value)
        check_name(config.name, "node")
    except (OSError, ValueError, msgspec.ValidationError, Refused) as error:
        raise Refused(f"cannot use {path}: {error}") from error
    if bool(config.etcd) == bool(config.sqlite):
        raise Refused(f"{path} must set exactly one of `etcd` and `sqlite`")
    in_the_clear = config.tls is None or not all(url.startswith("https://") for url in (config.url, *config.etcd))
    if in_the_clear and not is_loopback(config.host):
        raise Refused(
            f"{path} listens beyond loopback, so it needs a [tls] section and https URLs for itself and etcd; "
            "`exactmerge cluster init` writes such files"
        )
    return config
