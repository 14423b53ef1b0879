"""Remembers what a private site's budgets have paid, so that no copy of one pays for the same round again.

That is in the site's lasting record, so it holds at each of its models and through a restore. A model has only the last
charge that was made there, beside the site's refusals. See journal/training-privacy.md.
"""

import secrets

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.charges import Charge, Standing
from exactmerge.formats.documents import encode
from exactmerge.formats.review import PRIVATE_ROUNDS
from exactmerge.limits import BUDGETS
from exactmerge.rounds import refusals
from exactmerge.rounds.identity import identities
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Identity, Paid
from exactmerge.rounds.state.ledger import Put, Transaction, joined
from exactmerge.rounds.state.view import Model, View


def standing(view: View, model: Model, site: str) -> Standing:
    cap, (_, record) = obstacles.cap_of(model, site) or None, identities.of(view, model, site)
    most = None if cap else obstacles.most_uncapped(model, site)
    charge, earlier = _last_charge(model, site, record), _budgets(model, site, record)
    earlier.pop(charge.budget if charge else "", None)
    return Standing(cap, most, charge, earlier, paid_before(view, model, site), model.round.precedent is not None)


def _last_charge(model: Model, site: str, record: Identity) -> Charge | None:
    """Unless the site has paid or moved since, in a history or at a model that this one has not seen."""
    charge = refusals.of(model, site).charge
    return charge if charge and (record.last_paid is None or record.last_paid.id == charge.id) else None


def _budgets(model: Model, site: str, record: Identity) -> dict[str, int]:
    """With those that only the model has, from a release before 0.11.0."""
    known = refusals.of(model, site)
    last = [(known.charge.budget, known.charge.rounds)] if known.charge else []
    return dict(sorted([*known.earlier, *last, *record.budgets.items()]))


def last_word(view: View, model: Model, site: str) -> str:
    """For an upload to note, so that it shows whether it came after the site's last payment and its last move."""
    record = view.identities.get(model.sites[site].id)
    return record.last_paid.id if record and record.last_paid else ""


def unspent_charge(view: View, model: Model, site: str) -> Charge | None:
    """The site's last, if no upload has followed it."""
    entry, charge = model.entries.get(site), _last_charge(model, site, identities.of(view, model, site)[1])
    is_spent = charge and entry and charge.round <= entry.round and entry.paid == last_word(view, model, site)
    return None if is_spent else charge


def paid_before(view: View, model: Model, site: str) -> int | None:
    """The private rounds of which this model has no trace. It holds until the site pays or pushes here."""
    (_, record), enrolment, entry = identities.of(view, model, site), model.sites[site], model.entries.get(site)
    if _last_charge(model, site, record):
        return None
    if record.last_paid:
        return None if entry and entry.paid == record.last_paid.id else record.last_paid.rounds
    return None if entry and entry.round >= enrolment.first_round else enrolment.paid_before


def _paid_on_last_records(view: View, model: Model, site: str) -> int | None:
    """The private rounds behind the site's last upload or payment. None if it has made neither."""
    entry, charge = model.entries.get(site), unspent_charge(view, model, site)
    if (before := paid_before(view, model, site)) is not None or not (entry or charge):
        return before
    uploaded = int(entry.measures.metrics.get(PRIVATE_ROUNDS, 0)) if entry else 0
    return max(uploaded, charge.rounds if charge else 0)


def _paying(record: Identity, budgets: dict[str, int], rounds: int, own_id: str) -> Identity:
    number = record.last_paid.number if record.last_paid else 0
    return replace(record, budgets=budgets, last_paid=Paid(number + 1, rounds, own_id))


def leaving(view: View, model: Model, site: str, record: Identity) -> Identity:
    """The record of a site that is taken over, with all that this model knows of its private rounds."""
    rounds = _paid_on_last_records(view, model, site)
    return record if rounds is None else _paying(record, _budgets(model, site, record), rounds, secrets.token_hex(8))


def note(view: View, model: Model, site: str, charge: Charge) -> Transaction | None:
    known, (site_id, record) = refusals.of(model, site), identities.of(view, model, site)
    if known.charge == charge:
        return None
    paid = _budgets(model, site, record)
    if (rounds := paid.get(charge.budget, 0)) >= charge.rounds:
        raise Refused(
            f"another copy of this privacy budget has paid for {obstacles.counted(rounds, 'round')}, so nothing "
            "is pushed; run one `train` for a site, with the newest budget",
            "budget",
        )
    if charge.budget not in paid and len(paid) >= BUDGETS:
        raise Refused(
            f"this site has paid from {BUDGETS:,} privacy budgets, the most that the cluster keeps count of, so "
            "nothing is pushed; ask the admin to enrol it under another name",
            "budget",
        )
    record = _paying(record, paid | {charge.budget: charge.rounds}, charge.rounds, charge.id)
    key = refusals.key(model, site)
    guards = (view.unchanged(key), view.unchanged(key_of.site(model.name, site)))
    noting = Transaction(guards, (Put(key, encode(replace(known, charge=charge, earlier=()))),))
    return joined([noting, identities.recorded(view, site, {site_id: record})])
