"""Running totals over a round's uploads, so that one more upload or copy costs the same however many there are.

A model makes each when it is first asked for, and drops it when anything changes that it cannot follow.
"""

from bisect import insort
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from exactmerge.formats.manifest import Receipt
from exactmerge.rounds.state.facts import BlobId, Entry, Round

FEW_CLAIMS = 16  # are put in their places one by one. More are sorted in.


class Split:
    """A round's accepted uploads in ledger order: those that count, and those that an admin has set aside."""

    def __init__(self) -> None:
        self.counted: list[Receipt] = []
        self.excluded: list[Receipt] = []

    def catch_up(self, current: Round, accepted: Sequence[Receipt]) -> None:
        for receipt in accepted[len(self.counted) + len(self.excluded) :]:
            (self.excluded if current.sets_aside(receipt.site, receipt.round) else self.counted).append(receipt)


class Tally:
    """What obstacles.py needs to know of the uploads that count."""

    def __init__(self) -> None:
        self.claims: list[int] = []  # of examples, the least first
        self.total = 0
        self.top: Receipt | None = None  # the first with the largest claim
        self.over_cap: list[str] = []
        self.by_changes = defaultdict[bytes | None, list[str]](list)  # sites, by the mask of the matrices they change
        self.changers = np.zeros(0, np.int64)  # of each matrix, among the sites whose masks are known
        self.coasters = Counter[int]()  # by matrix, those of them that had no gradient for it

    def catch_up(
        self, counted: Sequence[Receipt], entries: Mapping[str, Entry], cap_of: Callable[[str], int | None]
    ) -> None:
        fresh, masks = counted[len(self.claims) :], Counter[bytes]()
        for receipt in fresh:
            self.total += receipt.examples
            if self.top is None or receipt.examples > self.top.examples:
                self.top = receipt
            if receipt.examples > (cap_of(receipt.site) or receipt.examples):
                self.over_cap.append(receipt.site)
            mask = entries[receipt.site].measures.changes
            self.by_changes[mask].append(receipt.site)
            if mask is not None:
                masks[mask] += 1
            if coasts := entries[receipt.site].measures.coasts:
                self.coasters.update(np.flatnonzero(np.unpackbits(np.frombuffer(coasts, np.uint8))).tolist())
        for mask, sites in masks.items():
            more = sites * np.unpackbits(np.frombuffer(mask, np.uint8)).astype(np.int64)
            self.changers = self.changers + more if len(self.changers) else more
        self._add_claims([receipt.examples for receipt in fresh])

    def _add_claims(self, claims: list[int]) -> None:
        if len(claims) > FEW_CLAIMS:
            self.claims = sorted(self.claims + claims)
            return
        for claim in claims:
            insort(self.claims, claim)


class Sizes:
    """Of some blobs together."""

    def __init__(self, sizes: dict[BlobId, int]) -> None:
        self._sizes, self.total_bytes = sizes, sum(sizes.values())

    def resize(self, blob: BlobId, size: int) -> None:
        """Any other blob is ignored."""
        if blob in self._sizes:
            self.total_bytes += size - self._sizes[blob]
            self._sizes[blob] = size

    def drop(self, blob: BlobId) -> None:
        self.total_bytes -= self._sizes.pop(blob, 0)
