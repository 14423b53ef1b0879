"""Every error says what the caller may conclude. Its `code` is the same in Python and over HTTP."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager


class ExactMergeError(Exception):
    """The base of all errors. Raised as itself, it says nothing about the outcome and a retry will not help."""

    code = "error"

    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message)
        self.code = code or self.code


class Refused(ExactMergeError):
    """The request did not take effect and never will. A refused upload never counts."""

    code = "invalid"


class Unavailable(ExactMergeError):
    """The request may or may not have taken effect. Repeating it is safe."""

    code = "unavailable"


class Damaged(Unavailable):
    """Bytes do not match their hash. Another copy, or another try, may be whole."""

    code = "damaged"


@contextmanager
def unless_landed(landed: Callable[[], str | None]) -> Iterator[None]:
    """No refusal leaves the block if a part of the request has taken effect. `landed` says which part, if any."""
    try:
        yield
    except Refused as refusal:
        if not (part := landed()):
            raise
        raise ExactMergeError(f"{part}, and the rest was turned down: {refusal}", refusal.code) from None


def clock_advice(failure: str) -> str | None:
    """If OpenSSL's words say that a certificate is outside its dates. It goes by this machine's clock."""
    if "certificate is not yet valid" not in failure and "certificate has expired" not in failure:
        return None
    return (
        f"this machine's clock says {time.strftime('%Y-%m-%d %H:%M UTC', time.gmtime())}. Set it if that is wrong; "
        "otherwise the certificate or its CA's must be renewed (`exactmerge cluster renew`)"
    )


def quote(text: object, limit: int = 200) -> str:
    """Users' text as it appears in a message: quoted, escaped and short."""
    shown = repr(text)
    return shown if len(shown) <= limit else f"{shown[:limit]}..."
