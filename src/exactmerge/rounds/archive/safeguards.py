"""What protects a model. A restore takes the stricter of the snapshot's policy and the admin's later word.

The ledger keeps that word past a deletion, in `safeguards/MODELID`. A site's own limits are in its Identity.
"""

import math
from collections.abc import Iterator, Mapping

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from exactmerge.formats import own_code
from exactmerge.formats.api import Policy
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.formats.review import Setting, asked_epsilon, with_epsilon
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state.facts import Enrolment
from exactmerge.rounds.state.ledger import Put
from exactmerge.rounds.state.view import Model, View

TABLE = "safeguards"


class Limits(Struct, frozen=True, omit_defaults=True):
    """A model's, or those that a site has in their place."""

    max_examples: int | None = None
    epsilon: Setting | None = None

    @classmethod
    def of(cls, holder: Policy | Enrolment) -> "Limits":
        return cls(holder.max_examples, asked_epsilon(holder.settings))


def _laxity(limit: Setting | None) -> tuple[bool, float]:
    return limit is None, limit if isinstance(limit, int | float) else math.inf


def least_sites(policy: Policy) -> float:
    return policy.min_sites or obstacles.MIN_SITES - 0.5  # The default gives way in a smaller fleet.


def tightened(was: Policy, later: Policy) -> Policy:
    closing = later if least_sites(later) > least_sites(was) else was  # These four are valid only together.
    return replace(
        was,
        min_sites=closing.min_sites,
        close_at=closing.close_at,
        sample=closing.sample,
        round_every_s=closing.round_every_s,
        max_examples=min(was.max_examples, later.max_examples, key=_laxity),
        settings=with_epsilon(
            was.settings, min(asked_epsilon(was.settings), asked_epsilon(later.settings), key=_laxity)
        ),
        max_update=min(was.max_update, later.max_update),
        allow_unverified=was.allow_unverified and later.allow_unverified,
        own_code=own_code.stricter(was.own_code, later.own_code),
        hold=was.hold or later.hold,
        accept_exposure=was.accept_exposure and later.accept_exposure,
        refuse_outliers=was.refuse_outliers or later.refuse_outliers,
        seal_uploads=was.seal_uploads or later.seal_uploads,
    )


def at_deletion(model: Model) -> Put:
    policy = replace(model.policy, settings=with_epsilon({}, asked_epsilon(model.policy.settings)))
    return Put(f"{TABLE}/{model.id}", encode(policy))


def of_both(one: Mapping[str, bytes], other: Mapping[str, bytes]) -> Iterator[Put]:
    """The stricter of two histories' words, which are given by their keys."""
    for key, value in {**one, **other}.items():
        if key.count("/") == 1:
            value = encode(
                tightened(*(msgspec.json.decode(each, type=Policy) for each in (one.get(key, value), value)))
            )
        yield Put(key, value)


def left_by(view: View) -> dict[str, bytes]:
    """The words, by their keys, for a ledger that replaces this one without its models."""
    return view.values_under(f"{TABLE}/") | {fact.key: fact.value for fact in map(at_deletion, view.finished_models)}


def as_the_ledger_knows(view: View, model_id: str, policy: Policy) -> Policy:
    last = view.read(f"{TABLE}/{model_id}", Policy)
    return tightened(policy, last) if last else policy


def as_format_7_knew(view: View, model_id: str, site: str, enrolment: Enrolment) -> Enrolment | None:
    """With the limits that the site had when that format's model was deleted, if it noted any."""
    if (limits := view.read(f"{TABLE}/{model_id}/{digest(encode([TABLE, site]))[: tokens.DIGITS]}", Limits)) is None:
        return None
    return replace(enrolment, max_examples=limits.max_examples, settings=with_epsilon({}, limits.epsilon))
