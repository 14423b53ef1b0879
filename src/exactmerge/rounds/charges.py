"""Remembers what a private site's budgets have paid, so that no copy of one pays for the same round again.

It is kept with the site's refusals, which also outlast an upload that never counts. See journal/training-privacy.md.
"""

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.charges import Charge, Standing
from exactmerge.formats.documents import encode
from exactmerge.formats.review import PRIVATE_ROUNDS
from exactmerge.rounds import refusals
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Refusals
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

EARLIER_KEPT = 64  # budgets of a site, beside the one that paid last


def standing(model: Model, site: str) -> Standing:
    cap, known = obstacles.cap_of(model, site) or None, refusals.of(model, site)
    most = None if cap else obstacles.most_uncapped(model, site)
    has_precedent = model.round.precedent is not None
    return Standing(cap, most, known.charge, dict(known.earlier), paid_before(model, site), has_precedent)


def paid_before(model: Model, site: str) -> int | None:
    """It holds until the site pays or pushes at this model."""
    enrolment, entry = model.sites[site], model.entries.get(site)
    has_pushed = refusals.of(model, site).charge or (entry and entry.round >= enrolment.first_round)
    return None if has_pushed else enrolment.paid_before


def paid_on_last_records(model: Model, site: str) -> int | None:
    """The private rounds behind the site's last upload or payment. None if it has made neither."""
    entry, charge = model.entries.get(site), refusals.of(model, site).charge
    if (before := paid_before(model, site)) is not None or not (entry or charge):
        return before
    uploaded = int(entry.measures.metrics.get(PRIVATE_ROUNDS, 0)) if entry else 0
    return max(uploaded, charge.rounds if charge and (entry is None or charge.round > entry.round) else 0)


def taken_over(old: Model, new: Model, site: str) -> Refusals:
    """The site's record at the new model, with what each budget has paid at either. The records are the same."""
    paid: dict[str, int] = {}
    for known in (refusals.of(new, site), refusals.of(old, site)):
        last = [(known.charge.budget, known.charge.rounds)] if known.charge else []
        for budget, rounds in (*known.earlier, *last):
            paid[budget] = max(rounds, paid.pop(budget, 0))
    return replace(refusals.of(new, site), charge=None, earlier=tuple(paid.items())[-EARLIER_KEPT:])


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
    relied_on = (view.unchanged(key), view.unchanged(key_of.site(model.name, site)))
    return Transaction(relied_on, (Put(key, encode(noted)),))
