"""JSON documents: the one place that turns bytes from outside into checked structures."""

from typing import ClassVar, TypeVar

import msgspec

from exactmerge.errors import Refused

FORMAT = 1

T = TypeVar("T")


class Document(msgspec.Struct, frozen=True, kw_only=True):
    """A stored document. It states its format, so that a later release can tell how to read it."""

    format: int = FORMAT
    NEWEST: ClassVar[int] = FORMAT

    def __post_init__(self) -> None:
        if not FORMAT <= self.format <= self.NEWEST:
            reads = f"this release reads format {self.NEWEST}"
            raise ValueError(f"it has format {self.format} and {reads}; upgrade exactmerge")


def encode(value: object) -> bytes:
    return msgspec.json.encode(value)


def decode(data: bytes | bytearray | memoryview, kind: type[T], what: str) -> T:
    try:
        return msgspec.json.decode(data, type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise Refused(f"{what} is not valid: {str(error)[:300]}") from error
