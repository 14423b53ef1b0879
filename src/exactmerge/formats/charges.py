"""What a site that trains privately tells the cluster before an upload, and asks before it pays for one."""

from typing import Annotated

from msgspec import Meta, Struct

Random = Annotated[str, Meta(pattern=r"^[0-9a-f]{32}\Z")]
Positive = Annotated[int, Meta(ge=1, le=1 << 40)]


class Charge(Struct, frozen=True):
    """A round that a site has paid for from its privacy budget, whatever becomes of the upload."""

    id: Random  # by which a repeat is told from another payment
    budget: Random  # the same in every copy of the budget's file
    rounds: Positive  # that the budget has paid for, with this one
    round: Positive


class Standing(Struct, frozen=True):
    examples: int  # those that the site asked about, or its cap if that is lower
    charge: Charge | None  # its last
