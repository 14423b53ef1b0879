"""The admin's settings that `exactmerge train` follows, and what to say of the others. No I/O."""

import difflib
import math
import sys
from collections.abc import Mapping
from typing import Annotated, Any

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType

from exactmerge.errors import Refused, quote
from exactmerge.formats.review import EPSILON, plain

Count = Annotated[int, Meta(ge=1)]
PRIVACY = (EPSILON, "delta")
DECAY_TO = 0.1


class Settings(Struct, frozen=True):
    rank: Count = 16
    targets: str | list[str] | None = None
    steps: Count | None = None  # in a round; by default one pass
    batch_size: Count = 8
    length: Annotated[int, Meta(ge=2)] = 512
    learning_rate: Annotated[float, Meta(gt=0, le=sys.float_info.max)] = 2e-4
    # Spends the updates on the answers alone. Off, so that all of a record's text is learnt. Turn it on where the
    # prompts are boilerplate. See journal/training-state.md.
    completions_only: bool = False
    gradient_accumulation: Count = 1  # batches in a step
    warmup_steps: Annotated[int, Meta(ge=0)] = 0  # of each new optimizer
    weight_decay: Annotated[float, Meta(ge=0, le=sys.float_info.max)] = 0.0
    # Lets the rate fall over the programme. Off, since only the admin knows how long that will be. Turn it on if the
    # scores wander in late rounds. See journal/steering-sites.md. UNSET keeps the digests of earlier recipes.
    decay_rounds: Annotated[int, Meta(ge=2)] | UnsetType = UNSET  # the round in which the rate is at its lowest
    decay_to: Annotated[float, Meta(gt=0, le=1)] | UnsetType = UNSET  # that rate, as a share of `learning_rate`

    def in_round(self, number: int) -> "Settings":
        """With that round's learning rate. It falls from round 1 along half a cosine, and then stays."""
        if self.decay_rounds is UNSET:
            return self
        last = DECAY_TO if self.decay_to is UNSET else self.decay_to
        left = (1 + math.cos(math.pi * min(1, (number - 1) / (self.decay_rounds - 1)))) / 2
        return msgspec.structs.replace(self, learning_rate=self.learning_rate * (last + (1 - last) * left))

    @property
    def step_size(self) -> int:
        return self.batch_size * self.gradient_accumulation


def one_setting(name: str, value: Any) -> Settings:
    """With a rank that fits any model, unless it is the one. Refused if `train` cannot follow it."""
    known = Settings.__struct_fields__
    if plain(name) not in known:
        close = difflib.get_close_matches(plain(name).lower(), [*known, *PRIVACY], 1)
        hint = f"is {close[0]} meant?" if close else f"it follows {', '.join(known)}"
        raise Refused(f"`train` has no such setting; {hint}")
    try:
        return msgspec.convert({"rank": 1, plain(name): value}, Settings, strict=False)
    except msgspec.ValidationError as error:
        raise Refused(str(error).partition(" - at")[0]) from error


def check(settings: Mapping[str, Any], max_rank: float = math.inf) -> None:
    """Refuses a bad value of a setting that `train` knows. None removes a setting."""
    for name, value in settings.items():
        if value is None or plain(name) not in Settings.__struct_fields__:
            continue
        try:
            if one_setting(name, value).rank > max_rank:
                raise Refused(f"the model's largest rank is {max_rank}")
        except Refused as refusal:
            raise Refused(f"the setting {name} cannot be {quote(value)}: {refusal}") from None


def remarks(settings: Mapping[str, Any]) -> list[str]:
    """For the admin who sets these, if they pass `check`."""
    check(settings)
    found = []
    for name, value in settings.items():
        if name.lower() == EPSILON:
            found.append(
                "a setting cannot make sites train privately, since each keeps its own budget. While epsilon is set, "
                "`train` refuses to run without --epsilon, and so do `push` and a Learner, unless they send the "
                "metric epsilon. A push with curl needs that metric too"
            )
        elif name.lower() in PRIVACY:
            found.append(f"`train` does not follow the setting {name}; each site gives its own --{name.lower()}")
        else:
            try:
                one_setting(name, value)
            except Refused as refusal:
                found.append(f"the setting {name} of {quote(value)} reaches only sites' own programs: {refusal}")
    return found
