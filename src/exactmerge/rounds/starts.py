"""The starts of nodes, by which an upload that followed an older ledger is told from those in its copy.

Each upload's entry names the starts of the nodes that took it. One that a node's note rules out came after the copy.
Revisions are given anew after a copy, so such a start may have a noted one's revision, or lie between two.
"""

from collections.abc import Mapping
from itertools import pairwise

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds.facts import Member, Round, Start
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.view import View

IN_LEDGER, IN_NOTE = 16, 256  # of each node
ERAS = 500  # of a model

Runs = dict[str, tuple[tuple[Start, Start], ...]]  # by node: a start, and the one that followed it


def last(view: View, node: str) -> Start:
    return Start(view.incarnation(node), view.members[node].started_at)


def of_holders(view: View, holders: Mapping[str, int]) -> dict[str, Start]:
    return {node: last(view, node) for node in view.members if view.incarnation(node) == holders.get(node)}


def _all(view: View, node: str) -> tuple[Start, ...]:
    return (*view.members[node].earlier, last(view, node)) if node in view.members else ()


def start(view: View, node: str, member: Member, now: float) -> Transaction:
    key = f"node/{node}"
    member = replace(member, started_at=now, earlier=_all(view, node)[-IN_LEDGER:])
    return Transaction((view.unchanged(key),), (Put(key, encode(member)),))


def mark(view: View) -> str:
    return digest(encode([last(view, node) for node in sorted(view.members)]))[:12]


def eras(view: View, current: Round) -> tuple[tuple[int, str], ...]:
    """For `Round.eras`, as this round is published. If every disk is put back, only the starts that follow show it."""
    is_new = not current.eras or current.eras[-1][1] != mark(view)
    return (*current.eras, (current.number, mark(view)))[-ERAS:] if is_new else current.eras


def is_same_era(was: Round, now: Round) -> bool | None:
    """Whether the same starts have published the newest version of `was` in both. None if unnoted or forgotten."""
    until = tuple(era for era in now.eras if era[0] < was.number)
    if not until and (not was.eras or len(now.eras) == ERAS):
        return None
    return until[-1:] == was.eras[-1:]


def _runs_of(own: tuple[Start, ...]) -> tuple[tuple[Start, Start], ...]:
    """A sole start is paired with itself, or the runs of another ledger could rule it out."""
    return tuple(pairwise(own)) or ((own[0], own[0]),)


def runs(view: View, before: Runs) -> Runs:
    """With those of other ledgers, since the next copy to be tried may have them."""
    found = {node: (*before.get(node, ()), *_runs_of(_all(view, node))) for node in view.members}
    return before | {node: tuple(dict.fromkeys(each))[-IN_NOTE:] for node, each in found.items()}


def is_unknown(node: str, start: Start, highest: Mapping[str, int], noted: Runs) -> bool:
    """Whether the node's noted starts rule this one out. They say nothing of the times that the note has missed."""
    own, at = noted.get(node, ()), start.incarnation
    is_covered = any(began.incarnation < at <= ended.incarnation for began, ended in own)
    return at > highest.get(node, at) or (is_covered and all(start not in run for run in own))
