"""What a site and a node tell each other of an upload that takes several tries."""

from typing import NamedTuple

from exactmerge.errors import Unavailable

SENT_HEADER = "Exactmerge-Sent"
WAITED_HEADER = "Exactmerge-Waited"  # beside it: whole seconds since the first try
VALUES_HEADER = "Exactmerge-Values"  # VALUES.EXAMPLES, by which a repeat that names another start gets its receipt
CHECKED_HEADER = "Exactmerge-Checked"  # of a 503: the bytes of the upload that this node will not check again


class Unfinished(Unavailable):
    """A node's answer to a try that it could not end in time."""

    code = "busy"

    def __init__(self, checked_bytes: int) -> None:
        super().__init__("the node has had no time to finish with this upload yet")
        self.checked_bytes = checked_bytes


class Sent(NamedTuple):
    """A hint, so that few nodes need be asked for the start. Without one that makes sense, all are."""

    size: int  # the most of the upload that any try has sent
    urls: tuple[str, ...]  # to which those tries went

    def __str__(self) -> str:
        return " ".join((str(self.size), *self.urls))

    @classmethod
    def parse(cls, text: str) -> "Sent | None":
        size, *urls = text.split(" ")
        return cls(int(size), tuple(urls)) if size.isascii() and size.isdigit() and len(size) < 19 and urls else None
