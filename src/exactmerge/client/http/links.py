"""The way to one URL: the web proxy that it goes through, and what the things in between have turned out to do."""

import base64
import functools
import ipaddress
import math
import os
import socket
import ssl
import sys
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import unquote_to_bytes, urlsplit
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

import aiohttp
from yarl import URL

from exactmerge import limits
from exactmerge.errors import Refused

KEEP_ALIVE_S = 4  # of silence, after which the kernel asks whether the other end still knows the connection
IP_BIND_ADDRESS_NO_PORT = 24  # Linux's number for it
EXPECT_AGAIN_S = 3600.0  # A paused node looks like a proxy that never invites a body, so that verdict must lapse.


def tls_context(ca: str | Path, with_system: bool = False) -> ssl.SSLContext:
    """Trusts the certificates in this file, which may be PEM or DER. It trusts the system's too only if asked to."""
    try:
        path = Path(ca).expanduser().absolute()
        found = os.stat(path)  # A copy may keep its original's time of modification.
        return _tls_context(path, (found.st_ino, found.st_size, found.st_ctime_ns), with_system)
    except (OSError, ValueError) as error:
        cause = "it is not a certificate in PEM or DER" if isinstance(error, ssl.SSLError | ValueError) else error
        raise Refused(f"cannot use {ca} as the cluster's CA certificate: {cause}", "certificate") from error


@functools.lru_cache(maxsize=16)
def _tls_context(path: Path, _state: tuple[int, ...], with_system: bool) -> ssl.SSLContext:
    data = path.read_bytes()
    is_der = data and b"-----BEGIN" not in data
    context = ssl.create_default_context(cadata=data) if is_der else ssl.create_default_context(cafile=path)
    if with_system:
        context.load_default_certs()
    return context


def _is_in_a_network(host: str, listed: str) -> bool:
    for entry in listed.split(","):
        with suppress(ValueError):
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry.strip(), strict=False):
                return True
    return False


class Proxy(NamedTuple):
    url: URL  # without its login
    headers: dict[str, str]


def _login(url: str) -> dict[str, str]:
    """In the very bytes that were given, as curl sends it. aiohttp would put it into Latin-1."""
    parts = urlsplit(url)
    if parts.username is None:
        return {}
    login = unquote_to_bytes(os.fsencode(f"{parts.username}:{parts.password or ''}"))
    return {"Proxy-Authorization": f"Basic {base64.b64encode(login).decode()}"}


def proxy_for(url: str) -> Proxy | None:
    """By HTTPS_PROXY and NO_PROXY. Plain HTTP never goes to a proxy, which could read the token."""
    target = URL(url)
    settings = getproxies_environment() if target.scheme == "https" else {}
    named, host = settings.get("https") or settings.get("all"), target.host or ""
    if not named or _is_in_a_network(host, settings.get("no", "")):
        return None
    if proxy_bypass_environment(f"{host}:{target.port}", settings):
        return None
    with suppress(ValueError):
        proxy = URL(named := named if "://" in named else f"http://{named}")
        if proxy.scheme in ("http", "https") and proxy.host and proxy.port:
            return Proxy(proxy.origin(), _login(named))
    # The setting may hold a password, so it is not shown.
    raise Refused(
        f"{'HTTPS_PROXY' if 'https' in settings else 'ALL_PROXY'} is not the URL of a web proxy: write it like "
        f"http://proxy.example.org:3128, or list {host} in NO_PROXY",
        "proxy",
    )


@dataclass
class Link:
    url: str
    proxy: Proxy | None
    refused_bytes: float = math.inf  # the smallest body that something in between has turned away
    uninviting_until: float = -math.inf  # while it is thought not to pass on `100 Continue`
    drops_ranges: bool = False  # whether it has answered a request for a range with the whole file
    is_impatient: bool = False  # whether something in between has given up waiting for an answer

    def __str__(self) -> str:
        return f"{self.url} (through the proxy {self.proxy.url})" if self.proxy else self.url

    @property
    def options(self) -> dict[str, Any]:
        """For each of aiohttp's requests."""
        return {"proxy": self.proxy.url, "proxy_headers": self.proxy.headers} if self.proxy else {}


class Links(dict[str, Link]):
    """By URL."""

    def __missing__(self, url: str) -> Link:
        return self.setdefault(url, Link(url, proxy_for(url)))

    def invites(self, url: str, now: float) -> bool:
        """Whether to send `Expect: 100-continue`. If two URLs fail at it, the cause is likely on the way to all."""
        failing = [link.url for link in self.values() if link.uninviting_until > now]
        return url not in failing and len(failing) < 2


def _kept_alive(address: tuple[Any, ...]) -> socket.socket:
    """A machine that lost power and is back answers probes, and says nothing on its old connections until asked."""
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    if sys.platform == "darwin":
        idle = socket.TCP_KEEPALIVE
    else:
        idle = socket.TCP_KEEPIDLE
    for option, value in ((idle, KEEP_ALIVE_S), (socket.TCP_KEEPINTVL, KEEP_ALIVE_S), (socket.TCP_KEEPCNT, 60)):
        made.setsockopt(socket.IPPROTO_TCP, option, value)
    return made


def _coming_from(source: str, address: tuple[Any, ...]) -> socket.socket:
    made = _kept_alive(address)
    made.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
    made.bind((source, 0))
    return made


class Connector(aiohttp.TCPConnector):
    """With a `ca`, a node is trusted by that alone. An https proxy is trusted by that or by the system's CAs.

    Each new connection goes by the file as it is then.
    """

    def __init__(self, links: Links, ca: str | Path | None, source: str | None = None) -> None:
        self._trust = tls_context(ca) if ca else None
        sockets = functools.partial(_coming_from, source) if source else _kept_alive
        super().__init__(limit=0, keepalive_timeout=limits.IDLE_S / 2, socket_factory=sockets)
        self._links, self._ca = links, ca

    def _get_ssl_context(self, req: aiohttp.ClientRequest) -> ssl.SSLContext | None:
        """aiohttp has no option for it: it gives a proxy the context of the request that goes through."""
        proxies = (link.proxy.url for link in self._links.values() if link.proxy)
        if self._ca and req.is_ssl() and not req.proxy and req.url.origin() in proxies:
            return tls_context(self._ca, with_system=True)
        if self._ca and req.is_ssl():
            with suppress(Refused):  # The file is being replaced just now.
                self._trust = tls_context(self._ca)
            return self._trust
        return super()._get_ssl_context(req)
