"""A model takes over another's sites, whose tokens then work for it alone. See journal/taking-over-sites.md.

A token still names the model that it was made for. The enrolment that has it now records that name, so it is found
after that model is deleted, and in a restored backup.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.formats.names import SiteName, token_matches
from exactmerge.rounds import (
    admin,
    charges,
    expiry,
    obstacles,
    participation,
    refusals,
    safeguards,
    tokens,
)
from exactmerge.rounds.facts import Enrolment, Moved
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import Model, View

AT_ONCE = 16  # sites in one transaction, to stay within etcd's limit


def holder(view: View, claimed: SiteName, token: str) -> SiteName:
    """Whom the token stands for now, if it was taken over. A restored model may still list it, with fewer moves."""
    found, most = claimed, 0
    for name, model in view.models.items():
        enrolment = model.sites.get(claimed.site)
        if not (enrolment and (moved := enrolment.moved) and moved.made_for == claimed.model):
            continue
        if moved.times > most and token_matches(token, enrolment.token_hash or ""):
            found, most = SiteName(name, claimed.site), moved.times
    return found


def moved_to(name: str) -> Refused:
    return Refused(
        f"model {name} has taken this site over; start again with a pull, by exactmerge 0.7.0 or later", "moved"
    )


def check(old: Model, new: Model) -> None:
    if old is new:
        raise Refused(f"model {new.name} cannot take over its own sites")
    for model in (old, new):
        if model.round.model_id in model.locks:
            raise Refused(f"the sites of {model.name} are locked; {tokens.how_to_unlock(model.name)}", "conflict")
    if old.policy.token_lifetime_s and not new.policy.token_lifetime_s:
        raise Refused(
            f"the tokens of {old.name} expire, and at {new.name} they would work for ever; first run "
            f"`exactmerge model policy {new.name} --token-lifetime TIME`",
            "conflict",
        )
    if old.policy.seal_uploads and not new.policy.seal_uploads:
        raise Refused(
            f"the uploads to {old.name} are sealed, and at {new.name} an auditor could read them; first run "
            f"`exactmerge model policy {new.name} --seal-uploads`, or lift the seal of {old.name}",
            "conflict",
        )


def can_move(old: Model, new: Model, site: str) -> bool:
    """A site that the new model has enrolled or revoked itself stays as it is."""
    there = new.sites.get(site)
    return site in old.sites and bool(old.sites[site].token_hash) and (there is None or there.moved_to is not None)


def move(
    view: View, source: str, name: str, sites: Sequence[str], now: float, accepts_differences: bool = False
) -> Transaction | None:
    old, new = view.model(source), view.model(name)
    check(old, new)
    if not (moving := [site for site in sites if can_move(old, new, site)]):
        return None
    writes = expiry.first_terms(view, new)
    # Its line in the log fails the write if another has given out a number meanwhile.
    for number, site in enumerate(moving, participation.next_number(new.sites)):
        was = old.sites[site]
        writes.append(Put(f"site/{name}/{site}", encode(_arrived(view, old, new, site, number, now))))
        writes.append(Put(f"site/{source}/{site}", encode(replace(was, token_hash=None, moved=None, moved_to=name))))
        known = charges.taken_over(old, new, site)
        if site in new.sites:
            known = refusals.of_all_so_far(new, known)
        if known != refusals.of(new, site):
            writes.append(Put(refusals.key(new, site), encode(known)))
    policies = (f"policy/{name}", f"policy/{source}")
    relied_on = (*policies, *(write.key for write in writes), *(refusals.key(old, site) for site in moving))
    mark = tokens.taken_over(old.round.model_id, new.round.model_id)
    brought = (write for site in moving for write in expiry.brought(view, old, new, site, now))
    limited = (site for site in moving if safeguards.Limits.of(old.sites[site]) != safeguards.Limits())
    limits = (safeguards.of_site(new, site, old.sites[site]) for site in limited)
    transaction = Transaction(tuple(map(view.unchanged, relied_on)), (*writes, *brought, *limits, mark))
    return admin.logged(transaction, now, "take_over_sites", f"{name}: {obstacles.listed(moving, 100)}, from {source}")


def _arrived(view: View, old: Model, new: Model, site: str, number: int, now: float) -> Enrolment:
    was, terms = old.sites[site], expiry.terms_of(view, old.name)
    earlier = was.moved or Moved(old.name, 0, None)
    key, new_terms = earlier.renewal_key or (terms.key if terms else None), expiry.terms_of(view, new.name)
    moving = expiry.on_moving(view, old, new, site, now)
    there = new.sites.get(site) or Enrolment(
        None, unused=True, first_round=new.round.number + (not new.round.open), number=number
    )
    return replace(
        was,
        unused=there.unused,
        number=there.number,
        numbered_in=there.numbered_in,
        first_round=there.first_round,
        expires_at=moving.expires_at,
        moved=Moved(earlier.made_for, earlier.times + 1, key, new_terms.graces if new_terms else 0),
        paid_before=charges.paid_on_last_records(old, site),
    )
