"""When a site's token expires, and when it is renewed. See journal/expiring-tokens.md.

`dates/MODELID/terms` has the key that signs renewals. A signature is all that makes one valid, so renewing ends no
token and waits for no write.
`dates/MODELID/DIGEST` is only for the admin's list: the end of the last renewal seen with a token.
A backup has that key, so half of a signature is by the key in `sealing`, which stays in the ledger.

A change of the lifetime is one write, so every stored end is read through the changes since. The key of a seen end has
the number of those before it, as `DIGEST.NUMBER`. `dates/MODELID/changes` has the changes with the ends they met, and
`DIGEST.met` those that a token met before a take-over. All of these outlive the model, and no restore puts them back.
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
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.names import SiteName
from exactmerge.formats.renewals import CLUSTERS_HALF, Renewal
from exactmerge.rounds.identity.tokens import DIGITS
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Enrolment, Identity, Moved, Round
from exactmerge.rounds.state.ledger import Delete, Guard, Put, Transaction, Write
from exactmerge.rounds.state.view import Model, View

# Of a lifetime. A token is renewed at an age between these that follows from its hash, so the sites spread out.
EARLIEST, LATEST = 1 / 8, 1 / 4
UNHEARD_S = 120.0  # A renewal that is dated so long after a change may be from a node that had not heard of it.
SIGNING_KEY, TABLE = "sealing", "dates"
OF_MODEL = TERMS, CHANGES = "terms", "changes"  # Any other item is of one token.


class Terms(Struct, frozen=True):
    key: str
    grace_until: float = 0.0  # No token expires before, so those that were in use without a lifetime can be renewed.
    graces: int = 0  # how often one was given
    lifetime_s: float | None = None  # the policy's
    set_at: float = 0.0  # when that last changed


class SigningKey(Struct, frozen=True):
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

    def before(self, enrolment: Enrolment | Identity) -> int:
        return self.ends.get(enrolment.expires_at, len(self.lifetimes))

    def since(self, enrolment: Enrolment | Identity) -> tuple[Lifetime, ...]:
        return self.lifetimes[self.before(enrolment) :]


def key(model_id: str, item: str) -> str:
    return f"{TABLE}/{model_id}/{item}"


def _met_key(model_id: str, token_hash: str) -> str:
    return key(model_id, f"{token_hash[:DIGITS]}.met")


def _seen_key(model_id: str, token_hash: str, lifetimes: int) -> str:
    return key(model_id, token_hash[:DIGITS] + (f".{lifetimes}" if lifetimes else ""))


@lru_cache(maxsize=64)
def decode_terms(terms: bytes) -> Terms:
    return decode(terms, Terms, "the terms of a model's tokens")


def terms_of(view: View, model_id: str) -> Terms | None:
    return decode_terms(value) if (value := view.value(key(model_id, TERMS))) else None


def lifetime_of(view: View, model_id: str) -> float | None:
    """Also of a model that is deleted."""
    return terms.lifetime_s if (terms := terms_of(view, model_id)) else None


def lacks_own_key(view: View) -> bool:
    return SIGNING_KEY not in view.raw and any(model.policy.token_lifetime_s for model in view.models.values())


def heed_other_signatures(view: View, now: float, lifetime_s: float = 0) -> Transaction:
    """Lets the renewals that were signed elsewhere up to now run their time. The first call makes the key.

    `lifetime_s` is that of a model that is being restored.
    """
    old = view.read(SIGNING_KEY, SigningKey) or SigningKey(secrets.token_hex(32), now, now)
    longest = max([lifetime_s, *(model.policy.token_lifetime_s or 0 for model in view.models.values())])
    new = replace(old, since=max(old.since, now), until=max(old.until, now + longest))
    return view.guarded(Put(SIGNING_KEY, encode(new)))


@lru_cache(maxsize=64)
def _decoded(changes: bytes) -> Changes:
    return msgspec.json.decode(changes, type=Changes)


def _changes(view: View, model_id: str) -> Changes:
    return _decoded(view.value(key(model_id, CHANGES)) or b"{}")


def _unlisted(view: View, model_id: str, end: float) -> float:
    """An end that is set now must not pass for one that a change has met."""
    while end and end in _changes(view, model_id).ends:
        end = math.nextafter(end, 0)
    return end


def lifetimes(view: View, model_id: str) -> tuple[Lifetime, ...]:
    return _changes(view, model_id).lifetimes


def lifetimes_met(view: View, model_id: str, enrolment: Enrolment | Identity) -> tuple[Lifetime, ...]:
    """By the site's token, at whichever models."""
    earlier = view.read(_met_key(model_id, enrolment.token_hash or ""), tuple[Lifetime, ...]) or ()
    return (*earlier, *_changes(view, model_id).since(enrolment))


def _after(end: float, changes: Iterable[Lifetime]) -> float:
    for change in changes:
        if end > change.at:
            end = change.at + change.seconds
    return end


def moved(view: View, record: Identity, model_id: str, after: float | None, now: float) -> tuple[Identity, list[Put]]:
    """The record at another model, whose tokens have the lifetime `after`, and the facts that its token has there."""
    old, new, hashed = terms_of(view, record.home), terms_of(view, model_id), record.token_hash
    before = old.lifetime_s if old else None
    end = _end(view, record.home, record) if hashed and before else now + (after or math.inf)
    seen = seen_until(view, record.home, hashed or "")
    if hashed is None or (not after and max(end, seen) <= now):  # There it would work again.
        return replace(record, home=model_id, token_hash=None, moved=None), []
    change = (Lifetime(now, after),) if after and after != before else ()
    met, seen = (*lifetimes_met(view, record.home, record), *change), int(_after(seen, change))
    facts = [Put(_met_key(model_id, hashed), encode(met))] if met else []
    facts += [seen_now(view, model_id, hashed, seen)] if seen else []
    was = record.moved or Moved(record.models[record.home], 0, None)
    move = Moved(was.made_for, was.times + 1, was.renewal_key or (old.key if old else None), new.graces if new else 0)
    end = _unlisted(view, model_id, _after(end, change)) if after else 0.0
    return replace(record, home=model_id, expires_at=end, moved=move), facts


def forgotten(view: View, model_id: str, token_hash: str) -> list[Delete]:
    keys = (*seen_keys(view, model_id, token_hash), _met_key(model_id, token_hash))
    return [Delete(key) for key in keys if key in view.raw]


def seen_keys(view: View, model_id: str, token_hash: str) -> dict[str, int]:
    """Those that exist, each with the number of the lifetime's changes before it."""
    keys = {_seen_key(model_id, token_hash, count): count for count in range(len(lifetimes(view, model_id)) + 1)}
    return {key: count for key, count in keys.items() if key in view.raw}


def seen_until(view: View, model_id: str, token_hash: str) -> int:
    ends = ((int(view.value(key) or 0), count) for key, count in seen_keys(view, model_id, token_hash).items())
    return max((int(_after(end, lifetimes(view, model_id)[count:])) for end, count in ends), default=0)


def seen_now(view: View, model_id: str, token_hash: str, end: int) -> Put:
    return Put(_seen_key(model_id, token_hash, len(lifetimes(view, model_id))), encode(end))


def first_terms(view: View, model: Model) -> list[Put]:
    """For the first sites of a model that was created with a lifetime."""
    terms = Terms(secrets.token_hex(32), lifetime_s=model.policy.token_lifetime_s)
    is_lacking = model.policy.token_lifetime_s and not terms_of(view, model.id)
    return [Put(key(model.id, TERMS), encode(terms))] if is_lacking else []


def new_terms(view: View, model: Model, policy: Policy, now: float) -> list[Put]:
    """For a change to this policy. It also meets the tokens of sites that a restore has left out."""
    before, after = model.policy.token_lifetime_s, policy.token_lifetime_s
    if after == before:
        return []
    old = terms_of(view, model.id) or Terms(secrets.token_hex(32))
    terms = replace(old, lifetime_s=after, set_at=max(now, math.nextafter(old.set_at, math.inf)))
    if after is None:
        return [Put(key(model.id, TERMS), encode(terms))]
    earlier, change = _changes(view, model.id), Lifetime(now, after)
    # The change's line in the log fails the write if a token has been given out meanwhile.
    own = (each for each in view.identities.values() if each.home == model.id and each.token_hash)
    changes = Changes((*earlier.lifetimes, change), {each.expires_at: earlier.before(each) for each in own})
    if before is None and changes.ends:
        terms = replace(terms, grace_until=now + after, graces=old.graces + 1)
    else:
        terms = replace(terms, grace_until=_after(old.grace_until, [change]))
    return [Put(key(model.id, TERMS), encode(terms)), Put(key(model.id, CHANGES), msgspec.json.encode(changes))]


def end_of_new(view: View, model: Model, now: float) -> float:
    """For the enrolment of a token that is given out now."""
    return _unlisted(view, model.id, now + model.policy.token_lifetime_s) if model.policy.token_lifetime_s else 0.0


def _key(terms: Terms, enrolment: Enrolment | Identity) -> str:
    return (enrolment.moved and enrolment.moved.renewal_key) or terms.key


def end_of(view: View, model: Model, site: str, renewal: Renewal | None = None) -> float | None:
    """Of the site's token with this renewal. None if it has no token, or one that does not expire."""
    enrolment = model.sites[site]
    expires = model.policy.token_lifetime_s and enrolment.token_hash and terms_of(view, model.id)
    return _end(view, model.id, enrolment, renewal) if expires else None


def _end(view: View, model_id: str, enrolment: Enrolment | Identity, renewal: Renewal | None = None) -> float:
    terms, hashed = decode_terms(view.value(key(model_id, TERMS)) or b""), enrolment.token_hash or ""
    renewed_until = 0.0
    if renewal and renewal.is_signed(_key(terms, enrolment), hashed):
        issued_at, expires_at = map(float, renewal[:2])
        if (own := view.read(SIGNING_KEY, SigningKey)) and not renewal.is_signed(own.key, hashed, CLUSTERS_HALF):
            issued_at, expires_at = min(issued_at, own.since), min(expires_at, own.until)
        since = (each for each in lifetimes_met(view, model_id, enrolment) if each.at > issued_at - UNHEARD_S)
        renewed_until = _after(expires_at, since)
    came_later = enrolment.moved is not None and enrolment.moved.graces == terms.graces
    own_end = _after(enrolment.expires_at, _changes(view, model_id).since(enrolment))
    return max(own_end, 0.0 if came_later else terms.grace_until, renewed_until)


def known_end(view: View, model: Model, site: str) -> float | None:
    """With the last renewal that the site was seen to have."""
    end = end_of(view, model, site)
    return None if end is None else max(end, seen_until(view, model.id, model.sites[site].token_hash or ""))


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
    enrolment, terms = model.sites[site], terms_of(view, model.id)
    times = [each.at + UNHEARD_S for each in lifetimes_met(view, model.id, enrolment)]
    if shown and terms and shown.is_signed(_key(terms, enrolment), enrolment.token_hash or ""):
        times.append(shown.issued_at)
    return max(times, default=0.0) + 1


def renewal_due(
    view: View, model: Model, site: str, end: float, now: float, dated: float | None = None
) -> Renewal | None:
    """`dated` is earlier than `now` while the clocks are split, so that no later change of the lifetime misses it."""
    lifetime_s, hashed, terms = model.policy.token_lifetime_s, model.sites[site].token_hash, terms_of(view, model.id)
    if not (lifetime_s and hashed and terms):
        return None
    age = EARLIEST + (LATEST - EARLIEST) * int(hashed[:8], 16) / 16**8
    if end - now > (1 - age) * lifetime_s:
        return None
    own_key = own.key if (own := view.read(SIGNING_KEY, SigningKey)) else ""
    return Renewal.signed(_key(terms, model.sites[site]), hashed, int(dated or now), int(now + lifetime_s), own_key)


def note_seen(view: View, seen: Mapping[SiteName, Renewal]) -> Transaction | None:
    guards, writes = list[Guard](), list[Write]()
    for (name, site), renewal in seen.items():
        model = view.models.get(name)
        if not (model and site in model.sites and (hashed := model.sites[site].token_hash)):
            continue
        if (end := int(end_of(view, model, site, renewal) or 0)) > (known_end(view, model, site) or 0):
            guards.append(view.unchanged(key(model.id, TERMS)))
            guards.append(view.unchanged(key_of.site(name, site)))
            noting = seen_now(view, model.id, hashed, end)
            writes += [noting, *(Delete(each) for each in seen_keys(view, model.id, hashed) if each != noting.key)]
    return Transaction(tuple(dict.fromkeys(guards)), tuple(writes)) if writes else None


def merged(own: Mapping[str, bytes], other: Mapping[str, bytes]) -> dict[str, bytes]:
    """Two histories' items of one model. The later lifetime holds, and for each token the later end or longer list."""
    own_at, other_at = (decode_terms(each[TERMS]).set_at if TERMS in each else -1 for each in (own, other))
    kept = {**own, **other} if other_at > own_at else {**other, **own}
    both = (own.keys() & other.keys()).difference(OF_MODEL)
    return kept | {item: max(own[item], other[item], key=lambda value: (len(value), value)) for item in both}


def as_deleted_by_format_7(
    view: View, model_id: str, items: Mapping[str, bytes], ends: Iterable[float]
) -> dict[str, bytes]:
    """A snapshot's items, with the last lifetime that its model was given, if that format deleted the model since.

    The deletion took the renewals' key and the earlier changes along, so no token gains time or a grace by this.
    `ends` are those of the model's tokens.
    """
    last, policy = view.read(f"lifetime/{model_id}", Lifetime), view.read(f"safeguards/{model_id}", Policy)
    terms = decode_terms(items[TERMS]) if TERMS in items else Terms(secrets.token_hex(32))
    was_lifted_again = policy and not policy.token_lifetime_s
    if not last or terms.set_at >= last.at or was_lifted_again:
        return dict(items)
    changes = _decoded(items.get(CHANGES, b"{}"))
    if last.seconds < (terms.lifetime_s or 0):
        met = {end: changes.ends.get(end, len(changes.lifetimes)) for end in ends}
        changes = Changes((*changes.lifetimes, last), met)
    grace_until = min(terms.grace_until, last.at + last.seconds)
    terms = replace(terms, lifetime_s=last.seconds, set_at=last.at, grace_until=grace_until)
    return {**items, TERMS: encode(terms), CHANGES: msgspec.json.encode(changes)}


def from_format_7(current: Round, policy: Policy, items: Mapping[str, bytes]) -> dict[str, bytes]:
    """By their keys, the facts that it had under `expiry/MODEL/`. Its restores and recoveries set the lifetime too."""
    facts = {key(current.model_id, item): value for item, value in items.items()}
    put_back = [at for _, at in current.forks if current.returned is None]
    if TERMS in items or put_back:
        set_at = max([0.0, *put_back, *(each.at for each in _decoded(items.get(CHANGES, b"{}")).lifetimes)])
        terms = decode_terms(items[TERMS]) if TERMS in items else Terms(secrets.token_hex(32))
        facts[key(current.model_id, TERMS)] = encode(replace(terms, lifetime_s=policy.token_lifetime_s, set_at=set_at))
    return facts
