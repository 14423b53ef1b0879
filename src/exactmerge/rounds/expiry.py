"""When a site's token expires, and when it is renewed. See journal/expiring-tokens.md.

`expiry/MODEL/terms` has the key that seals renewals. A seal is all that makes one valid, so renewing ends no token and
waits for no write. `expiry/MODEL/DIGEST` is only for the admin's list: the end of the last renewal seen with a token.
"""

import secrets
import shlex
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy, SiteStatus
from exactmerge.formats.documents import encode
from exactmerge.formats.names import SiteName
from exactmerge.formats.renewals import Renewal
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Guard, Put, Transaction
from exactmerge.rounds.tokens import DIGITS
from exactmerge.rounds.view import Model, View

# Of a lifetime. A token is renewed at an age between these that follows from its hash, so the sites spread out.
EARLIEST, LATEST = 1 / 8, 1 / 4


class Terms(Struct, frozen=True):
    key: str
    grace_until: float = 0.0  # No token expires before, so those that were in use without a lifetime can be renewed.
    graces: int = 0  # how often one was given


def _terms_key(name: str) -> str:
    return f"expiry/{name}/terms"


def seen_key(name: str, token_hash: str) -> str:
    return f"expiry/{name}/{token_hash[:DIGITS]}"


def terms_of(view: View, name: str) -> Terms | None:
    fact = view.raw.get(_terms_key(name))
    return msgspec.json.decode(fact.value, type=Terms) if fact and fact.value else None


def seen_until(view: View, name: str, token_hash: str) -> int:
    fact = view.raw.get(seen_key(name, token_hash))
    return int(fact.value) if fact and fact.value else 0


def first_terms(view: View, model: Model) -> list[Put]:
    """For the first sites of a model that was created with a lifetime."""
    is_lacking = model.policy.token_lifetime_s and not terms_of(view, model.name)
    return [Put(_terms_key(model.name), encode(Terms(secrets.token_hex(32))))] if is_lacking else []


def new_terms(view: View, model: Model, policy: Policy, now: float) -> list[Put]:
    """For a change to this policy."""
    before, after = model.policy.token_lifetime_s, policy.token_lifetime_s
    if after is None or after == before:
        return []
    old = terms_of(view, model.name) or Terms(secrets.token_hex(32))
    if before is None and model.sites:
        return [Put(_terms_key(model.name), encode(Terms(old.key, now + after, old.graces + 1)))]
    return [Put(_terms_key(model.name), encode(replace(old, grace_until=min(old.grace_until, now + after))))]


def end_of_new(model: Model, now: float) -> float:
    """For the enrolment of a token that is given out now."""
    return now + model.policy.token_lifetime_s if model.policy.token_lifetime_s else 0.0


def _key(terms: Terms, enrolment: Enrolment) -> str:
    return (enrolment.moved and enrolment.moved.renewal_key) or terms.key


def end_of(view: View, model: Model, site: str, renewal: Renewal | None = None) -> float | None:
    """Of the site's token with this renewal. None if it has no token, or one that does not expire."""
    enrolment = model.sites[site]
    if not (model.policy.token_lifetime_s and enrolment.token_hash and (terms := terms_of(view, model.name))):
        return None
    key = _key(terms, enrolment)
    renewed_until = renewal.expires_at if renewal and renewal.is_sealed(key, enrolment.token_hash) else 0
    came_later = enrolment.moved is not None and enrolment.moved.graces == terms.graces
    return max(enrolment.expires_at, 0.0 if came_later else terms.grace_until, renewed_until)


def known_end(view: View, model: Model, site: str) -> float | None:
    """With the last renewal that the site was seen to have."""
    end = end_of(view, model, site)
    return None if end is None else max(end, seen_until(view, model.name, model.sites[site].token_hash or ""))


def with_ends(view: View, model: Model, sites: Iterable[SiteStatus], now: float) -> list[SiteStatus]:
    ends = ((site, known_end(view, model, site.name)) for site in sites)
    return [site if end is None else replace(site, expires_at=end, expired=end <= now) for site, end in ends]


def check(named: SiteName, end: float, now: float) -> None:
    if now >= end:
        raise Refused(
            f"the token expired at {datetime.fromtimestamp(end, UTC):%Y-%m-%d %H:%M} UTC. If this site has run "
            "since, use the account or the folder that it ran in, which keep its renewals. Otherwise ask the admin "
            f"for a new token, which this prints: exactmerge site rotate {named.model} {shlex.quote(named.site)}",
            "unauthorized",
        )


def renewal_due(view: View, model: Model, site: str, end: float, now: float) -> Renewal | None:
    lifetime_s, hashed, terms = model.policy.token_lifetime_s, model.sites[site].token_hash, terms_of(view, model.name)
    if not (lifetime_s and hashed and terms):
        return None
    age = EARLIEST + (LATEST - EARLIEST) * int(hashed[:8], 16) / 16**8
    if end - now > (1 - age) * lifetime_s:
        return None
    return Renewal.sealed(_key(terms, model.sites[site]), hashed, int(now), int(now + lifetime_s))


def note_seen(view: View, seen: Mapping[SiteName, tuple[str, int]]) -> Transaction | None:
    """`seen` has the hash of each site's token, and the end of the renewal that came with it."""
    guards, writes = list[Guard](), list[Put]()
    for (name, site), (hashed, end) in seen.items():
        enrolment = view.models[name].sites.get(site) if name in view.models else None
        if enrolment and enrolment.token_hash == hashed and seen_until(view, name, hashed) < end:
            guards.append(view.unchanged(f"site/{name}/{site}"))
            writes.append(Put(seen_key(name, hashed), encode(end)))
    return Transaction(tuple(guards), tuple(writes)) if writes else None


def saved(view: View, model: Model) -> dict[str, str]:
    """For a backup, by the last part of each key."""
    keys = (_terms_key(model.name), *(seen_key(model.name, each.token_hash or "") for each in model.sites.values()))
    return {key.rpartition("/")[2]: (view.raw[key].value or b"").decode() for key in keys if key in view.raw}


def restored(name: str, facts: Mapping[str, str]) -> list[Put]:
    return [Put(f"expiry/{name}/{item}", value.encode()) for item, value in facts.items()]
