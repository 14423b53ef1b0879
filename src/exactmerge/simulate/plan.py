"""The options of a simulation. No I/O."""

import difflib
from collections.abc import Hashable, Mapping, Sequence
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from msgspec import Meta

from exactmerge import limits
from exactmerge.errors import Refused, quote
from exactmerge.rounds.recipe import Count, Settings
from exactmerge.simulate import splits

LISTS = ("ranks", "metrics", "baselines", "ignore", "extras", "labels")


class Plan(Settings, frozen=True):
    ranks: tuple[Annotated[int, Meta(ge=1, le=limits.RANK)], ...] = ()  # dealt to the sites in turn; else `rank`
    extras: tuple[str, ...] = ()
    task: Literal["text-classification"] | None = None
    labels: tuple[str, ...] = ()  # of that task; else those of the records
    sites: Annotated[int, Meta(ge=1, le=splits.MOST_SITES)] | None = None
    split: str = "iid"
    rounds: Annotated[int, Meta(ge=1, le=10_000)] = 5
    per_round: Count | None = None
    held_out: Annotated[float, Meta(gt=0, lt=1)] | None = None
    metrics: tuple[Any, ...] = ()  # beside the loss: names, or functions
    baselines: tuple[Literal["alone", "pooled"], ...] = ("alone", "pooled")
    alone_sites: Count = 8  # Each one's model is scored on the held-out records of all sites.
    field: str | None = None
    ignore: tuple[str, ...] = ()
    lines: bool = False
    seed: Annotated[int, Meta(ge=0)] = 0
    upload_tolerance: Annotated[float, Meta(ge=0, le=0.5)] = 0.0
    max_update: Annotated[float, Meta(gt=0, le=1e9)] = 1.0
    device: str | None = None
    dtype: Literal["float32", "bfloat16"] | None = None
    quantize: Literal["4bit", "8bit"] | None = None
    gradient_checkpointing: bool = False

    @classmethod
    def of(cls, options: Mapping[str, Any]) -> "Plan":
        for name in options.keys() - cls.__struct_fields__:
            hints = [f"; is {it} meant?" for it in difflib.get_close_matches(name, cls.__struct_fields__, 1)]
            raise Refused(f"a simulation has no option {quote(name)}{''.join(hints)}")
        given = ((name, it) for name, it in options.items() if it is not None)
        options = {name: it.tolist() if isinstance(it, np.ndarray | np.generic) else it for name, it in given}
        options |= {"baselines": []} if options.get("baselines") in ("none", ["none"]) else {}
        lone = {name: [it] for name, it in options.items() if name in LISTS and not isinstance(it, list | tuple)}
        try:
            return msgspec.convert({**options, **lone}, cls, strict=False)
        except msgspec.ValidationError as error:
            cause, _, place = str(error).partition(" - at `$.")
            raise Refused(f"the option {place.rstrip('`')} cannot be used: {cause}") from None

    def rank_of(self, site: int) -> int:
        return self.ranks[site % len(self.ranks)] if self.ranks else self.rank

    def deal(self, labels: Sequence[Hashable]) -> list[splits.Part]:
        split, draw = splits.Split.parse(self.split), np.random.default_rng([self.seed, 1])
        parts = splits.deal(labels, split, self.sites, self.held_out, draw)
        if (self.per_round or 0) > len(parts):
            raise Refused(f"a round cannot take {self.per_round} of {len(parts)} sites; lower --per-round")
        return parts

    def rounds_by_site(self, sites: int) -> list[list[int]]:
        found: list[list[int]] = [[] for _ in range(sites)]
        turns = splits.turns(sites, self.per_round or sites, np.random.default_rng([self.seed, 2]))
        for round in range(1, self.rounds + 1):
            for site in next(turns):
                found[site].append(round)
        return found
