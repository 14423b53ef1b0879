"""Whether the ledger outlasts the loss of a zone."""

from collections import Counter
from collections.abc import Sequence
from urllib.parse import urlsplit

from msgspec.structs import replace

from exactmerge.formats.api import ClusterStatus, LedgerMember


def majority_warning(zones: Sequence[str]) -> str | None:
    """`zones` has that of each member."""
    for zone, count in Counter(zones).items():
        if count > len(zones) // 2:
            held = f"{count} of the ledger's {len(zones)} members" if count > 1 else "the ledger's only member"
            return f"The zone {zone} holds {held}, so losing it stops all rounds. Spread members over three zones."
    return None


def with_members(status: ClusterStatus, members: Sequence[LedgerMember]) -> ClusterStatus:
    """A member whose settings name no zone is in that of the node beside it, or else in that of its host."""
    zones = {node.name: node.zone for node in status.nodes}
    found = [replace(each, zone=each.zone or zones.get(each.name) or urlsplit(each.url).hostname) for each in members]
    seated, standbys = ([each for each in found if each.is_standby == kind] for kind in (False, True))
    warning = majority_warning([member.zone for member in seated])
    return replace(status, ledger_members=seated, ledger_standbys=standbys, ledger_warning=warning)
