"""The options of `exactmerge train`, some of which the admin may set for all sites."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct

from exactmerge.errors import Refused, quote

log = logging.getLogger(__name__)

Count = Annotated[int, Meta(ge=1)]


class Settings(Struct, frozen=True):
    rank: Count = 16
    targets: str | list[str] | None = None
    steps: Count | None = None  # in a round; by default one pass
    batch_size: Count = 8
    length: Annotated[int, Meta(ge=2)] = 512
    learning_rate: Annotated[float, Meta(gt=0)] = 2e-4
    completions_only: bool = False


@dataclass(frozen=True)
class Options:
    settings: Mapping[str, Any]  # those that the site gave itself
    rounds: int | None
    until: int | None
    device: str | None
    dtype: str | None
    quantize: str | None
    gradient_checkpointing: bool
    exact: bool
    seed: int
    epsilon: float | None
    delta: float | None
    budget: Path | None

    def __post_init__(self) -> None:
        if (self.epsilon or self.delta or self.budget) and not (self.epsilon and self.delta and self.rounds):
            raise Refused("private training needs --epsilon, --delta and --rounds, over which the budget is spread")


def follow(own: Mapping[str, Any], admins: Mapping[str, Any]) -> Settings:
    """The site's own word comes first. Settings of other names are for other programs."""
    usable = {}
    for name, value in admins.items():
        try:
            msgspec.convert({name: value}, Settings, strict=False)
        except msgspec.ValidationError as error:  # One slip of the admin's must not stop every site.
            log.warning("the admin's %s of %s is not used: %s", name, quote(value), str(error).partition(" - at")[0])
        else:
            usable[name] = value
    return msgspec.convert({**usable, **own}, Settings, strict=False)
