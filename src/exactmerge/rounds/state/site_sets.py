"""Running sets of a model's sites, so that neither a draw nor a status has to go through them all."""

from collections.abc import Mapping, Sequence
from hashlib import blake2b

import numpy as np
from numpy.typing import NDArray

from exactmerge.formats.manifest import Receipt
from exactmerge.rounds.state.facts import MISSES, Enrolment, Entry, Refusals


def name_hash(name: str) -> int:
    """Stands for a site in a Draw."""
    return int.from_bytes(blake2b(name.encode(), digest_size=7).digest())


def last_number(sites: Mapping[str, Enrolment]) -> int:
    return max((enrolment.number for enrolment in sites.values()), default=0)


class Turnout:
    """How many of a round's accepted uploads came from the sites that it drew."""

    def __init__(self) -> None:
        self.drawn = self._seen = 0

    def catch_up(self, drawn: frozenset[int], accepted: Sequence[Receipt]) -> None:
        self.drawn += sum(name_hash(receipt.site) in drawn for receipt in accepted[self._seen :])
        self._seen = len(accepted)


class Roll:
    def __init__(self) -> None:
        self.names: dict[int, str] = {}  # of the sites with a valid token, by their hashes
        self.late: set[str] = set()  # those that have missed the close MISSES times since their last accepted upload
        self.awaited: set[str] | None = None  # those that are asked and have yet to upload; made by sampling.py
        self.withdrawn: dict[str, int] = {}  # as in their enrolments, of the sites with a valid token that have it
        self.paused: set[str] = set()  # likewise
        self._hashes: NDArray[np.uint64] | None = None

    @property
    def hashes(self) -> NDArray[np.uint64]:
        if self._hashes is None:
            self._hashes = np.fromiter(self.names, np.uint64, len(self.names))
        return self._hashes

    def note_enrolment(self, site: str, enrolment: Enrolment | None, drawn: frozenset[int] | None) -> None:
        own, self._hashes = name_hash(site), None
        if enrolment and enrolment.token_hash is not None:
            self.names[own] = site
        else:
            self.names.pop(own, None)
        if enrolment and own in self.names and enrolment.withdrawn is not None:
            self.withdrawn[site] = enrolment.withdrawn
        else:
            self.withdrawn.pop(site, None)
        (self.paused.add if enrolment and own in self.names and enrolment.paused else self.paused.discard)(site)
        if drawn is None or own in drawn:
            self.awaited = None

    def note_pushes(self, site: str, number: int, entry: Entry | None, refusals: Refusals | None) -> None:
        """`number` is that of the round under way."""
        accepted, missed = entry.round if entry else 0, refusals.missed if refusals else ()
        if self.awaited and accepted == number:
            self.awaited.discard(site)
        if len(missed) == MISSES and missed[0] > accepted and name_hash(site) in self.names:
            self.late.add(site)
        else:
            self.late.discard(site)
