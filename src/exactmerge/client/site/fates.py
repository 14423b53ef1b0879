"""What becomes of a site's work when it takes a newer version. No I/O. See journal/carried-once.md.

Work that is carried onto version V can count only in round V + 1, and a round takes one upload of a site. Once V is
published, the rounds before it are final, and the site's last receipt shows whether any of them has the work. So that
receipt alone keeps a step from counting twice. All else here can only drop work.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Literal

from msgspec import Struct

from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.formats.api import Latest, how_set_aside
from exactmerge.formats.manifest import Manifest
from exactmerge.limits import CARRIED_VERSIONS

RECODED = ("tolerance", "upgrade")  # Refusals of the bytes, and not of the adapter.
NOT_OF_THE_WORK = ("round_closed", "untrained", *RECODED)


class Work(Struct, frozen=True):
    """Describes some trained values, and must be saved together with them."""

    stamp: Stamp  # of the start that they were trained on
    since: int  # the version under their oldest step that had not counted by then
    pushed: str = ""  # the `name_of` the values on their way that were pushed, or may have been
    goes_on: bool = True  # False if there are no steps after those
    was_offered: bool = False  # The steps after those may have been pushed to their own round too.

    def is_withdrawn(self, latest: Latest) -> bool:
        if latest.heeded or self.stamp.heeded:
            return self.stamp.heeded != latest.heeded
        return latest.withdrawn is not None and self.since <= latest.withdrawn  # by a release before 0.11.0


@dataclass(frozen=True)
class Fate:
    """counted: the pushed values are in the version, and only the steps after them are carried.
    late: none of the work has counted, or ever can in its own round. All of it is carried.
    unknown: its round is not published yet.
    dropped: nothing is carried.
    """

    state: Literal["counted", "late", "unknown", "dropped"]
    reason: str
    since: int  # for the `Work` that goes on from the new start


def decide(
    work: Work, onto: Stamp, latest: Latest, lineage: Iterable[Manifest], refusals: Iterable[tuple[int, str]]
) -> Fate:
    """`lineage` leads back from `onto` through the kept versions. `refusals` has the round and the code of each.

    Both are read only as far as is needed.
    """
    # An upload that was taken back is from before the last withdrawal, and only later work can be carried.
    round, receipt = work.stamp.version + 1, None if latest.took_back else latest.receipt

    def dropped(reason: str) -> Fate:
        return Fate("dropped", reason, onto.version)

    if not work.stamp.model_id == onto.model_id == latest.model_id:
        return dropped("it was trained for another model")
    if work.is_withdrawn(latest):
        return dropped("this site has withdrawn records since it began")
    if onto.manifest == work.stamp.manifest or latest.version < onto.version:
        return Fate("unknown", f"round {round} is not published yet", work.since)
    # A restored ledger may have forgotten why the work should be dropped.
    if onto.version < round or (latest.restored_to is not None and latest.restored_to >= work.stamp.version):
        return dropped("the cluster was restored to an earlier state")
    counted = receipt is not None and receipt.round >= round
    if round < latest.receipts_from and not counted:
        return dropped("a site of this name was erased, with the receipts that would show whether it counted")
    if receipt and counted:
        if latest.set_aside:
            return dropped(f"an admin set aside this site's upload in round {receipt.round}")
        if receipt.round != round or not work.pushed or latest.factors != work.pushed:
            return dropped(f"round {receipt.round} has an upload of this site, which may hold the same steps")
        if not work.goes_on:
            undone = undoing_of(round, lineage, onto.version)
            return dropped(undone) if undone else Fate("counted", f"it counted in round {round}", onto.version)
    since = work.stamp.version if counted else work.since
    if onto.version - since > CARRIED_VERSIONS:
        return dropped(f"it began on version {since}, and work is carried over {CARRIED_VERSIONS} versions at most")
    if reason := _break_in(lineage, work.stamp):
        return dropped(reason)
    first = round + (
        counted and not work.was_offered
    )  # of the rounds to which the uncounted steps may have been offered
    for number, code in refusals if first <= onto.version else ():
        if number >= first and code not in NOT_OF_THE_WORK and not (counted and (number, code) == (round, "duplicate")):
            return dropped(f"round {number} refused an upload of this site as {code}")
    if counted:
        return Fate("counted", f"it counted in round {round}", since)
    return Fate("late", f"round {round} closed without it", since)


def undoing_of(round: int, lineage: Iterable[Manifest], version: int) -> str | None:
    """None unless the kept versions show that a rollback has taken this round out of `version`."""
    for manifest in lineage:
        if manifest.version <= version and manifest.restores is not None:
            version = manifest.restores
            if version < round:
                return how_set_aside(manifest.version, version)
        if manifest.version <= round + 1:
            break
    return None


def _break_in(lineage: Iterable[Manifest], start: Stamp) -> str | None:
    """None if only ordinary rounds lead from `start` to the first of these."""
    for manifest in lineage:
        if manifest.restores is not None:
            return how_set_aside(manifest.version, manifest.restores)
        if manifest.version == start.version + 1:
            return None if manifest.parent == start.manifest else "the cluster was restored to an earlier state"
    return f"the cluster no longer keeps version {start.version + 1}"
