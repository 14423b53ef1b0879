"""How far a model came in each stretch of its history, which tells what a round had long after its receipts are gone.

A stretch lasts until any node starts or the model is restored. History can be put back only at such a point, so within
a stretch it is one line, and a cluster that came as far in it as a backup did has all that the backup has.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds import starts
from exactmerge.rounds.facts import Entry, Reach, Round
from exactmerge.rounds.view import Model, View

KEPT = 500  # of a model
BY_ADMIN = "!"  # The admin's changes to a round are counted apart, as they are not ordered with its uploads.


def current(view: View, model: Model) -> str:
    return digest(encode([starts.mark(view), view.generation(model).deletions]))[:12]


def _furthest(reaches: Iterable[Reach]) -> tuple[Reach, ...]:
    by_stretch = {reach.stretch: reach for reach in sorted(reaches)}
    return tuple(sorted(by_stretch.values())[-KEPT:])


def _of_uploads(uploads: Iterable[Entry]) -> list[Reach]:
    return [Reach(entry.round, count, entry.stretch) for count, entry in enumerate(uploads, 1)]


def after_publish(model: Model) -> tuple[Reach, ...]:
    uploads = _of_uploads(model.entries[receipt.site] for receipt in model.accepted)
    return _furthest((*model.round.reached, *(reach for reach in uploads if reach.stretch)))


def _changes(under_way: Round) -> list[Reach]:
    return [reach for reach in under_way.reached if reach.round == under_way.number and reach.steps]


def with_change(view: View, model: Model, changed: Round) -> Round:
    """For an exclusion, a discard or a rollback."""
    count = 1 + max((reach.steps for reach in _changes(changed)), default=0)
    reach = Reach(changed.number, count, current(view, model) + BY_ADMIN)
    return replace(changed, reached=_furthest((*changed.reached, reach)))


def before_changes(under_way: Round) -> tuple[Reach, ...]:
    """For a round that begins anew."""
    changes = _changes(under_way)
    return _furthest(reach._replace(steps=0) if reach in changes else reach for reach in under_way.reached)


def needed(under_way: Round, uploads: Iterable[Entry]) -> list[Reach]:
    """The round's last upload and its last change. One that an earlier release has made is in no stretch."""
    is_changed = bool(under_way.dropped) or under_way.restores is not None
    unknown = [Reach(under_way.number, 1, "")] if is_changed else []
    return _of_uploads(uploads)[-1:] + (_changes(under_way)[-1:] or unknown)


def has_reached(later: Round, reach: Reach) -> bool | None:
    """Of a round that is over. None if that was never noted, or is forgotten."""
    if own := next((each for each in later.reached if each.stretch == reach.stretch), None):
        return own >= reach
    is_forgotten = len(later.reached) == KEPT and later.reached[0] >= reach
    return None if is_forgotten or not reach.stretch else False
