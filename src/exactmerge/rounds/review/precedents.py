"""The measure of claims and updates that one round leaves for the next. See journal/short-rounds.md.

Uploads are refused by it, and only accepted uploads can change it. So a round that was cut short must not set it.
"""

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.rounds.review import obstacles, outliers
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Precedent
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

GUARDS = ("dominant_site", "outlier")  # the codes of the refusals that go by a precedent
WHOLE_SHARE = 0.75  # of a round's uploads, the least that must not be cut short


def after(model: Model) -> Precedent | None:
    """Of the round that is being published."""
    last, receipts = model.round.precedent, model.receipts
    if not receipts.counted:
        return obstacles.precedent_after_discard(model)
    whole = [receipt for receipt in receipts.counted if not receipts.measures[receipt.site].cut_short]
    # Any measure is better than none, or one site of three could keep the guards off for good.
    is_first = not last and 2 * len(whole) > len(receipts.counted)
    if len(whole) < WHOLE_SHARE * len(receipts.counted) and not is_first:
        return last
    claims = obstacles.claims_of(whole)
    # Two whole uploads give no usual norm by themselves. With a third, the median is still one of theirs.
    norms = outliers.usual_norms(receipts.measures[receipt.site] for receipt in whole)
    norms = norms or outliers.usual_norms(receipts.measures[receipt.site] for receipt in receipts.counted)
    if last and len(whole) < len(receipts.counted) and claims.total < WHOLE_SHARE * last.claims.total:
        return replace(last, norms=norms)  # The few that were cut short may be the large sites.
    return Precedent(model.round.number, claims, norms)


def refused_sites(model: Model) -> list[str]:
    """Whom the guards have refused in the open round, and who have no upload in it since."""
    number = model.round.number
    return sorted(
        site
        for site, known in model.refusals.items()
        if any(each.code in GUARDS and each.round == number for each in known.recent) and not model.has_upload_of(site)
    )


def clear(view: View, name: str, number: int) -> Transaction | None:
    """Have the open round judged as a model's first round is, by its own uploads alone."""
    current = view.model(name).round
    if number != current.number or not current.open:
        raise Refused(f"round {number} of {name} is not open, so it takes no upload that could be refused", "conflict")
    if current.precedent is None:
        return None
    cleared = Put(key_of.model(name), encode(replace(current, precedent=None)))
    return Transaction((view.unchanged(key_of.model(name)),), (cleared,))
