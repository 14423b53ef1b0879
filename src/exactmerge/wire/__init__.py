"""A node's connections. Their system calls and TLS run on threads that never need the interpreter."""

from importlib import import_module

from exactmerge.errors import Refused

try:
    import_module("exactmerge.wire._pump")
except ImportError as error:
    raise Refused(
        f"this installation cannot run a node ({error}). A node needs Linux and OpenSSL 3. To build from source, "
        "install libssl-dev (or openssl-devel), then install exactmerge again with pip's --no-cache-dir"
    ) from error
