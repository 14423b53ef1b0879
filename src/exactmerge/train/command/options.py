"""The options of `exactmerge train`, some of which the admin may set for all sites."""

import contextlib
import logging
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec

from exactmerge.checkpoints.base import select
from exactmerge.checkpoints.targets import unmatched
from exactmerge.client.site.pull.unfolded import target_list
from exactmerge.client.units import whole_number
from exactmerge.errors import Refused, quote
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.presence import Trouble
from exactmerge.formats.review import asked_epsilon, plain
from exactmerge.rounds.recipe import PRIVACY, Settings, one_setting
from exactmerge.train.command.hours import Hours
from exactmerge.train.command.recoverable_refusals import Mendable
from exactmerge.train.data.source import BadRecords

log = logging.getLogger(__name__)

SHIFT = "EXACTMERGE_SHIFT"  # set by shifts.py, and the same in all the processes that train on one day

Report = Callable[[dict[str, Any]], None]


@dataclass(frozen=True)
class Options:
    settings: Mapping[str, Any]  # those that the site gave itself
    rounds: int | None
    until: int | None
    hours: Hours | None
    device: str | None
    dtype: str | None
    # Holds a 16-bit base in a half or a quarter of the memory. Off, since the start is then no longer within a unit in
    # the last place. Turn it on if the model does not fit the GPU. See journal/training-tail.md.
    quantize: str | None
    # Saves the activations' memory. Off, since it costs a second forward pass. Turn it on if a batch does not fit.
    # See journal/training-tail.md.
    gradient_checkpointing: bool
    exact: bool
    overlap: bool
    seed: int
    # Bounds what the uploads show of any one record. Off, since the noise slows learning and only the site can choose a
    # budget. Turn it on if the servers or the model's users are not trusted. See journal/training-privacy.md.
    epsilon: float | None
    delta: float | None
    budget: Path | None
    new_records: bool
    metrics: Sequence[str] | None = None  # of the held-out records
    # Spares the site's staff a start for each programme. Off, so that a script can tell the end. Turn it on in a
    # service. See journal/site-kits.md.
    stay: bool = False

    def __post_init__(self) -> None:
        if (self.epsilon or self.delta or self.budget) and not (self.epsilon and self.delta and self.rounds):
            raise Refused("private training needs --epsilon, --delta and --rounds, over which the budget is spread")
        if self.stay and self.until:
            raise Refused("--until names a round of one programme, so it cannot go with --stay; give --rounds")

    def to_tell(self, error: Exception) -> Trouble:
        """Even the kind of an error can depend on one record, as when a long one takes too much memory."""
        if self.epsilon:
            return "private"
        if isinstance(error, BadRecords):
            return "bad_records"
        return error.trouble if isinstance(error, Mendable) else "failed"

    def has_had(self, rounds: int) -> bool:
        """Whether so many are all that it was to take part in. A private site's are counted in its budget."""
        return self.epsilon is None and rounds == self.rounds

    def is_over(self, latest: Latest) -> bool:
        """Whether no round is left to take part in."""
        return self.until is not None and latest.version + (not latest.open) >= self.until


def check_privacy(own: float | None, admins: Mapping[str, Any]) -> None:
    """Only the site can set its budget, but it must not train without one where the admin counts on it."""
    if (asked := asked_epsilon(admins)) is None:
        return
    if own is None:
        raise Mendable(
            f"the admin's settings ask for an epsilon of {quote(asked)}, and nothing is pushed without one; "
            "give --epsilon, --delta and --rounds",
            trouble="not_private",
        )
    if isinstance(asked, int | float) and own > asked:
        log.warning("the admin's settings ask for an epsilon of %g, and this site's is larger, at %g", asked, own)


def for_scoring(own: Mapping[str, Any], admins: Mapping[str, Any]) -> dict[str, Any]:
    """The admin's settings that decide what a loss covers, so that `evaluate` and `train` measure the same."""
    usable = {}
    for name, value in admins.items():
        if plain(name) in ("length", "completions_only"):
            with contextlib.suppress(Refused):
                usable[plain(name)] = getattr(one_setting(name, value), plain(name))
    return {**usable, **own}


def follow(
    own: Mapping[str, Any],
    admins: Mapping[str, Any],
    layout: Layout,
    loaded: Collection[int],
    pass_over: Callable[[str], None] = log.warning,
) -> Settings:
    """The site's own word comes first. `loaded` are the matrices that its model has."""
    usable: dict[str, Any] = {"rank": min(Settings().rank, layout.max_rank)}
    for name, value in admins.items():
        if name.lower() in PRIVACY:
            continue
        try:
            settings = one_setting(name, value)
            whole_number(settings.rank, "the rank", 1, layout.max_rank)
            if not any(matrix in loaded for matrix in select(layout, target_list(settings.targets))):
                raise Refused("the language model has none of the layers that it names")
        except Refused as error:  # One slip of the admin's must not stop every site.
            pass_over(f"the admin's {name} of {quote(value)} is not used: {error}")
        else:
            usable[plain(name)] = value
            if "targets" not in own and (problem := unmatched(layout, settings.targets)):  # As after a take-over
                pass_over(f"the admin's {name} of {quote(value)} is used only in part: {problem}")
    return msgspec.convert({**usable, **own}, Settings, strict=False)
