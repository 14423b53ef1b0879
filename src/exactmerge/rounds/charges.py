"""Remembers each private site's last payment, so that no copy of its budget pays for the same round again.

It is kept with the site's refusals, which also outlast an upload that never counts. See journal/training-privacy.md.
"""

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.charges import Charge, Standing
from exactmerge.formats.documents import encode
from exactmerge.rounds import obstacles, refusals
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import Model, View


def standing(model: Model, site: str) -> Standing:
    cap = obstacles.cap_of(model, site) or None
    return Standing(cap, None if cap else obstacles.most_uncapped(model, site), refusals.of(model, site).charge)


def note(view: View, model: Model, site: str, charge: Charge) -> Transaction | None:
    known = refusals.of(model, site)
    if (last := known.charge) == charge:
        return None
    if last and last.budget == charge.budget and last.rounds >= charge.rounds:
        raise Refused(
            f"another copy of this privacy budget has paid for {obstacles.counted(last.rounds, 'round')}, so nothing "
            "is pushed; run one `train` for a site, with the newest budget",
            "budget",
        )
    key = refusals.key(model, site)
    relied_on = (view.unchanged(key), view.unchanged(f"site/{model.name}/{site}"))
    return Transaction(relied_on, (Put(key, encode(replace(known, charge=charge))),))
