"""Remembers what a private site's budgets have paid, so that no copy of one pays for the same round again.

It is kept with the site's refusals, which also outlast an upload that never counts. See journal/training-privacy.md.
"""

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.charges import Charge, Standing
from exactmerge.formats.documents import encode
from exactmerge.rounds import obstacles, refusals
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import Model, View

EARLIER_KEPT = 64  # budgets of a site, beside the one that paid last


def standing(model: Model, site: str) -> Standing:
    cap, known = obstacles.cap_of(model, site) or None, refusals.of(model, site)
    return Standing(cap, None if cap else obstacles.most_uncapped(model, site), known.charge, dict(known.earlier))


def note(view: View, model: Model, site: str, charge: Charge) -> Transaction | None:
    known = refusals.of(model, site)
    if (last := known.charge) == charge:
        return None
    paid = dict(known.earlier) | ({last.budget: last.rounds} if last else {})
    if (rounds := paid.pop(charge.budget, 0)) >= charge.rounds:
        raise Refused(
            f"another copy of this privacy budget has paid for {obstacles.counted(rounds, 'round')}, so nothing "
            "is pushed; run one `train` for a site, with the newest budget",
            "budget",
        )
    noted = replace(known, charge=charge, earlier=tuple(paid.items())[-EARLIER_KEPT:])
    key = refusals.key(model, site)
    relied_on = (view.unchanged(key), view.unchanged(f"site/{model.name}/{site}"))
    return Transaction(relied_on, (Put(key, encode(noted)),))
