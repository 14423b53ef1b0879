"""What a workspace remembers of its pulls and pushes. No I/O."""

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import Latest
from exactmerge.formats.documents import Document
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.review import Metrics

PULLS_KEPT = 64
SEAL_LOST = "the round has lost its seal, as by a restore, so nothing is sent until the admin sets --seal-uploads again"


class Pulled(Struct, frozen=True):
    version: int
    at_ns: int  # when it was first pulled so, by the file system's clock
    rank: int | None = 0  # None if it was only fetched, which leaves `base` as it was
    restored_at: float | None = None  # of the last restore before it
    heeded: str = ""  # as in its stamp


class Accepted(Struct, frozen=True):
    """An upload that the cluster confirmed. A restore or a recovery can make it forget that."""

    receipt: Receipt
    metrics: Metrics

    def is_forgotten_in(self, latest: Latest) -> bool:
        """The answer must be to this site, and younger than the receipt."""
        last = latest.receipt
        return last is None or (last.round <= self.receipt.round and last.upload != self.receipt.upload)


class History(Document, frozen=True):
    origin: str | None = None  # which tells one model from another of the same name
    model: tuple[str, str] = ("", "")  # its name and its id, from 0.11.0
    seen: int | None = None  # the newest version that the cluster has shown
    pulls: tuple[Pulled, ...] = ()
    nodes: tuple[str, ...] = ()  # the lone URL that the site was given, then its spares
    seen_manifest: str | None = None  # of `seen`, since a cluster that was restored gives that number again
    seen_forks: tuple[tuple[int, float], ...] = ()  # that led to `seen`, and outlast the cluster's copy of it
    out_of_turn: bool = False  # the round after the last pull's version had not drawn the site by then
    sealed_round: int = 0  # the last that it has seen sealed
    accepted: dict[str, Accepted] = {}  # noqa: RUF012 - the newest of each site; msgspec copies the default
    replaced_ledgers: frozenset[str] = frozenset()
    witness: str = ""  # that came with the last news, such as a version or a receipt
    withdrawn: dict[str, int] = {}  # noqa: RUF012 - by site, as in Latest. Only releases before 0.11.0 wrote it.

    @property
    def last_pulled(self) -> int | None:
        return self.pulls[-1].version if self.pulls else None

    def saw(self, version: int, manifest: str | None = None) -> "History":
        if self.seen is None or version > self.seen:
            return replace(self, seen=version, seen_manifest=manifest)
        if version == self.seen and manifest:
            if self.seen_manifest not in (None, manifest):
                raise Refused(
                    f"the cluster was restored to an earlier state, and its version {version} is not the one that this "
                    f"site saw; pull into a new folder, or again once version {version + 1} is published",
                    "restored",
                )
            return replace(self, seen_manifest=manifest)
        return self

    def saw_seal(self, latest: Latest) -> "History":
        return replace(self, sealed_round=max(self.sealed_round, latest.version + 1)) if latest.sealed else self

    def misses_seal(self, latest: Latest) -> bool:
        """No admin can unseal a round, but a restore can."""
        return self.sealed_round == latest.version + 1 and not latest.sealed

    def with_receipt(self, new: Accepted) -> "History":
        site = new.receipt.site
        if (old := self.accepted.get(site)) and (old.receipt.round > new.receipt.round or old.receipt == new.receipt):
            return self
        return replace(self, accepted=self.accepted | {site: new})

    def without_receipt_of(self, site: str) -> "History":
        return replace(self, accepted={name: each for name, each in self.accepted.items() if name != site})

    def without_receipt(self, old: Accepted) -> "History":
        return replace(self, accepted={site: each for site, each in self.accepted.items() if each != old})

    @property
    def _starts(self) -> list[Pulled]:
        """What `base` has held, in turn."""
        return [pull for pull in self.pulls if pull.rank is not None]

    def last_taken(self, latest: Latest, for_turn: bool) -> int:
        """The newest version that the folder has pulled or its site has pushed from, and need not pull again.

        A round that had not drawn the site may yet give it a turn. So does a withdrawal, which makes a pull void. But
        adapters without a proof could not show that they came after it.
        """
        pulled = -1 if self.last_pulled is None else self.last_pulled
        is_void = pulled == latest.version and self.pulls[-1].heeded != latest.heeded
        is_void = is_void and not (latest.receipt and latest.receipt.unverified)
        again = latest.open and (is_void or (for_turn and self.out_of_turn))
        return max(pulled - again, latest.last_pushed - 1)

    def pulled(
        self, version: int, at_ns: int, rank: int | None = 0, restored_at: float | None = None, heeded: str = ""
    ) -> "History":
        held = [(pull.version, pull.rank, pull.heeded) for pull in self._starts[-1:]]
        is_same = version == self.last_pulled and heeded == self.pulls[-1].heeded
        if is_same and (rank is None or held == [(version, rank, heeded)]):
            return self
        pulls = (*self.pulls, Pulled(version, at_ns, rank, restored_at, heeded))
        return replace(self.saw(version), pulls=pulls[-PULLS_KEPT:])

    def pulled_only_since_restore(self, version: int, latest: Latest) -> bool:
        restores = {pull.restored_at for pull in self.pulls if pull.version == version}
        return latest.restored_at is not None and restores == {latest.restored_at}
