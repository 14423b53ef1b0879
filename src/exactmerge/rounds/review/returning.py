"""Which rounds have come back, what an admin is told of them, and how they are let go. See `lineage.forked`."""

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.limits import ALL_ROUNDS
from exactmerge.rounds import sampling
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of, lineage
from exactmerge.rounds.state.facts import Round
from exactmerge.rounds.state.ledger import Delete, Put, Transaction
from exactmerge.rounds.state.view import Model, Roster, View

UNLISTED = "Sites that are erased, or were enrolled in the history that was given up, cannot be listed."
UNKNOWN_END = (
    "Nothing here tells how far the lost history came, so every later round is held too. To end that, once the "
    "rounds are past the last version that sites have, or to accept them all, add --round all"
)
ACCEPTED = "; the exposure is accepted"  # ends a line of the log


def seen(model: Roster) -> int:
    """The highest version of this history that a site may have, published or held."""
    return max(model.version, model.asked.shown)


def reached(view: View, model_id: str) -> lineage.Reach:
    """The same for all histories that the ledger knows to have been given up."""
    version, followed = view.read(key_of.reached(model_id), int), view.read(key_of.followed(model_id), lineage.Forks)
    return lineage.Reach(version or 0, followed)


def note_reached(view: View, model_id: str, version: int) -> Transaction | None:
    if version <= reached(view, model_id).version:
        return None
    return view.guarded(Put(key_of.reached(model_id), encode(version)))


def note_end(model: Model) -> Put | Delete:
    """For a history that is given up where it stands. It vouches for `reached`, unless it could not itself."""
    key = key_of.followed(model.id)
    return Delete(key) if model.round.open_ended else Put(key, encode(model.round.forks))


def hold_further(view: View, left: View) -> Transaction | None:
    """Up to the last round of a history that a recovery missed, for one model, unless that accepted the exposure."""
    lost = {model.id: model for model in left.models.values()}
    for model in view.models.values():
        current, twin = model.round, lost.get(model.id)
        last = max(seen(twin) if twin else 0, reached(left, model.id).version)
        is_accepted = current.returned == 0 and not (twin and twin.round.forks == current.forks)
        if not is_accepted and 0 <= model.version < last and current.last_returned < last:
            return _change(view, model, replace(current, returned=last))
    return None


def missing(model: Model) -> tuple[str, ...]:
    """The enrolled sites that do not count in a round that has come back. Any may be in a version that was given up."""
    if not model.round.has_returned:
        return ()
    enrolled = {site for site, enrolment in model.sites.items() if not enrolment.erased or model.has_upload_of(site)}
    return tuple(sorted(enrolled - {receipt.site for receipt in model.counted}))


def stays_open(model: Model) -> bool:
    """Whether the round has come back, and a site that it asks can still upload. Then only an admin closes it."""
    return model.round.has_returned and bool(sampling.awaited(model))


def decision(model: Model) -> str:
    """The danger, who is missing, and the ways out."""
    number, absent = model.round.number, missing(model)
    lacks = f"It lacks {obstacles.listed(absent)}" if absent else "It lacks no enrolled site"
    wait = "Wait for the same sites to push again, discard the round," if model.awaited else "Discard the round,"
    last = model.round.last_returned
    later = f". Each round up to {last} is held so; add --round {last} to accept them all" if last > number else ""
    if model.round.open_ended:
        later = f". Sites may have version {last}" * (last > number) + f". {UNKNOWN_END}"
    return (
        f"round {number} has come back with a restore or a recovery. If sites already have a version {number}, a new "
        f"one with a site more or less gives that site's update away. {lacks}. {UNLISTED} {wait} or run "
        f"`exactmerge round approve {model.name} --accept-exposure`{later}"
    )


def release(view: View, model: Model, number: int) -> Transaction | None:
    """Ends the hold on each round up to this one."""
    current = model.round
    if number == ALL_ROUNDS and current.open_ended:
        last = max(current.released, current.last_returned, current.number)
        return _change(view, model, replace(current, released=last, open_ended=False))
    number = current.last_returned if number == ALL_ROUNDS else number
    if number < current.number or number <= current.released or not current.may_be_out(number):
        return None
    return _change(view, model, replace(current, released=number))


def _change(view: View, model: Model, current: Round) -> Transaction:
    return view.guarded(Put(key_of.model(model.name), encode(current)))
