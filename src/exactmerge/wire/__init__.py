"""A node's connections. Their system calls and TLS run on threads that never need the interpreter."""

from importlib.util import find_spec

from exactmerge.errors import Refused

if find_spec("exactmerge.wire._pump") is None:
    raise Refused(
        "this installation cannot run a node, since it was built without OpenSSL's headers or not on Linux; "
        "install libssl-dev (or openssl-devel), then install exactmerge again with pip's --no-cache-dir"
    )
