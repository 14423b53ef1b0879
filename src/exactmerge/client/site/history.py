"""What a workspace remembers of its pulls and pushes. No I/O."""

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.formats.documents import Document

PULLS_KEPT = 64


class Pulled(Struct, frozen=True):
    version: int
    at_ns: int  # when it was first pulled, by the file system's clock
    pushed: bool = False


class History(Document, frozen=True):
    origin: str | None = None  # which tells one model from another of the same name
    seen: int | None = None  # the newest version that the cluster has shown
    pulls: tuple[Pulled, ...] = ()
    nodes: tuple[str, ...] = ()  # the lone URL that the site was given, then its spares

    @property
    def last_pulled(self) -> int | None:
        return self.pulls[-1].version if self.pulls else None

    def saw(self, version: int) -> "History":
        return replace(self, seen=max(version, self.seen or 0))

    def pulled(self, version: int, at_ns: int) -> "History":
        if version == self.last_pulled:
            return self
        return replace(self.saw(version), pulls=(*self.pulls, Pulled(version, at_ns))[-PULLS_KEPT:])

    def pushed(self, version: int) -> "History":
        pulls = tuple(replace(pull, pushed=True) if pull.version == version else pull for pull in self.pulls)
        return replace(self.saw(version), pulls=pulls)

    def straggled_from(self, saved_ns: int, version: int) -> int | None:
        """The older version that an adapter with no stamp was trained from, if its time shows that.

        That is so if the workspace held that version when the adapter was saved, and nothing was pushed from it.
        """
        held = [pull for pull in self.pulls if pull.at_ns <= saved_ns]
        return held[-1].version if held and held[-1].version < version and not held[-1].pushed else None
