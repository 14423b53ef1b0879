"""A few figures for each recent round, which outlive the versions. One ledger key a model: history/MODEL."""

import math
from collections.abc import Iterable, Mapping, Sequence

import msgspec
from msgspec import Struct

from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Manifest
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Version
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import View

ROUNDS = 200
LONGEST_REST_S = 300.0

# When each step of a round first happened for each site: "upload" began; the end of a file was sent.
Steps = dict[str, dict[str, float]]
AHEAD = "ahead"  # The site was sent the end of the last version's fold, which has this version's grid.
GRID_FILES = ("patch", "grid", "base")


class Turnaround(Struct, frozen=True, array_like=True):
    """From the start of the round's last upload until its sites had been sent the version."""

    sites: int  # that have fetched it so far
    p50_s: float
    p99_s: float


class Traffic(Struct, frozen=True, array_like=True):
    """A round's bytes that a cloud charges for."""

    site_bytes: int = 0  # sent to sites while its version was the newest
    cross_zone_bytes: int = 0  # of its uploads and results

    def __add__(self, other: "Traffic") -> "Traffic":
        return Traffic(self.site_bytes + other.site_bytes, self.cross_zone_bytes + other.cross_zone_bytes)


class Point(Struct, frozen=True, array_like=True):
    version: int
    sites: int
    merge_s: float  # from the close to the publish
    error: float
    download_bytes: int
    turnaround: Turnaround | None = None
    rounding_error: float = 0.0
    traffic: Traffic = Traffic()


class Rest:
    """Between measures of one model: a quarter of its newest version's age, since some site may never fetch that."""

    def __init__(self) -> None:
        self._newest, self._seen_at, self._ends_at = ("", 0), 0.0, 0.0

    def is_over(self, now: float, model_id: str, version: int) -> bool:
        """If so, the next one begins."""
        if (model_id, version) != self._newest:
            self._newest, self._seen_at = (model_id, version), now
        elif now < self._ends_at:
            return False
        self._ends_at = now + min((now - self._seen_at) / 4, LONGEST_REST_S)
        return True


def earliest(reports: Iterable[Steps]) -> Steps:
    """Several nodes' reports as one."""
    merged: Steps = {}
    for report in reports:
        for step, times in report.items():
            known = merged.setdefault(step, {})
            for site, at in times.items():
                known[site] = min(at, known.get(site, at))
    return merged


def needs_of(manifest: Manifest) -> list[tuple[str, ...]]:
    """A site that held the last version has this one once it has had a step of each group."""
    wanted = {kind for result in manifest.shards for kind in result.wanted}
    groups = ("head", "head_patch"), ("spill",), (*GRID_FILES, *[AHEAD] * manifest.deferred)
    return [group for group in groups if wanted.intersection(group)]


def turnaround(
    steps: Steps, version: Version, counted: Iterable[str], needs: Sequence[Sequence[str]]
) -> Turnaround | None:
    def sent(site: str, files: Sequence[str]) -> float:
        return min(steps.get(file, {}).get(site, math.inf) for file in files)

    uploads = steps.get("upload", {})
    began = max((at for at in uploads.values() if at <= version.closed_at), default=version.closed_at)
    ends = (max((sent(site, files) for files in needs), default=math.inf) for site in counted)
    waits = sorted(round(max(0.0, end - began), 3) for end in ends if end < math.inf)
    if not waits:
        return None
    return Turnaround(len(waits), *(waits[math.ceil(share * len(waits)) - 1] for share in (0.5, 0.99)))


def points(view: View, name: str) -> dict[int, Point]:
    """Those that are stored, and one for each kept version that is not yet among them."""
    found = {
        number: Point(
            number,
            version.sites,
            round(max(0.0, version.published_at - version.closed_at), 3),
            float(f"{version.error:.3g}"),
            version.download_bytes,
            rounding_error=float(f"{version.rounding_error:.3g}"),
        )
        for number, version in view.model(name, unfinished=True).versions.items()
        if number
    }
    found |= {point.version: point for point in view.read(key_of.history(name), list[Point]) or ()}
    return dict(sorted(found.items())[-ROUNDS:])


def update(
    view: View, name: str, measured: Mapping[int, Turnaround], traffic: Mapping[int, Traffic] | None = None
) -> Transaction | None:
    """A measure of fewer sites or bytes never replaces one of more: a node that restarts forgets what it sent."""
    known, key = points(view, name), key_of.history(name)
    for number, fresh in measured.items():
        if (point := known.get(number)) and (point.turnaround is None or point.turnaround.sites < fresh.sites):
            known[number] = msgspec.structs.replace(point, turnaround=fresh)
    for number, sent in (traffic or {}).items():
        if point := known.get(number):
            most = map(max, msgspec.structs.astuple(point.traffic), msgspec.structs.astuple(sent))
            known[number] = msgspec.structs.replace(point, traffic=Traffic(*most))
    value = encode(list(known.values()))
    if not known or view.value(key) == value:
        return None
    return Transaction((view.unchanged(key), view.not_deleted(view.models[name].round.model_id)), (Put(key, value),))
