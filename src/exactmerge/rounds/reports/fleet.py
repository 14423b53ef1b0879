"""How each of a model's sites is doing, from the ledger and from the nodes' sightings."""

from bisect import bisect_left
from collections.abc import Mapping, Sequence

import numpy as np

from exactmerge.formats.api import SiteStatus
from exactmerge.formats.presence import TROUBLE_TEXTS, TROUBLES
from exactmerge.rounds import sampling
from exactmerge.rounds.participation import Part, alias
from exactmerge.rounds.reports.sightings import ENDS, SILENT_S, Key, Sighting
from exactmerge.rounds.state.view import Model

RECENT_ROUNDS = 20


def _times_counted(model: Model, parts: Sequence[Part]) -> list[int]:
    """By the sites' numbers."""
    times = np.zeros(model.next_number, int)
    for part in (part for part in parts if part.counted):
        times += np.unpackbits(np.frombuffer(part.counted, np.uint8), count=len(times))
    return list(times.tolist())


def _state(seen: Sighting | None, last_seen: float | None, now: float) -> str:
    if seen and (now - seen.at < SILENT_S or seen.doing.state in ENDS):
        return seen.doing.state
    return "unseen" if last_seen is None else "silent"


def _last_error(model: Model, site: str, seen: Sighting | None) -> tuple[str | None, float | None]:
    """Of a refusal that it has recorded, the cluster knows more than the site may say."""
    known, entry = model.refusals.get(site), model.entries.get(site)
    refusal = known.recent[0] if known and known.recent else None
    if not (seen and seen.trouble):
        return (refusal.message, refusal.time) if refusal else (None, None)
    if refusal:
        stands = entry is None or entry.round < (refusal.round or 0)
        is_later = refusal.time > seen.trouble_time and not seen.doing.trouble  # A trouble that lasts is the last.
        if is_later or (stands and seen.trouble == TROUBLES.get(refusal.code, "refused")):
            return refusal.message, refusal.time
    return TROUBLE_TEXTS[seen.trouble], seen.trouble_time


def site_statuses(
    model: Model, recent: Sequence[Part], sightings: Mapping[Key, Sighting], now: float
) -> list[SiteStatus]:
    """`now` is by the sightings' clock."""
    counted, versions = _times_counted(model, recent), [part.version for part in recent]
    awaited = sampling.awaited(model)

    def status(site: str) -> SiteStatus:
        enrolment, seen = model.sites[site], sightings.get((model.round.model_id, site))
        accepted_at = model.entries[site].accepted_at if site in model.entries else None
        last_seen = seen.time if seen else accepted_at
        error, error_at = _last_error(model, site, seen)
        return SiteStatus(
            name=site,
            revoked=enrolment.token_hash is None,
            max_examples=enrolment.max_examples,
            receipt=model.receipt(site),
            accepted_at=accepted_at,
            first_round=enrolment.first_round,
            moved_to=enrolment.moved_to,
            paused=enrolment.paused,
            awaited=site in awaited,
            drawn=sampling.is_drawn(model, site),
            settings=enrolment.settings,
            state=_state(seen, last_seen, now),
            last_seen=last_seen,
            last_error=error,
            last_error_at=error_at,
            counted=counted[enrolment.number],
            recent_rounds=len(versions) - bisect_left(versions, max(1, enrolment.first_round, enrolment.numbered_in)),
        )

    aliases = {alias(model, enrolment) for enrolment in model.sites.values() if enrolment.erased}
    return list(map(status, sorted(model.sites.keys() - aliases)))
