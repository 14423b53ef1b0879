"""Which ledger goes on, when a recovery has made two.

A member that is dead, or only cut off, keeps the old ledger, and a majority of such members can go on with it. The
recovery may also have been given up. So neither branch is the right one for being the newer or the larger:

- The old one gives way if it has no fact that the recovered one lacks, or if most seats have left it.
- Of two recovered ones, of which neither names the other, one gives way if most of its own voters have left it.
- The recovered one gives way to the old one's quorum if it has no fact of its own.
- Otherwise they are rivals, and both keep their logs until an operator moves one's away. One that serves goes on, and
  the other waits. If both serve, they stop.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property

from msgspec.structs import replace

from exactmerge.deploy.member_log import Log
from exactmerge.deploy.member_standing import Parting, Standing


def partings_after_recovery(log: Log, earlier: Mapping[int, Parting]) -> dict[int, Parting]:
    """Of a ledger that is made of this log. `earlier` are those of the log's own ledger."""
    partings = {old: Parting(at.position, at.adds or log.has_own_facts) for old, at in earlier.items()}
    return partings | {log.ledger_id: Parting(log.position, adds=log.last_fact[1] > log.committed)}


@dataclass(frozen=True)
class Branch:
    ledger_id: int
    members: Mapping[str, Standing]  # that answer with a log of it

    @cached_property
    def partings(self) -> dict[int, Parting]:
        return {old: at for each in self.members.values() for old, at in each.partings.items()}

    @property
    def runs(self) -> bool:
        return any(each.running for each in self.members.values())

    @property
    def serves(self) -> bool:
        logs = [each.log for each in self.members.values() if each.running]
        running = {log.member_id for log in logs}
        return any(len(running & log.voters) > len(log.voters) // 2 for log in logs)

    def follows(self, other: "Branch") -> bool:
        """A snapshot does not say which ledger it is of, so any recovery follows a ledger that has had none."""
        return other.ledger_id in self.partings or (bool(self.partings) and not other.partings)

    def covers(self, log: Log) -> bool:
        return log.ledger_id in self.partings and log.last_fact <= self.partings[log.ledger_id].position

    def adds_nothing_to(self, old: "Branch") -> bool:
        if not old.members or self.partings.get(old.ledger_id, Parting()).adds:
            return False
        return not any(each.log.has_own_facts for each in self.members.values())


class Branches:
    def __init__(self, heard: Mapping[str, Standing], seats: int) -> None:
        self._heard, self._seats, self._majority = heard, seats, seats // 2 + 1
        branches = [self[each] for each in sorted({each.log.ledger_id for each in heard.values()} - {0})]
        self.replaced = {old.ledger_id for old in branches if any(self._replaces(new, old) for new in branches)}
        self._left = [branch for branch in branches if branch.ledger_id not in self.replaced]

    def __getitem__(self, ledger_id: int) -> Branch:
        members = {name: each for name, each in self._heard.items() if each.log.ledger_id == ledger_id != 0}
        return Branch(ledger_id, members)

    def _replaces(self, new: Branch, old: Branch) -> bool:
        if not new.follows(old):
            return new != old and bool(new.partings) and not old.follows(new) and self._is_left_for(old, new)
        covered = sum(new.covers(each.log) for each in old.members.values())
        blank = sum(not each.log.used for each in self._heard.values())
        joining = covered + blank if new.serves else 0
        return covered == len(old.members) or len(new.members) + joining >= self._majority

    def _is_left_for(self, old: Branch, new: Branch) -> bool:
        """That most seats hold the other is not enough: they may have been dead while this one was recovered."""
        voters = min((len(each.log.voters) for each in old.members.values()), default=0)
        left = voters - (self._seats - len(new.members))
        return len(new.members) >= self._majority and left > voters // 2 and not old.runs

    def is_deserted(self, ledger_id: int) -> bool:
        """Whether it would count as replaced if its members stopped. Only they can tell that it has no leader."""
        stopped = {name: replace(each, running=False) for name, each in self[ledger_id].members.items()}
        return ledger_id in Branches({**self._heard, **stopped}, self._seats).replaced

    def rivals(self, ledger_id: int) -> list[Branch]:
        own = self[ledger_id]
        return [each for each in self._left if 0 != ledger_id != each.ledger_id and (own.partings or each.partings)]

    def stopping(self, ledger_id: int) -> list[Branch]:
        """The rivals beside which this ledger may not serve."""
        own = self[ledger_id]
        return [rival for rival in self.rivals(ledger_id) if rival.serves and not rival.adds_nothing_to(own)]

    def holding_back(self, ledger_id: int) -> list[Branch]:
        """The rivals beside which no member of this ledger may start without a quorum."""
        own = self[ledger_id]
        rivals = [rival for rival in self.rivals(ledger_id) if not self._is_left_for(rival, own)]
        return [rival for rival in rivals if rival.serves or not (own.runs or rival.adds_nothing_to(own))]

    def may_leave(self, ledger_id: int, joined_id: int) -> bool:
        """Whether a log of the first ledger may be given up beside a quorum of the second."""
        own, joined = self[ledger_id], self[joined_id]
        if ledger_id in (0, joined_id) or not (own.partings or joined.partings):
            return True
        return own.adds_nothing_to(joined)


def dispute(rival: Branch) -> str:
    return (
        f"a recovery has parted its ledger from that of {', '.join(sorted(rival.members)) or 'the others'}, and each "
        "may have writes that the other lacks; stop the members of the one to give up, and move their data folders away"
    )
