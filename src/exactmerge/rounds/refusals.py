"""Makes a refusal final. A paused node may hold an earlier attempt at the same upload, and accept it much later.

So a site is told of a refusal only once the ledger has it, under a number. An attempt says the highest number that its
sender knew of, and cannot be accepted if its upload has been refused since. A new push of the same bytes can, as after
the admin has raised a cap.
"""

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.documents import encode
from exactmerge.formats.review import Refusal
from exactmerge.rounds.facts import Refusals
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import Model, View

KEPT = 5  # for each site
NAMES_KEPT, NAME_CHARACTERS = 64, 12  # of those before them. Past that, a site must show that it knows of them all.
MESSAGE_CHARACTERS = 500


def key(model: Model, site: str) -> str:
    return f"refusal/{model.name}/{site}"


def of(model: Model, site: str) -> Refusals:
    return model.refusals.get(site, Refusals())


def newest(model: Model) -> list[Refusal]:
    return sorted((item for known in model.refusals.values() for item in known.recent), key=lambda item: -item.time)


def check_not_refused(model: Model, site: str, number: int, upload: str, again: int) -> None:
    """`again` is the number of the last refusal that the sender knew of."""
    known = of(model, site)
    if earlier := next((item for item in known.recent if item.upload == upload), None):
        if earlier.number > again:
            raise Refused(f"this upload was refused before: {earlier.message}", "refused_before")
    elif number <= known.forgotten_round and max(known.forgotten, known.named.get(upload[:NAME_CHARACTERS], 0)) > again:
        raise Refused("this upload may be one of those that were refused before", "refused_before")


def refuse(
    view: View, model: Model, site: str, number: int | None, upload: str | None, error: Refused, now: float
) -> Transaction:
    known, entry = of(model, site), model.entries.get(site)
    if entry and entry.upload == upload and not model.is_set_aside(site):
        raise Unavailable(f"{error}. But another attempt at this upload is accepted; ask again")
    cause = (error.code, str(error)[:MESSAGE_CHARACTERS])
    same = [item for item in known.recent if upload and item.upload == upload]
    if same and error.code == "refused_before":
        cause = (same[0].code, same[0].message)
    fresh = Refusal(now, site, number, upload, *cause, known.count + 1)
    recent = [fresh, *(item for item in known.recent if item not in same)]
    forgotten, forgotten_round, named = known.forgotten, known.forgotten_round, dict(known.named)
    if forgotten_round < model.round.number:  # No attempt at an earlier round can be accepted any more.
        forgotten, named = 0, {}
    if len(recent) > KEPT and (oldest := recent.pop()).round is not None:
        named[(oldest.upload or "")[:NAME_CHARACTERS]] = oldest.number
        forgotten_round = max(forgotten_round, oldest.round)
    if len(named) > NAMES_KEPT:
        forgotten, named = max(named.values()), {}
    relied_on = (key(model, site), f"entry/{model.name}/{site}", f"site/{model.name}/{site}")
    write = Put(key(model, site), encode(Refusals(tuple(recent), forgotten, forgotten_round, named)))
    return Transaction(tuple(map(view.unchanged, relied_on)), (write,))
