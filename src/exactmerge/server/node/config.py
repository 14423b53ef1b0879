"""The settings of one node, as in node.toml. Relative paths are relative to that file."""

import hashlib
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

PEER_PROTOCOLS = ["exactmerge-peer", "http/1.1"]  # as in wire/_pump.c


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
        """For calls to the ledger's members, which ask for this node's certificate."""
        context = ssl.create_default_context(cafile=self.ca)
        context.load_cert_chain(self.certificate, self.key)
        return context

    def peer_context(self) -> ssl.SSLContext:
        """For calls to a node, which then shows the cluster's own certificate, and not the one for sites."""
        context = self.client_context()
        context.set_alpn_protocols(PEER_PROTOCOLS)
        return context

    def fingerprint(self, *secrets: str | None) -> str:
        """Of the files as they are now. A program takes it as it starts, to tell later which ones it runs with."""
        try:
            texts = [path.read_bytes().split() for path in (self.ca, self.certificate)]
        except OSError as error:
            raise Refused(f"cannot use {error.filename}: {error.strerror}") from error
        return hashlib.sha256(msgspec.json.encode([texts, secrets])).hexdigest()[:16]


class SiteTls(Struct, frozen=True, forbid_unknown_fields=True):
    certificate: Path  # followed by those of any intermediate CAs
    key: Path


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
    other_peer_secret: Annotated[str, Meta(min_length=32)] | None = None  # accepted too, during a rotation
    etcd: tuple[str, ...] = ()  # the members' client URLs
    sqlite: Path | None = None  # instead of etcd, for nodes that share one machine
    tls: Tls | None = None
    site_tls: SiteTls | None = None  # what all but peers are shown; by default the certificate of `tls`
    threads: Annotated[int, Meta(ge=1)] | None = None  # for arithmetic; by default one a core
    memory_bytes: Annotated[int, Meta(ge=512 * MIB)] | None = None  # to plan with; by default all that it may have
    cache_bytes: Annotated[int, Meta(ge=MIB)] | None = None  # by default an eighteenth of the memory
    disk_bytes: Annotated[int, Meta(ge=MIB)] | None = None  # the most that blobs may take; by default the whole disk

    def fingerprint(self) -> str:
        return self.tls.fingerprint(self.peer_secret, self.other_peer_secret) if self.tls else ""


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
    if config.site_tls and not config.tls:
        raise Refused(f"{path} has a [site_tls] section, so it needs a [tls] section too, for calls between nodes")
    in_the_clear = config.tls is None or not all(url.startswith("https://") for url in (config.url, *config.etcd))
    if in_the_clear and not is_loopback(config.host):
        raise Refused(
            f"{path} listens beyond loopback, so it needs a [tls] section and https URLs for itself and etcd; "
            "`exactmerge cluster init` writes such files"
        )
    return config
