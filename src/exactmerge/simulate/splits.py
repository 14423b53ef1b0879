"""Which records each site holds, which of them it holds out, and when it trains. No I/O."""

import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterator, Sequence
from typing import Literal, NamedTuple

import numpy as np

from exactmerge.errors import Refused, quote

SITES = 8
MOST_SITES = 10_000
HELD_OUT_SHARE, HELD_OUT_RECORDS = 0.1, 1000  # by default, whichever is less
LEAST_RECORDS = 2  # one to train on, and one to hold out


class Split(NamedTuple):
    kind: Literal["iid", "dirichlet", "field"]
    field: str | None = None
    alpha: float = 0.0

    @classmethod
    def parse(cls, text: str) -> "Split":
        kind, _, rest = text.partition(":")
        if text == "iid":
            return cls("iid")
        if kind == "field" and rest:
            return cls("field", rest)
        alpha, _, field = rest.partition(":")
        with contextlib.suppress(ValueError):
            if kind == "dirichlet" and 0 < float(alpha) <= 1e9:
                return cls("dirichlet", field or None, float(alpha))
        raise Refused(
            f"there is no split {quote(text)}; give iid, dirichlet:ALPHA or dirichlet:ALPHA:FIELD with an ALPHA above "
            "0, or field:FIELD"
        )


class Part(NamedTuple):
    """A site's records, by their positions."""

    name: str
    training: list[int]
    held_out: list[int]


def deal(
    labels: Sequence[Hashable], split: Split, sites: int | None, held_out: float | None, draw: np.random.Generator
) -> list[Part]:
    """`labels` has one for each record."""
    by_label = defaultdict[Hashable, list[int]](list)
    for record in draw.permutation(len(labels)).tolist():
        by_label[labels[record]].append(record)
    if split.kind == "field":
        if sites not in (None, len(by_label)) or len(by_label) > min(MOST_SITES, len(labels) - 1):
            raise Refused(
                f"the field {quote(split.field)} would make {len(by_label):,} sites of {len(labels):,} records; "
                + ("leave out --sites" if sites else "choose a field that many records share")
            )
        hands = {str(label): by_label[label] for label in sorted(by_label, key=str)}
    else:
        sites = sites or SITES
        if len(labels) < LEAST_RECORDS * sites:
            raise Refused(
                f"{sites:,} sites need {LEAST_RECORDS * sites:,} records, and there are {len(labels):,}; lower --sites"
            )
        dealt = _dealt(list(by_label.values()), sites, split, draw)
        hands = {f"site-{number:0{len(str(sites))}}": hand for number, hand in enumerate(dealt, 1)}
    share = held_out or min(HELD_OUT_SHARE, HELD_OUT_RECORDS / len(labels))
    return [_part(name, draw.permutation(hand).tolist(), share) for name, hand in hands.items()]


def _dealt(groups: Sequence[list[int]], sites: int, split: Split, draw: np.random.Generator) -> list[list[int]]:
    if split.kind == "iid":
        records = list(itertools.chain(*groups))
        return [records[site::sites] for site in range(sites)]
    hands: list[list[int]] = [[] for _ in range(sites)]
    for group in groups:
        shares = draw.dirichlet([split.alpha] * sites)
        for record, site in zip(group, draw.choice(sites, len(group), p=shares), strict=True):
            hands[site].append(record)
    for hand in hands:  # Drawing again until no site is empty would never end for a small alpha.
        while len(hand) < LEAST_RECORDS:
            hand.append(max(hands, key=len).pop())
    return hands


def _part(name: str, records: list[int], share: float) -> Part:
    held = min(len(records) - 1, max(1, math.floor(share * len(records) + 0.5)))
    return Part(name, sorted(records[held:]), sorted(records[:held]))


def turns(sites: int, per_round: int, draw: np.random.Generator) -> Iterator[list[int]]:
    """Each round's sites: those that have had the fewest turns."""
    taken = np.zeros(sites)
    while True:
        drawn = np.argsort(taken + draw.random(sites))[:per_round]
        taken[drawn] += 1
        yield sorted(drawn.tolist())


def spread_over(sizes: dict[int, int], count: int) -> list[int]:
    """So many of these sites, evenly from the largest to the smallest."""
    order = sorted(sizes, key=lambda site: -sizes[site])
    return sorted(order[round(at)] for at in np.linspace(0, len(order) - 1, min(count, len(order))))
