"""Keeps an adapter that was accepted from counting in a second round. See journal/one-name-for-an-adapter.md.

A proof shows that an adapter was trained anew. Any other is compared with the site's last few: by its factors, and by
its values, which stay the same on another start. They follow a site to the model that takes it over.
"""

from itertools import chain, repeat

from exactmerge.errors import Refused
from exactmerge.formats.upload import Cover
from exactmerge.formats.withdrawal import WITHDRAWN
from exactmerge.limits import RECENT_ADAPTERS
from exactmerge.rounds.state.facts import Earlier, Entry
from exactmerge.rounds.state.view import Model

TRAIN_ANEW = "train a new one from the version that you pulled, with an empty output_dir"


def _recent(entry: Entry | None) -> list[tuple[str, Earlier]]:
    """With the digest of each one's factors, the newest first. Releases before 0.11.0 noted only that."""
    if entry is None:
        return []
    latest = Earlier(entry.round, entry.measures.values, entry.measures.update_norm == 0)
    return list(zip(entry.recent, chain([latest], entry.earlier, repeat(Earlier())), strict=False))


def remembered(previous: Entry | None, factors: str) -> tuple[tuple[str, ...], tuple[Earlier, ...]]:
    """The `recent` and the `earlier` of the entry that takes this one's place."""
    kept = _recent(previous)[: RECENT_ADAPTERS - 1]
    return (factors, *(name for name, _ in kept)), tuple(noted for _, noted in kept)


def to_bring(model: Model, site: str) -> tuple[str, ...]:
    """For the site's enrolment at its next model."""
    own = (noted.values or factors for factors, noted in _recent(model.entries.get(site)) if not noted.is_idle)
    return tuple(dict.fromkeys((*own, *model.sites[site].brought)))[:RECENT_ADAPTERS]


def check_new(model: Model, cover: Cover, factors: str) -> None:
    if cover.verified:
        return
    enrolment, entry, names = model.sites[cover.site], model.entries.get(cover.site), {factors, cover.values} - {""}
    same = next((noted for name, noted in _recent(entry) if names & {name, noted.values}), None)
    if entry is None or same is None:
        if names.intersection(enrolment.brought):
            raise _twice("by a model that this site has left")
        return
    if same.is_idle and cover.vouched and cover.stamped:  # A site may send no change on purpose, in every round.
        return
    if enrolment.withdrawn is not None and same.round <= enrolment.withdrawn + 1:
        raise Refused(
            f"this site sent this adapter before it withdrew records, so it can never count; {TRAIN_ANEW}", WITHDRAWN
        )
    # Where its last upload was left out, the same seed and records make it again from the same weights.
    is_left_out = same.round == entry.round and model.is_left_out(cover.site)
    if not (cover.vouched and is_left_out):
        raise _twice("in an earlier round", ", or push with --assume-start if it was trained anew" * is_left_out)


def _twice(where: str, way_out: str = "") -> Refused:
    return Refused(
        f"this adapter was already accepted {where}, so it would count twice, or come back after a rollback; "
        f"{TRAIN_ANEW}. If the same seed made it again, change the seed{way_out}",
        "wrong_start",
    )
