"""What a site says of its earlier tries when it resumes an upload, so that few nodes need be asked for the start."""

from typing import NamedTuple

SENT_HEADER = "Exactmerge-Sent"


class Sent(NamedTuple):
    """Only a hint. Without one that makes sense, every node is asked."""

    size: int  # the most of the upload that any try has sent
    urls: tuple[str, ...]  # to which those tries went

    def __str__(self) -> str:
        return " ".join((str(self.size), *self.urls))

    @classmethod
    def parse(cls, text: str) -> "Sent | None":
        size, *urls = text.split(" ")
        return cls(int(size), tuple(urls)) if size.isascii() and size.isdigit() and len(size) < 19 and urls else None
