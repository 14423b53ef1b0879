"""What a site says when it has withdrawn records, and what it is told."""

from typing import Annotated

from msgspec import Meta, Struct

from exactmerge.errors import Refused
from exactmerge.formats.api import Request
from exactmerge.formats.manifest import Receipt

WITHDRAWN = "withdrawn"  # the code of a refusal of earlier work


class Withdrawing(Request, frozen=True):
    version: Annotated[int, Meta(ge=0, le=10**9)]  # the newest that the site has seen, by which a repeat is known


class Withdrawal(Struct, frozen=True):
    model: str
    version: int  # No work that began on this version, or on an earlier one, can count.
    receipt: Receipt | None  # the site's latest accepted upload, of any round
    set_aside: bool  # whether that upload is left out


def check_later(since: int, withdrawn: int | None) -> None:
    """`since` is the oldest version that some steps of an upload may have been taken on."""
    if withdrawn is not None and since <= withdrawn:
        raise Refused(
            f"this site has withdrawn records, so no work that may have begun on version {withdrawn} or earlier can "
            f"count. Pull version {withdrawn + 1} or later with exactmerge 0.8.0 or later, and train afresh",
            WITHDRAWN,
        )
