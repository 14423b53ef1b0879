"""When a ledger member may start, and as what.

A disk that was rolled back looks like any other, so no start trusts its own disk to hold all that the member has
acknowledged. Each start is instead made safe whatever was forgotten:

- If the others commit a write without this member, a majority holds every earlier write and is past every term in
  which it voted. What it forgot no longer matters.
- Otherwise the members compare their logs, and only a bare majority starts, newest logs first. Its leader needs
  every vote in it, so the newest log wins. The others then come in by the first rule.
- A new ledger is founded only when every member says that it has never held one.
- A log that names its member as the only voter needs nobody's vote, so it would fork a ledger that has grown since.
  It counts only when every other member answers and none has a log with more voters.
"""

from collections.abc import Mapping, Sequence
from enum import Enum, auto
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

# Waiting for ever would turn one dead machine and one restart into the end of the ledger.
WAIT_FOR_ABSENT_S = 10.0
WAIT_FOR_ELECTION_S = 30.0


class Standing(Struct, frozen=True):
    """What a member's supervisor tells the others."""

    cluster: str
    used: bool
    position: tuple[int, int] | None  # of its log when it was last stopped; None without a log
    running: bool
    voters: int = 0  # how many that log names; 0 if unknown
    alone: bool = False  # whether it names only this member


class Enrolled(Struct, frozen=True):
    """A member as the ledger lists it."""

    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    is_learner: bool = field(default=False, name="isLearner")


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    REJOIN = auto()  # leave the ledger, set its data aside, and come back as a learner
    RECOVER = auto()  # become a ledger of one; only ever on an operator's word
    WAIT = auto()


class Decision(NamedTuple):
    start: Start
    reason: str


def beside_quorum(member_id: int, damaged: bool, enrolled: Sequence[Enrolled], alone: bool = False) -> Decision:
    """The others have just committed a write while this member was stopped."""
    if not member_id:
        return Decision(Start.REJOIN, "it has no log")
    if not any(member.id == member_id and not member.is_learner for member in enrolled):
        return Decision(Start.REJOIN, "its log is not that of a current voter")
    if alone:
        return Decision(Start.REJOIN, "its log is from before the ledger grew")
    if damaged:
        return Decision(Start.REJOIN, "its data is damaged or was rolled back")
    return Decision(Start.RESUME, "the others hold every write without it")


def could_elect(standings: Mapping[str, Standing | None]) -> bool:
    with_logs = sum(1 for standing in standings.values() if standing and standing.position is not None)
    return with_logs > len(standings) // 2


def without_quorum(name: str, standings: Mapping[str, Standing | None], waited_s: float) -> Decision:
    """`standings` has every member, None if it does not answer. `waited_s` is how long `could_elect` has held."""
    present = {member: standing for member, standing in standings.items() if standing}
    absent = ", ".join(sorted(standings.keys() - present.keys()))
    if not any(standing.used for standing in present.values()):
        if absent:
            return Decision(Start.WAIT, f"no word from {absent}, so it cannot tell whether there is a ledger yet")
        return Decision(Start.FOUND, "no member has ever held a ledger")
    if any(standing.used and standing.voters != 1 for standing in present.values()):
        present = {member: _without_a_lone_log(standing) for member, standing in present.items()}
    elif present[name].alone:
        if absent:
            return Decision(Start.WAIT, f"no word from {absent}, so it cannot tell whether the ledger has grown")
        if rivals := [member for member, standing in present.items() if standing.alone and member != name]:
            return Decision(Start.WAIT, f"{rivals[0]} also holds a ledger of its own; move one's data folder away")
        return Decision(Start.RESUME, "it is the only voter")
    if not could_elect({**standings, **present}):
        if absent:
            return Decision(Start.WAIT, f"there is no quorum without {absent}")
        return Decision(Start.WAIT, "most members have lost their data; start the newest one once with --recover")
    if present[name].position is None:
        return Decision(Start.WAIT, "it has no log, and the others have no quorum yet")
    if absent:
        if waited_s < WAIT_FOR_ABSENT_S:
            return Decision(Start.WAIT, f"no word from {absent}, whose log may be the newest")
        return Decision(Start.RESUME, f"a majority is here, and there is still no word from {absent}")
    running = sum(standing.running for standing in present.values())
    stopped = [(each.position, member) for member, each in present.items() if each.position and not each.running]
    if sorted(stopped, reverse=True).index((present[name].position or (0, 0), name)) + running <= len(standings) // 2:
        return Decision(Start.RESUME, "its log is among the newest")
    if waited_s < WAIT_FOR_ELECTION_S:
        return Decision(Start.WAIT, "the members with newer logs elect a leader first")
    return Decision(Start.RESUME, "the members with newer logs have found no leader")


def _without_a_lone_log(standing: Standing) -> Standing:
    """The standing of a member that runs is as old as its start, and it may have grown the ledger since."""
    return replace(standing, position=None) if standing.alone and not standing.running else standing
