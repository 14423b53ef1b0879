from collections.abc import Callable

from exactmerge.formats.pack import Buffer

class Context: ...
class Pump: ...

class Link:
    """Open, and closed from the call of `close` on. Then every call raises ValueError, as on a stopped pump."""

def context(ca: bytes, certificate: bytes, key: bytes, verify_flags: int, /) -> Context:
    """TLS settings for both ends, from the paths of three PEM files and an `ssl.VerifyFlags`."""

def create() -> tuple[Pump, int]:
    """A pump, and a descriptor that is readable while it has something to deliver."""

def run(pump: Pump, /) -> None:
    """Serve the pump's links until it is stopped, without the GIL."""

def stop(pump: Pump, /) -> None: ...
def deliver(pump: Pump, /) -> None:
    """Call back for each read, write and close that has ended, in the order in which they did."""

def open(pump: Pump, fd: int, context: Context | None, host: str | None, for_sites: Context | None = None, /) -> Link:
    """For a connected, non-blocking socket. Keep that open until `close` has called back.

    With `host`, this end is the client, and sends nothing unless the other has that host's certificate.
    Without, a caller is shown the certificate of `for_sites`, if there is one, unless it calls as a peer.
    """

def read(pump: Pump, link: Link, then: Callable[[bytes | ConnectionError], object], /) -> None:
    """One at a time. It gives no bytes only at the end of the stream, or after a close."""

def write(pump: Pump, link: Link, then: Callable[[int | ConnectionError], object], data: Buffer, /) -> None:
    """The data is not copied. After a write has failed, reads give what had arrived, and then fail too."""

def close(pump: Pump, link: Link, then: Callable[[int], object], /) -> None:
    """Once the writes have ended."""
