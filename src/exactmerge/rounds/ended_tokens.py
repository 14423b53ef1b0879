"""The one thing that passes between histories: a token that has ended in any of them has ended in all."""

from collections.abc import Set

from exactmerge.rounds import admin, tokens
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import View

AT_ONCE = 100  # in one transaction, to stay within etcd's limit


def marks(view: View) -> set[str]:
    return {key for key in view.raw if key.startswith("token/") and "/ended/" in key}


def carry_over(view: View, marks: Set[str], now: float) -> Transaction | None:
    """The next step towards a ledger that has these marks, and has revoked each site whose token is among them."""
    if not (lacking := marks - view.raw.keys()):
        return None
    for model in view.models.values():
        for site, enrolment in model.sites.items() if model.version >= 0 else ():
            if enrolment.token_hash and tokens.ended(model.round.model_id, enrolment.token_hash).key in lacking:
                # The site may have used its token in the other history, so it counts for the default minimum.
                return admin.join(view, model.name, site) or admin.set_token(view, model.name, site, None, now)
    return Transaction((), tuple(Put(key, b"1") for key in sorted(lacking)[:AT_ONCE]))
