"""What protects a model and its sites. A restore takes the stricter of the snapshot's and the admin's later word.

The ledger keeps that word past a deletion: the model's in `safeguards/MODELID`, and a site's own under a digest.
"""

import math
from collections.abc import Mapping

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import EPSILON, SETTINGS, Setting, Settings, asked_epsilon
from exactmerge.rounds import obstacles, tokens
from exactmerge.rounds.facts import Enrolment
from exactmerge.rounds.ledger import Put
from exactmerge.rounds.view import Model, View

TABLE = "safeguards"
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


def _least_sites(policy: Policy) -> float:
    return policy.min_sites or obstacles.MIN_SITES - 0.5  # The default gives way in a smaller fleet.


def _policy(was: Policy, later: Policy) -> Policy:
    limits = _stricter(Limits.of(was), Limits.of(later))
    closing = later if _least_sites(later) > _least_sites(was) else was  # These four are valid only together.
    return replace(
        was,
        min_sites=closing.min_sites,
        close_at=closing.close_at,
        sample=closing.sample,
        round_every_s=closing.round_every_s,
        max_examples=limits.max_examples or was.max_examples,
        settings=_asking(was.settings, limits.epsilon),
        max_update=min(was.max_update, later.max_update),
        allow_unverified=was.allow_unverified and later.allow_unverified is not False,
        hold=was.hold or later.hold,
        refuse_outliers=was.refuse_outliers or later.refuse_outliers,
        seal_uploads=was.seal_uploads or later.seal_uploads,
    )


def tightened(policy: Policy, sites: Sites, later: Policy, own: Mapping[str, Limits]) -> tuple[Policy, Sites]:
    """`own` has the later limits of those sites that they are known of."""
    policy, sites = _policy(policy, later), dict(sites)
    central, later_central = Limits.of(policy), Limits.of(later)
    for site in sites.keys() & own.keys():
        was = sites[site]
        limits = _stricter(Limits.of(was).over(central), own[site].over(later_central))
        cap, settings = limits.max_examples or was.max_examples, _asking(was.settings, limits.epsilon)
        sites[site] = replace(was, max_examples=cap, settings=settings)
    return policy, sites


def site_key(model_id: str, site: str) -> str:
    return f"{TABLE}/{model_id}/{digest(encode([TABLE, site]))[: tokens.DIGITS]}"


def of_site(model: Model, site: str, enrolment: Enrolment) -> Put:
    """Written with each change, since a deletion has no room for all sites."""
    return Put(site_key(model.round.model_id, site), encode(Limits.of(enrolment)))


def at_deletion(model: Model) -> Put:
    policy = replace(model.policy, settings=_asking({}, asked_epsilon(model.policy.settings)))
    return Put(f"{TABLE}/{model.round.model_id}", encode(policy))


def as_the_ledger_knows(view: View, model_id: str, policy: Policy, sites: Sites) -> tuple[Policy, Sites]:
    last = view.raw.get(f"{TABLE}/{model_id}")
    later = msgspec.json.decode(last.value or b"", type=Policy) if last else policy
    facts = {site: view.raw.get(site_key(model_id, site)) for site in sites}
    own = {site: msgspec.json.decode(fact.value or b"", type=Limits) for site, fact in facts.items() if fact}
    return tightened(policy, sites, later, own)
