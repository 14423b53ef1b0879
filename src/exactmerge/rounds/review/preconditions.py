"""Refuses a change to a round if it would now do something else than its sender was shown.

A revision (fencing.py) only tells of other admins' changes to the round. Uploads, the policy and enrolments decide what
a change does as well, but most changes to them do not matter to it. So the sender states just what does.
"""

from collections.abc import Collection
from typing import NamedTuple

from exactmerge.errors import ExactMergeError, Refused
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.fencing import Decide
from exactmerge.rounds.state.ledger import Guard, NotWritten, Transaction
from exactmerge.rounds.state.view import Model, View


class Expected(NamedTuple):
    """None stands for anything."""

    hold: bool | None = None  # whether the round's version waits for approval
    uploads: int | None = None  # that count, before the change
    enough: bool | None = None  # whether at least min_sites uploads count after it


def _difference(model: Model, number: int, expected: Expected, leaving: Collection[str]) -> str | None:
    if number != model.round.number:  # Nothing can be changed in it, and each rule says so in its own way.
        return "has been published" if expected.hold and 0 < number <= model.version else None
    if expected.hold not in (None, is_held := model.policy.hold or model.round.has_returned):
        return "would now be held for approval" if is_held else "would now be published without approval"
    if expected.uploads not in (None, len(model.counted)):
        return f"now has {obstacles.counted(len(model.counted), 'upload')}, not {expected.uploads:,}"
    left, least = len({receipt.site for receipt in model.counted}.difference(leaving)), obstacles.min_sites(model)
    if expected.enough not in (None, left >= least):
        return f"would now be left with {obstacles.counted(left, 'upload')}, and a version needs {least}"
    return None


def check_closed_so(model: Model, number: int, expected: Expected) -> None:
    """A close of a published round has nothing left to do, and passes only if the version is what its sender meant."""
    if not 0 < number <= model.version or (expected.uploads, expected.enough) == (None, None):
        return
    if number not in model.versions:
        raise ExactMergeError(
            f"version {number} of {model.name} is no longer kept, so the cluster cannot tell how many uploads it had",
            "forgotten",
        )
    sites = model.versions[number].sites
    if expected.uploads not in (None, sites) or expected.enough not in (None, sites > 0):
        raise Refused(
            f"round {number} of {model.name} has been published, with {obstacles.counted(sites, 'upload')}; look again",
            "conflict",
        )


def _relied_on(view: View, name: str, expected: Expected) -> list[Guard]:
    """Uploads are left out where more of them change nothing, since in a rush such a write might never land."""
    guards: list[Guard] = [view.unchanged(key_of.model(name)), view.unchanged(key_of.policy(name))]
    if expected.enough is not None:
        guards.append(NotWritten(key_of.site(name, ""), view.revision))
    if expected.uploads is not None or expected.enough is False:
        guards.append(NotWritten(key_of.entry(name, ""), view.revision))
    return guards


def as_expected(name: str, number: int, expected: Expected, decide: Decide, leaving: Collection[str] = ()) -> Decide:
    """`decide`, on that condition. It sets aside the uploads of the sites in `leaving`."""

    def checked(view: View) -> Transaction | None:
        if difference := _difference(view.model(name), number, expected, leaving):
            raise Refused(f"round {number} of {name} {difference}; look again", "conflict")
        transaction = decide(view)
        return transaction and Transaction((*transaction.guards, *_relied_on(view, name, expected)), transaction.writes)

    return decide if expected == Expected() else checked
