"""When a site's token expires, and when it is renewed. See journal/expiring-tokens.md.

`expiry/MODEL/terms` has the key that seals renewals. A seal is all that makes one valid, so renewing ends no token and
waits for no write. `expiry/MODEL/DIGEST` is only for the admin's list: the end of the last renewal seen with a token.
A backup has that key, so half of a seal is by the key in `sealing`, which stays in the ledger.

A change of the lifetime is one write, so every stored end is read through the changes since. The key of a seen end has
the number of those before it, as `DIGEST.NUMBER`. `expiry/MODEL/changes` has the changes with the ends they met, and
`DIGEST.met` those that a token met before a take-over.
"""

import math
import secrets
import shlex
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime
from functools import lru_cache

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.errors import Refused
from exactmerge.formats.api import Policy, SiteStatus
from exactmerge.formats.documents import encode
from exactmerge.formats.names import SiteName
from exactmerge.formats.renewals import CLUSTERS_HALF, Renewal
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Delete, Guard, Put, Transaction, Write
from exactmerge.rounds.tokens import DIGITS
from exactmerge.rounds.view import Model, View

# Of a lifetime. A token is renewed at an age between these that follows from its hash, so the sites spread out.
EARLIEST, LATEST = 1 / 8, 1 / 4
UNHEARD_S = 120.0  # A renewal that is dated so long after a change may be from a node that had not heard of it.
SEALING, LIFETIME = "sealing", "lifetime"


class Terms(Struct, frozen=True):
    key: str
    grace_until: float = 0.0  # No token expires before, so those that were in use without a lifetime can be renewed.
    graces: int = 0  # how often one was given


class Sealing(Struct, frozen=True):
    """A renewal without this key's half is from before `since`: of an earlier release, or of a restored model."""

    key: str
    since: float
    until: float  # by when all of those end


class Lifetime(Struct, frozen=True, array_like=True):
    """A change of the policy's `token_lifetime_s`. Each token that worked then works for so long from then."""

    at: float
    seconds: float


class Changes(Struct, frozen=True):
    lifetimes: tuple[Lifetime, ...] = ()
    # Each `Enrolment.expires_at` at the last change, with the number of changes before it was set.
    ends: dict[float, int] = {}

    def before(self, enrolment: Enrolment) -> int:
        return self.ends.get(enrolment.expires_at, len(self.lifetimes))

    def since(self, enrolment: Enrolment) -> tuple[Lifetime, ...]:
        return self.lifetimes[self.before(enrolment) :]


class Moving(Struct, frozen=True):
    """Of a token that is being taken over."""

    lifetimes: tuple[Lifetime, ...]  # that it has met, the new model's too
    expires_at: float  # without a renewal
    seen_until: int


def _terms_key(name: str) -> str:
    return f"expiry/{name}/terms"


def _changes_key(name: str) -> str:
    return f"expiry/{name}/changes"


def _met_key(name: str, token_hash: str) -> str:
    return f"expiry/{name}/{token_hash[:DIGITS]}.met"


def _seen_key(name: str, token_hash: str, lifetimes: int) -> str:
    return f"expiry/{name}/{token_hash[:DIGITS]}" + (f".{lifetimes}" if lifetimes else "")


def terms_of(view: View, name: str) -> Terms | None:
    fact = view.raw.get(_terms_key(name))
    return msgspec.json.decode(fact.value, type=Terms) if fact and fact.value else None


def _sealing(view: View) -> Sealing | None:
    fact = view.raw.get(SEALING)
    return msgspec.json.decode(fact.value, type=Sealing) if fact and fact.value else None


def lacks_own_key(view: View) -> bool:
    return SEALING not in view.raw and any(model.policy.token_lifetime_s for model in view.models.values())


def heed_other_seals(view: View, now: float) -> Transaction:
    """Lets the renewals that were sealed elsewhere up to now run their time. The first call makes the key."""
    old = _sealing(view) or Sealing(secrets.token_hex(32), now, now)
    longest = max((model.policy.token_lifetime_s or 0 for model in view.models.values()), default=0)
    new = replace(old, since=max(old.since, now), until=max(old.until, now + longest))
    return Transaction((view.unchanged(SEALING),), (Put(SEALING, encode(new)),))


@lru_cache(maxsize=64)
def _decoded(changes: bytes) -> Changes:
    return msgspec.json.decode(changes, type=Changes)


def _changes(view: View, name: str) -> Changes:
    fact = view.raw.get(_changes_key(name))
    return _decoded(fact.value) if fact and fact.value else Changes()


def _unlisted(view: View, name: str, end: float) -> float:
    """An end that is set now must not pass for one that a change has met."""
    while end and end in _changes(view, name).ends:
        end = math.nextafter(end, 0)
    return end


def lifetimes(view: View, name: str) -> tuple[Lifetime, ...]:
    return _changes(view, name).lifetimes


def lifetimes_met(view: View, model: Model, site: str) -> tuple[Lifetime, ...]:
    """By the site's token, at whichever models."""
    enrolment = model.sites[site]
    fact = view.raw.get(_met_key(model.name, enrolment.token_hash or ""))
    earlier = msgspec.json.decode(fact.value, type=tuple[Lifetime, ...]) if fact and fact.value else ()
    return (*earlier, *_changes(view, model.name).since(enrolment))


def _after(end: float, changes: Iterable[Lifetime]) -> float:
    for change in changes:
        if end > change.at:
            end = change.at + change.seconds
    return end


def on_moving(view: View, old: Model, new: Model, site: str, now: float) -> Moving:
    before, after = old.policy.token_lifetime_s, new.policy.token_lifetime_s
    change = (Lifetime(now, after),) if after and after != before else ()
    end = _after(end_of(view, old, site) or end_of_new(view, new, now), change)
    seen = _after(seen_until(view, old.name, old.sites[site].token_hash or ""), change)
    return Moving((*lifetimes_met(view, old, site), *change), _unlisted(view, new.name, end), int(seen))


def brought(view: View, old: Model, new: Model, site: str, now: float) -> list[Put]:
    """What a token that is being taken over has beside its enrolment."""
    moving, hashed = on_moving(view, old, new, site, now), old.sites[site].token_hash or ""
    met = [Put(_met_key(new.name, hashed), encode(moving.lifetimes))] if moving.lifetimes else []
    return [*met, seen_now(view, new.name, hashed, moving.seen_until)] if moving.seen_until else met


def forgotten(view: View, name: str, token_hash: str) -> list[Delete]:
    return [Delete(key) for key in (*seen_keys(view, name, token_hash), _met_key(name, token_hash)) if key in view.raw]


def seen_keys(view: View, name: str, token_hash: str) -> dict[str, int]:
    """Those that exist, each with the number of the lifetime's changes before it."""
    keys = {_seen_key(name, token_hash, count): count for count in range(len(lifetimes(view, name)) + 1)}
    return {key: count for key, count in keys.items() if key in view.raw}


def seen_until(view: View, name: str, token_hash: str) -> int:
    ends = ((int(view.raw[key].value or 0), count) for key, count in seen_keys(view, name, token_hash).items())
    return max((int(_after(end, lifetimes(view, name)[count:])) for end, count in ends), default=0)


def seen_now(view: View, name: str, token_hash: str, end: int) -> Put:
    return Put(_seen_key(name, token_hash, len(lifetimes(view, name))), encode(end))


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
    earlier, change = _changes(view, model.name), Lifetime(now, after)
    if before is None and model.sites:
        terms = replace(old, grace_until=now + after, graces=old.graces + 1)
    else:
        terms = replace(old, grace_until=_after(old.grace_until, [change]))
    # The change's line in the log fails the write if a token has been given out meanwhile.
    ends = {each.expires_at: earlier.before(each) for each in model.sites.values() if each.token_hash}
    changes = Changes((*earlier.lifetimes, change), ends)
    return [Put(_terms_key(model.name), encode(terms)), Put(_changes_key(model.name), msgspec.json.encode(changes))]


def end_of_new(view: View, model: Model, now: float) -> float:
    """For the enrolment of a token that is given out now."""
    return _unlisted(view, model.name, now + model.policy.token_lifetime_s) if model.policy.token_lifetime_s else 0.0


def _key(terms: Terms, enrolment: Enrolment) -> str:
    return (enrolment.moved and enrolment.moved.renewal_key) or terms.key


def end_of(view: View, model: Model, site: str, renewal: Renewal | None = None) -> float | None:
    """Of the site's token with this renewal. None if it has no token, or one that does not expire."""
    enrolment = model.sites[site]
    if not (model.policy.token_lifetime_s and enrolment.token_hash and (terms := terms_of(view, model.name))):
        return None
    key = _key(terms, enrolment)
    renewed_until = 0.0
    if renewal and renewal.is_sealed(key, enrolment.token_hash):
        issued_at, expires_at = map(float, renewal[:2])
        if (own := _sealing(view)) and not renewal.is_sealed(own.key, enrolment.token_hash, CLUSTERS_HALF):
            issued_at, expires_at = min(issued_at, own.since), min(expires_at, own.until)
        since = (each for each in lifetimes_met(view, model, site) if each.at > issued_at - UNHEARD_S)
        renewed_until = _after(expires_at, since)
    came_later = enrolment.moved is not None and enrolment.moved.graces == terms.graces
    own_end = _after(enrolment.expires_at, _changes(view, model.name).since(enrolment))
    return max(own_end, 0.0 if came_later else terms.grace_until, renewed_until)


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


def surely_past(view: View, model: Model, site: str, shown: Renewal | None) -> float:
    """A new renewal's date must be past this, or its site would drop it, or an earlier change would apply to it."""
    enrolment, terms = model.sites[site], terms_of(view, model.name)
    times = [each.at + UNHEARD_S for each in lifetimes_met(view, model, site)]
    if shown and terms and shown.is_sealed(_key(terms, enrolment), enrolment.token_hash or ""):
        times.append(shown.issued_at)
    return max(times, default=0.0) + 1


def renewal_due(
    view: View, model: Model, site: str, end: float, now: float, dated: float | None = None
) -> Renewal | None:
    """`dated` is earlier than `now` while the clocks are split, so that no later change of the lifetime misses it."""
    lifetime_s, hashed, terms = model.policy.token_lifetime_s, model.sites[site].token_hash, terms_of(view, model.name)
    if not (lifetime_s and hashed and terms):
        return None
    age = EARLIEST + (LATEST - EARLIEST) * int(hashed[:8], 16) / 16**8
    if end - now > (1 - age) * lifetime_s:
        return None
    own_key = own.key if (own := _sealing(view)) else ""
    return Renewal.sealed(_key(terms, model.sites[site]), hashed, int(dated or now), int(now + lifetime_s), own_key)


def note_seen(view: View, seen: Mapping[SiteName, Renewal]) -> Transaction | None:
    guards, writes = list[Guard](), list[Write]()
    for (name, site), renewal in seen.items():
        model = view.models.get(name)
        if not (model and site in model.sites and (hashed := model.sites[site].token_hash)):
            continue
        if (end := int(end_of(view, model, site, renewal) or 0)) > (known_end(view, model, site) or 0):
            guards.append(view.unchanged(_terms_key(name)))
            guards.append(view.unchanged(f"site/{name}/{site}"))
            noting = seen_now(view, name, hashed, end)
            writes += [noting, *(Delete(key) for key in seen_keys(view, name, hashed) if key != noting.key)]
    return Transaction(tuple(dict.fromkeys(guards)), tuple(writes)) if writes else None


def saved(view: View, model: Model) -> dict[str, str]:
    """For a backup, by the last part of each key."""
    changes = range(len(lifetimes(view, model.name)) + 1)
    seen = (_seen_key(model.name, each.token_hash or "", count) for each in model.sites.values() for count in changes)
    met = (_met_key(model.name, each.token_hash or "") for each in model.sites.values())
    keys = (_terms_key(model.name), _changes_key(model.name), *seen, *met)
    return {key.rpartition("/")[2]: (view.raw[key].value or b"").decode() for key in keys if key in view.raw}


def at_deletion(view: View, model: Model) -> Write:
    key, changes = f"{LIFETIME}/{model.round.model_id}", lifetimes(view, model.name)
    return Put(key, encode(changes[-1])) if changes else Delete(key)


def changed_since(view: View, model_id: str, facts: Mapping[str, str]) -> bool:
    """Whether the deleted model had a lifetime that its snapshot has not seen, under which tokens may have expired."""
    last, seen = view.raw.get(f"{LIFETIME}/{model_id}"), _decoded(facts.get("changes", "{}").encode()).lifetimes
    return last is not None and msgspec.json.decode(last.value or b"", type=Lifetime) not in seen


def restored(name: str, facts: Mapping[str, str]) -> list[Put]:
    return [Put(f"expiry/{name}/{item}", value.encode()) for item, value in facts.items()]
