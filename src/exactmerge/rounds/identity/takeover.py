"""A model takes over another's sites, whose tokens then work for it alone. See journal/taking-over-sites.md.

A token still names the model that it was made for. The site's record keeps that name, so it is found
after that model is deleted, and in a restored backup.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.formats.names import SiteName, token_matches
from exactmerge.rounds import admin, charges, refusals, repeats
from exactmerge.rounds.identity import differences, expiry, identities, tokens
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.ledger import Put, Transaction, joined
from exactmerge.rounds.state.view import Model, View

AT_ONCE = 16  # sites in one transaction, to stay within etcd's limit
# The fields of an enrolment that follow its site as they are. The others are the model's, or copy the site's record.
MOVING = ("settings", "paid_before", "withdrawals")


def holder(view: View, claimed: SiteName, token: str) -> SiteName:
    """Whom the token stands for now, if it was taken over."""
    for name in view.heirs:
        enrolment = view.models[name].sites.get(claimed.site) if name in view.models else None
        if not (enrolment and (moved := enrolment.moved) and moved.made_for == claimed.model):
            continue
        if token_matches(token, enrolment.token_hash or ""):
            return SiteName(name, claimed.site)
    return claimed


def moved_to(name: str) -> Refused:
    return Refused(
        f"model {name} has taken this site over; start again with a pull, by exactmerge 0.7.0 or later", "moved"
    )


def check(old: Model, new: Model) -> None:
    if old is new:
        raise Refused(f"model {new.name} cannot take over its own sites")
    for model in (old, new):
        if model.id in model.locks:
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


def can_move(view: View, old: Model, new: Model, site: str) -> bool:
    """A site that the new model has enrolled, revoked or erased itself stays as it is."""
    if site not in old.sites or not old.sites[site].token_hash or new.id in identities.of(view, old, site)[1].barred:
        return False
    return site not in new.sites or new.sites[site].moved_to is not None


def move(
    view: View,
    source: str,
    name: str,
    sites: Sequence[str],
    now: float,
    accepts_differences: bool = False,
    of_layouts: Sequence[str] = (),  # the differences that the ledger does not show
) -> Transaction | None:
    old, new = view.model(source), view.model(name)
    check(old, new)
    if not (moving := [site for site in sites if can_move(view, old, new, site)]):
        return None
    if not accepts_differences:
        others = (*of_layouts, *_lower_minimum(view, old, new))
        differences.check_none(source, old.policy, name, new.policy, others)
    writes, changes = expiry.first_terms(view, new), list[Transaction]()
    # Its line in the log fails the write if another has given out a number meanwhile.
    for number, site in enumerate(moving, new.next_number):
        site_id, record = identities.of(view, old, site)
        record = charges.leaving(view, old, site, record)
        record, dates = expiry.moved(view, record, new.id, new.policy.token_lifetime_s, now)
        record = identities.after(record, "moved", new.id, now, models=record.models | {new.id: name})
        enrolments = {source: replace(old.sites[site], id=site_id), name: _arrived(old, new, site, site_id, number)}
        changes += [identities.recorded(view, site, {site_id: record}, enrolments), Transaction((), tuple(dates))]
        if site in new.sites:
            known = refusals.of_all_so_far(new, replace(refusals.of(new, site), charge=None))
            writes.append(Put(refusals.key(new, site), encode(known)))
    policies = (key_of.policy(name), key_of.policy(source))
    left = (key for site in moving for key in (refusals.key(old, site), key_of.entry(source, site)))
    relied_on = (*policies, *(write.key for write in writes), *left)
    transaction = joined([Transaction(tuple(map(view.unchanged, relied_on)), tuple(writes)), *changes])
    return admin.logged(transaction, now, "take_over_sites", f"{name}: {obstacles.listed(moving, 100)}, from {source}")


def _lower_minimum(view: View, old: Model, new: Model) -> Iterator[str]:
    """The default minimum counts the sites that have left, and those are not taken over."""
    arriving = (site for site in old.sites if can_move(view, old, new, site))
    before, after = obstacles.min_sites_with(old, ()), obstacles.min_sites_with(new, arriving)
    if after < before and not (old.policy.min_sites or new.policy.min_sites):
        yield f"the default min_sites from {before} to {after}"


def _arrived(old: Model, new: Model, site: str, site_id: str, number: int) -> Enrolment:
    there = new.sites.get(site) or Enrolment(
        None, unused=True, first_round=new.round.number + (not new.round.open), number=number
    )
    return replace(
        there,
        **{name: getattr(old.sites[site], name) for name in MOVING},
        id=site_id,
        came_used=there.came_used or obstacles.has_pulled(old, site),
        brought=repeats.to_bring(old, site),
    )
