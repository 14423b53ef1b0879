"""The one thing that passes between histories: a token that has ended in any of them has ended in all."""

from collections.abc import Set
from functools import partial

from exactmerge.rounds import admin, tokens
from exactmerge.rounds.intents import Decide
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import View

AT_ONCE = 100  # in one transaction, to stay within etcd's limit


def marks(view: View) -> set[str]:
    return {key for key in view.raw if key.startswith("token/") and "/ended/" in key}


def carry_over(view: View, marks: Set[str], now: float) -> list[Decide]:
    """The steps towards a ledger that has these marks, and has revoked each site whose token is among them."""
    lacking = marks - view.raw.keys()
    keys, steps = sorted(lacking), list[Decide]()
    for name, model in view.models.items() if lacking else ():
        for site in (site for site in model.sites if _has_ended(view, name, site, lacking)):
            steps += [partial(_revoke, name=name, site=site, marks=lacking, now=now)] * 2
    return steps + [partial(_mark, keys=keys[at : at + AT_ONCE]) for at in range(0, len(keys), AT_ONCE)]


def _has_ended(view: View, name: str, site: str, marks: Set[str]) -> bool:
    model = view.models.get(name)
    if model is None or model.version < 0 or site not in model.sites:
        return False
    return tokens.ended(model.round.model_id, model.sites[site].token_hash or "").key in marks


def _revoke(view: View, name: str, site: str, marks: Set[str], now: float) -> Transaction | None:
    """Takes two steps: the site may have used its token in the other history, so it counts for the default minimum."""
    if not _has_ended(view, name, site, marks):
        return None
    return admin.join(view, name, site) or admin.set_token(view, name, site, None, now)


def _mark(_: View, keys: list[str]) -> Transaction:
    return Transaction((), tuple(Put(key, b"1") for key in keys))
