"""Choosing and checking the ports to listen on."""

import fcntl
import os
import random
import socket
import tempfile
from pathlib import Path
from urllib.parse import urlsplit

from exactmerge.errors import Refused

# Below the ports that the kernel gives to outgoing connections, one of which could take a stopped node's place.
PORTS = range(12000, 32000)


def take_ports(count: int) -> list[int]:
    """A counter that all of a user's clusters share hands ports out in turn, so none is soon given twice."""
    counter = Path(tempfile.gettempdir()) / f"exactmerge-ports-{os.getuid()}"
    with open(os.open(counter, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600), "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        start = int.from_bytes(file.read(4) or random.randbytes(3))
        ports: list[int] = []
        for turn in range(start, start + len(PORTS)):
            port = PORTS[turn % len(PORTS)]
            if _is_free(port):
                ports.append(port)
            if len(ports) == count:
                file.seek(0)
                file.write(((turn + 1) % len(PORTS)).to_bytes(4))
                return ports
    raise Refused(f"fewer than {count} of the ports {PORTS.start} to {PORTS.stop - 1} are free")


def ports_in_a_row() -> tuple[int, int, int]:
    """For a ledger member, so that a node finds its supervisor."""
    for _ in PORTS:
        first, second, third = take_ports(3)
        if third == first + 2:
            return first, second, third
    raise Refused(f"no three ports in a row are free from {PORTS.start} to {PORTS.stop - 1}")


def require_free(host: str, *urls: str) -> None:
    for port in (urlsplit(url).port for url in urls):
        try:
            socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET).close()
        except OSError as error:
            raise Refused(
                f"cannot listen on port {port} of {host}: {os.strerror(error.errno or 0)}. "
                "Is this member running already, or the system's own etcd service?"
            ) from error


def accepts_connections(url: str) -> bool:
    """As even a paused program does."""
    address = urlsplit(url)
    try:
        socket.create_connection((address.hostname, address.port or 443), timeout=3).close()
    except OSError:
        return False
    return True


def is_listening(host: str, port: int) -> bool:
    """Found by trying to listen there, since connections that have just ended must not count."""
    try:
        socket.create_server((host, port)).close()
    except OSError:
        return True
    return False


def _is_free(port: int) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind(("127.0.0.1", port))
        except OSError:
            return False
        return True
