"""What a site says when it has withdrawn records, and what it is told. See journal/withdrawal.md.

Each withdrawal has a random id. `heeded` is a digest of all the ids that the cluster has of a site, and is empty if it
has none. A pull puts it into its stamp, so work shows which withdrawals it came after.
"""

import secrets
from typing import Annotated

from msgspec import Meta, Struct

from exactmerge.errors import Refused
from exactmerge.formats.api import Request
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.upload import Cover
from exactmerge.limits import CARRIED_VERSIONS

WITHDRAWN = "withdrawn"  # the code of a refusal of earlier work


class Withdrawing(Request, frozen=True, omit_defaults=True):
    id: Annotated[str, Meta(pattern=r"^[0-9a-f]{16,32}\Z")] | None = None  # random, and the same in a repeat
    # The newest that the site has seen. Without an id, it is a repeat if that version is both past and covered.
    version: Annotated[int, Meta(ge=0, le=10**9)] | None = None


class Withdrawal(Struct, frozen=True):
    model: str
    version: int  # Work on this version or an earlier one counts only if its proof is of a later pull.
    receipt: Receipt | None  # the site's latest accepted upload, of any round
    set_aside: bool  # whether that upload is left out


class Withdrawals(Struct, frozen=True):
    """All that the cluster has of one site."""

    ids: tuple[str, ...]
    heeded: str
    models: dict[str, str]  # the names of all that have had the site, by their ids


def new_withdrawal_id() -> str:
    return secrets.token_hex(8)


def check_heeded(pulled: str, heeded: str) -> None:
    """`pulled` is what the pull of some work has heeded."""
    if pulled != heeded:
        raise Refused(
            "this site has withdrawn records, and this work's pull did not come after that, so it cannot count. Pull "
            "again with exactmerge 0.11.0 or later, and train afresh",
            WITHDRAWN,
        )


def check_not_withdrawn(cover: Cover, heeded: str, withdrawn: int | None) -> None:
    """`heeded` and `withdrawn` are the site's. Only a proof ties work to the pull that its cover names.

    A stamp does not: a trainer that resumes a checkpoint takes the old weights, and keeps the new pull's config.
    """
    if cover.heeded is not None:
        check_heeded(cover.heeded, heeded)
    if not (cover.heeded and cover.verified):
        # A cover of an earlier format does not say how far its work was carried.
        check_later(cover.version - CARRIED_VERSIONS if cover.format < 4 else cover.oldest_start, withdrawn)


def check_later(since: int, withdrawn: int | None) -> None:
    """For work that does not show its pull. `since` is the oldest version that its steps may have been taken on."""
    if withdrawn is not None and since <= withdrawn:
        raise Refused(
            "this site has withdrawn records, and nothing shows that this work began after that. Pull again with "
            "exactmerge 0.11.0 or later, and train afresh under `exactmerge run`. Or wait for "
            f"version {withdrawn + 1}, and resume no earlier checkpoint",
            WITHDRAWN,
        )
