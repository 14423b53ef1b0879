"""What protects a model and its sites. A restore takes the stricter of the snapshot's and the admin's later word.

The ledger keeps that word past a deletion: the model's in `safeguards/MODELID`, and a site's own under a digest.
"""

import math
from collections.abc import Iterable, Iterator, Mapping

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import EPSILON, SETTINGS, Setting, Settings, asked_epsilon
from exactmerge.rounds import obstacles, tokens
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.lineage import NOWHERE, STRETCH, Position
from exactmerge.rounds.view import Model, View

TABLE = "safeguards"
AT_ONCE = 100  # in one transaction, to stay within etcd's limit
Sites = dict[str, Enrolment]


class Limits(Struct, frozen=True, omit_defaults=True):
    """A model's, or those that a site has in their place."""

    max_examples: int | None = None
    epsilon: Setting | None = None

    @classmethod
    def of(cls, holder: Policy | Enrolment) -> "Limits":
        return cls(holder.max_examples, asked_epsilon(holder.settings))

    def over(self, central: "Limits") -> "Limits":
        epsilon = central.epsilon if self.epsilon is None else self.epsilon
        return Limits(self.max_examples or central.max_examples, epsilon)


def _laxity(limit: Setting | None) -> tuple[bool, float]:
    return limit is None, limit if isinstance(limit, int | float) else math.inf


def _asking(settings: Settings, epsilon: Setting | None) -> Settings:
    others = [item for item in settings.items() if item[0].lower() != EPSILON]
    return settings if epsilon is None else dict([*others[: SETTINGS - 1], (EPSILON, epsilon)])


def _stricter(was: Limits, later: Limits) -> Limits:
    """Those of the later ones that are."""
    return Limits(
        later.max_examples if _laxity(later.max_examples) < _laxity(was.max_examples) else None,
        later.epsilon if _laxity(later.epsilon) < _laxity(was.epsilon) else None,
    )


def least_sites(policy: Policy) -> float:
    return policy.min_sites or obstacles.MIN_SITES - 0.5  # The default gives way in a smaller fleet.


def _policy(was: Policy, later: Policy) -> Policy:
    limits = _stricter(Limits.of(was), Limits.of(later))
    closing = later if least_sites(later) > least_sites(was) else was  # These four are valid only together.
    return replace(
        was,
        min_sites=closing.min_sites,
        close_at=closing.close_at,
        sample=closing.sample,
        round_every_s=closing.round_every_s,
        max_examples=limits.max_examples or was.max_examples,
        settings=_asking(was.settings, limits.epsilon),
        max_update=min(was.max_update, later.max_update),
        allow_unverified=was.allow_unverified and later.allow_unverified,
        hold=was.hold or later.hold,
        refuse_outliers=was.refuse_outliers or later.refuse_outliers,
        seal_uploads=was.seal_uploads or later.seal_uploads,
    )


def tightened(policy: Policy, sites: Sites, later: Policy, own: Mapping[str, Limits]) -> tuple[Policy, Sites]:
    """`own` has the later limits of those sites that they are known of."""
    kept, sites = _policy(policy, later), dict(sites)
    for site in sites.keys() & own.keys():
        was = sites[site]
        had, unchanged = (Limits.of(was).over(Limits.of(each)) for each in (policy, kept))
        due = _stricter(had, own[site].over(Limits.of(later))).over(had)
        cap = was.max_examples if due.max_examples == unchanged.max_examples else due.max_examples
        settings = _asking(was.settings, None if due.epsilon == unchanged.epsilon else due.epsilon)
        sites[site] = replace(was, max_examples=cap, settings=settings)
    return kept, sites


def site_key(model_id: str, site: str) -> str:
    return f"{TABLE}/{model_id}/{digest(encode([TABLE, site]))[: tokens.DIGITS]}"


def of_site(model: Model, site: str, enrolment: Enrolment) -> Put:
    """Written with each change, since a deletion has no room for all sites."""
    return Put(site_key(model.round.model_id, site), encode(Limits.of(enrolment)))


def at_deletion(model: Model) -> Put:
    policy = replace(model.policy, settings=_asking({}, asked_epsilon(model.policy.settings)))
    return Put(f"{TABLE}/{model.round.model_id}", encode(policy))


def _unrecorded(view: View, model: Model, sites: Iterable[str]) -> Iterator[tuple[str, Put]]:
    """A site that was enrolled or taken over may have found an earlier word under its name, and 0.7.0 wrote none."""
    for site in sites if model.version >= 0 else ():
        fact = of_site(model, site, model.sites[site])
        if fact.value != (view.raw[fact.key].value if fact.key in view.raw else encode(Limits())):
            yield site, fact


def mended(view: View) -> Iterator[Put]:
    return (fact for model in view.models.values() for _, fact in _unrecorded(view, model, model.sites))


def to_record(view: View, name: str, model_id: str) -> list[list[str]]:
    """The sites whose limits must be recorded before the model is deleted, in batches for `record`."""
    if (model := view.models.get(name)) is None or model.round.model_id != model_id:
        return []
    sites = [site for site, _ in _unrecorded(view, model, model.sites)]
    return [sites[at : at + AT_ONCE] for at in range(0, len(sites), AT_ONCE)]


def record(view: View, name: str, sites: Iterable[str]) -> Transaction | None:
    if (model := view.models.get(name)) is None:
        return None
    facts = dict(_unrecorded(view, model, (site for site in sites if site in model.sites)))
    guards = tuple(view.unchanged(f"site/{name}/{site}") for site in facts)
    return Transaction(guards, tuple(facts.values())) if facts else None


def _in_force(words: Mapping[str, bytes], key: str) -> Limits:
    """For the site with this key, in one history. Where it has no limit of its own, the model's holds."""
    policy = msgspec.json.decode(words.get(key.rpartition("/")[0], b"{}"), type=Policy)
    return msgspec.json.decode(words[key], type=Limits).over(Limits.of(policy))


def of_both(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> Iterator[Put]:
    """The stricter of two histories' words, which are given by their keys."""
    for key, value in {**one, **other}.items():
        first = one.get(key, value)
        if key.count("/") == 1:
            yield Put(key, encode(_policy(*(msgspec.json.decode(each, type=Policy) for each in (first, value)))))
        elif first == value:
            yield Put(key, value)
        else:
            was, later = _in_force(one, key), _in_force(other, key)
            yield Put(key, encode(_stricter(was, later).over(was)))


def left_by(view: View) -> list[Put]:
    """For a ledger that replaces this one without its models."""
    stored = (Put(key, fact.value or b"") for key, fact in view.raw.items() if key.startswith(f"{TABLE}/"))
    living = (at_deletion(model) for model in view.models.values() if model.version >= 0)
    return [*stored, *living, *mended(view)]


def as_the_ledger_knows(
    view: View, model_id: str, policy: Policy, sites: Sites, taken_at: Position = NOWHERE
) -> tuple[Policy, Sites]:
    """A word on a site from before the snapshot was `taken_at` is in the snapshot, or was about a namesake."""
    since = taken_at.revision if view.revision_of(f"{STRETCH}/{taken_at.stretch}") >= taken_at.revision else 0
    last = view.raw.get(f"{TABLE}/{model_id}")
    later = msgspec.json.decode(last.value or b"", type=Policy) if last else policy
    facts = {site: view.raw.get(site_key(model_id, site)) for site in sites}
    newer = {site: fact.value or b"" for site, fact in facts.items() if fact and fact.revision > since}
    own = {site: msgspec.json.decode(value, type=Limits) for site, value in newer.items()}
    return tightened(policy, sites, later, own)
