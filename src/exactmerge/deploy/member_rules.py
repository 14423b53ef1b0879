"""When a ledger member may start, and as what. No rule takes a time: silence proves nothing, however long it lasts.

A disk that was rolled back looks like any other, so a member is trusted to hold all that it acknowledged only if the
machine's memory vouches for its log. Any other start is made safe whatever was forgotten:

- If the others commit a write without this member, a majority holds every earlier write and is past every term in
  which it voted. What it forgot no longer matters, unless that was a change of voters: it would then count votes
  among the earlier ones, of whom a majority may lack those writes.
- Otherwise the voters compare their logs. The newest has every write if all of them answer, or if fewer than a
  majority are silent or unvouched. A member that is behind starts only if those behind can form no majority.
- A new ledger is founded only when every seat, past or present, says that it has never held one. It gets new
  ids, so that no disk from an earlier founding passes for one of its members.
- A sole voter needs nobody's vote, so it would fork a ledger that has grown since. It counts only while no other
  member has a log that says otherwise, or if an operator has just recovered the ledger from it.
- A log that has lain idle while every member was replaced says nothing of what the successors did. It counts only
  when all of those have answered, and none has gone on without it.
- Between a recovered ledger and the one that it was made of, member_branches.py decides.

Majorities are those of the voters that the logs name. The settings only say whom to ask, and whether the ledger may
have grown. etcd counts a voter until it knows its removal as committed, so such a voter may start too. It counts no
voter before it knows its promotion as committed, so those behind must be no majority without that one either.
"""

import dataclasses
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from enum import Enum, auto
from functools import cached_property
from typing import NamedTuple
from urllib.parse import urlsplit

from msgspec import Struct, field
from msgspec.structs import replace

from exactmerge.deploy.member_branches import Branches, dispute
from exactmerge.deploy.member_log import Log
from exactmerge.deploy.member_standing import Standing


class Enrolled(Struct, frozen=True):
    """A member as the ledger lists it."""

    id: int = field(name="ID")
    peer_urls: list[str] = field(name="peerURLs")
    is_learner: bool = field(default=False, name="isLearner")
    client_urls: list[str] = field(default_factory=list, name="clientURLs")


class Quorum(Struct, frozen=True):
    """Members that have just committed a write."""

    url: str  # of one of them
    members: list[Enrolled]
    position: tuple[int, int]  # their term and index, just after that write
    revision: int = 0
    ledger_id: int = 0

    @property
    def voters(self) -> list[Enrolled]:
        return [member for member in self.members if not member.is_learner]


class Start(Enum):
    FOUND = auto()
    RESUME = auto()
    REJOIN = auto()  # leave the ledger, set its data aside, and come back as a learner
    RECOVER = auto()  # become a ledger of one; only ever on an operator's word
    STAND_BACK = auto()  # wait, and leave its place among those that start to another
    WAIT = auto()


class Decision(NamedTuple):
    start: Start
    reason: str


@dataclass(frozen=True)
class Survey:
    name: str
    standings: Mapping[str, Standing | None]  # by seat, its own included; None if it does not answer
    retired: Collection[str] = ()  # seats whose machines an operator has replaced
    given_up: Collection[str] = ()  # seats that an operator has said to go on without

    @cached_property
    def branches(self) -> Branches:
        """An operator who replaces a machine has given up whichever ledger it holds."""
        current = {name: each for name, each in self.standings.items() if each and name not in self.retired}
        return Branches(current, self.seats)

    @cached_property
    def heard(self) -> dict[str, Standing]:
        """A log of a ledger that a recovery has replaced counts as none."""
        answers, replaced = ((name, each) for name, each in self.standings.items() if each), self.branches.replaced
        return {name: each.emptied() if each.log.ledger_id in replaced else each for name, each in answers}

    @property
    def own(self) -> Standing:
        return self.heard[self.name]

    @property
    def seats(self) -> int:
        return len(self.standings.keys() - set(self.retired))

    @property
    def silent(self) -> list[str]:
        """Those that are still expected back."""
        return sorted(self.standings.keys() - {*self.heard, *self.retired, *self.given_up})

    @property
    def unheard(self) -> list[str]:
        """The replaced ones too, since those may still run."""
        return sorted(self.standings.keys() - {*self.heard, *self.given_up})

    @property
    def founding(self) -> str:
        """The founders share one token, from which etcd derives the ids of the ledger and of its members."""
        return next((each.founding for _, each in sorted(self.heard.items()) if each.founding), "")

    def rivals(self, sole: int, position: tuple[int, int]) -> list[str]:
        """Whose logs deny that the member with this id, whose log ends here, is the ledger's only voter."""
        logs = {name: each.log for name, each in self.heard.items() if name not in self.retired}
        if any(self.heard[name].recovered and log.member_id == sole for name, log in logs.items()):
            return []
        for ledger_id in {log.ledger_id for log in logs.values() if log.member_id == sole}:
            if self.branches[ledger_id].partings:  # The logs from before its recovery say nothing of its growth.
                logs = {name: log for name, log in logs.items() if log.ledger_id in (0, ledger_id)}
        return [
            name
            for name, log in sorted(logs.items())
            if log.used and log.member_id != sole and (log.votes or (len(log.voters) > 1 and log.position > position))
        ]

    def is_the_ledger(self, quorum: Quorum) -> bool:
        if quorum.ledger_id in self.branches.replaced or self.branches.stopping(quorum.ledger_id):
            return False
        if self._is_given_up(quorum):
            return False
        return len(quorum.voters) > 1 or not self.rivals(quorum.voters[0].id, quorum.position)

    def _is_given_up(self, quorum: Quorum) -> bool:
        """Whether it is a quorum of replaced machines, whose successors have a ledger of their own."""
        retired = [any(urlsplit(url).netloc in self.retired for url in voter.peer_urls) for voter in quorum.voters]
        logs = {name: each.log for name, each in self.heard.items() if name not in self.retired}
        elsewhere = {name for name, log in logs.items() if log.votes and log.ledger_id != quorum.ledger_id}
        if not elsewhere or 2 * sum(retired) <= len(retired):
            return False
        # Once a successor has joined it, one stray log must not keep the next from joining. An address does not show
        # that, since a machine may have been installed afresh.
        is_joined = any(log.member_id == voter.id for log in logs.values() for voter in quorum.voters)
        return not is_joined or self.name in elsewhere or 2 * len(elsewhere) > self.seats

    def is_fork(self, log: Log) -> bool:
        return log.alone and bool(self.rivals(log.member_id, log.position))

    @property
    def proves_removal(self) -> bool:
        """Whether the logs show that the removal which lies past its own commit mark is committed.

        This is Raft's own rule: most voters have taken it from one leader, before they heard of any later term.
        """
        own = self.own.log
        holders = {
            log.member_id
            for log in (each.log for each in self.heard.values())
            if log.ledger_id == own.ledger_id
            and log.term == log.position[0] == own.position[0]
            and log.position[1] >= own.leaving_at
        }
        return bool(own.leaving and own.votes) and all(len(holders & ids) > len(ids) // 2 for ids in own.electorates)


def returned(own: Standing, standings: Mapping[str, Standing | None]) -> set[str]:
    """Sole members that have come with an old disk. They wait, and must not stop the member that has the ledger."""
    sole = {name: each for name, each in standings.items() if each and (each.seats == 1 or each.log.alone)}
    return {name for name, each in sole.items() if each.is_superseded_by(own)}


def can_spare(voters: Sequence[Enrolled], leaving: int, live: Collection[int]) -> bool:
    """Whether those that answer would be a majority once this member is removed."""
    staying = {voter.id for voter in voters} - {leaving}
    return len(staying.intersection(live)) > len(staying) // 2


def beside_quorum(survey: Survey, damaged: bool, quorum: Quorum) -> Decision:
    """The others have just committed a write while this member was stopped."""
    log, voters = survey.own.log, {voter.id for voter in quorum.voters}
    if not log.member_id:
        return Decision(Start.REJOIN, "it has no log")
    if log.member_id not in voters:
        return Decision(Start.REJOIN, "its log is not that of a current voter")
    if log.alone:
        return Decision(Start.REJOIN, "its log is from before the ledger grew")
    if log.position >= quorum.position or log.committed >= quorum.position[1]:
        return Decision(Start.REJOIN, "its log has writes that the ledger has lost, which --recover can bring back")
    if damaged:
        return Decision(Start.REJOIN, "its data is damaged or was rolled back")
    if log.voters != voters and not _lags_alone(survey, voters) and not survey.own.vouched:
        return Decision(Start.REJOIN, "its log is from before a change of voters")
    return Decision(Start.RESUME, "the others hold every write without it")


def _lags_alone(survey: Survey, voters: set[int]) -> bool:
    """Whether it has only missed a growth, and every other voter has a log that would refuse it a vote."""
    knowing = {each.log.member_id for each in survey.heard.values() if each.log.voters == voters}
    return survey.own.log.voters <= voters <= {survey.own.log.member_id, *knowing} and not survey.unheard


def beside_rival(survey: Survey, quorum: Quorum) -> Decision | None:
    if survey.branches.may_leave(survey.own.log.ledger_id, quorum.ledger_id):
        return None
    return Decision(Start.WAIT, dispute(survey.branches[quorum.ledger_id]))


def _dispensable(survey: Survey) -> set[str]:
    """The damaged members that count as emptied, since a majority answers that has all that they knew as committed."""
    found = set()
    for ledger in _ledgers(survey):
        damaged = {name: each.log for name, each in ledger.voting.items() if each.damaged}
        ends = [each.log.position[1] for name, each in ledger.voting.items() if name not in damaged]
        if len(ends) > ledger.size // 2:
            found |= {name for name, log in damaged.items() if log.committed <= max(ends)}
    return found


def without_quorum(survey: Survey, damaged: bool = False, hindered: bool = False) -> Decision:
    """`hindered` is whether its etcd last failed since its disk was full, or could not be read."""
    decision, own = _by_logs(survey, damaged, hindered), survey.own
    if not own.outdated or decision.start is not Start.RESUME:
        return decision
    why = "its data is from before a replacement of hosts"
    for name, log in ((name, each.log) for name, each in sorted(survey.heard.items()) if name != survey.name):
        is_other_ledger = log.votes and log.ledger_id != own.log.ledger_id
        if is_other_ledger or (own.log.alone and (log.votes or log.voters - own.log.voters)):
            join = "to join that one, stop this member, move its data folder away and start it again"
            leave = f"to give that one up, stop it and run {_word_against([name])}"
            advice = f"{join}; {leave}"
            if not own.is_superseded_by(survey.heard[name]):
                advice = f"this one may be the later, so keep both data folders; {leave}; {join}"
            return Decision(Start.WAIT, f"{why}, and {name} holds a ledger too; {advice}")
    if not survey.unheard:
        return decision
    wait = _wait_for(survey.unheard, f"which may have later writes, since {why}")
    copied = "; but if its data was just copied from a lost host, restart it once with --recover instead"
    return Decision(Start.WAIT, wait.reason + copied) if own.log.alone else wait


def _by_logs(survey: Survey, damaged: bool, hindered: bool) -> Decision:
    if parted := survey.branches.holding_back(survey.own.log.ledger_id):
        return Decision(Start.WAIT, dispute(parted[0]))
    if survey.name in (dispensable := _dispensable(survey)):
        return Decision(Start.WAIT, "its data is damaged, so the others elect a leader first")
    emptied = {name: survey.heard[name].emptied() for name in dispensable}
    survey = dataclasses.replace(survey, standings={**survey.standings, **emptied})
    own = survey.own
    if not any(standing.log.used for standing in survey.heard.values()):
        if survey.unheard:
            return _wait_for(survey.unheard, "so it cannot tell whether there is a ledger yet")
        first = min(survey.heard.keys() - set(survey.retired))
        if not survey.founding and first != survey.name:
            return Decision(Start.WAIT, f"no member has ever held a ledger, and {first} begins one")
        return Decision(Start.FOUND, "no member has ever held a ledger")
    if own.log.alone and not survey.is_fork(own.log):
        if survey.silent and not own.recovered:
            return _wait_for(survey.silent, "so it cannot tell whether the ledger has grown")
        return Decision(Start.RESUME, "it is the only voter")

    ledgers = _ledgers(survey)
    ledger = next((each for each in ledgers if survey.name in each.logs), None)
    able = [each for each in ledgers if each.could_elect]
    if not ledger or not ledger.could_elect:
        if able:
            return Decision(Start.WAIT, "it has no log that counts, and the others have no quorum yet")
        return _no_majority(survey, ledger or next(iter(ledgers), None))
    if damaged and sum(each.running for each in ledger.voting.values()) > ledger.size // 2:
        return Decision(Start.WAIT, "its data is damaged, so the others elect a leader first")
    if hindered and not survey.silent and (kept_waiting := ledger.starters_beside(survey.name) - ledger.starters()):
        return Decision(Start.STAND_BACK, f"its disk keeps it from running, so {min(kept_waiting)} may start instead")
    if own.vouched and (own.log.votes or survey.name in ledger.counted):
        return Decision(Start.RESUME, "this machine has not restarted, and its log is as it was left")
    if rivals := [each for each in able if each is not ledger and len(each.voting) >= len(ledger.voting)]:
        names = ", ".join(sorted(rivals[0].voting))
        return Decision(Start.WAIT, f"{names} hold another ledger; move the data folders of the older one away")
    if survey.name not in ledger.counted:
        return Decision(Start.WAIT, "it is no voter, and the others have no quorum yet")
    if ledger.absent and ledger.size - sum(each.vouched for each in ledger.voting.values()) > ledger.size // 2:
        if not survey.silent:
            return Decision(
                Start.WAIT, "the ledger has members that this ledger.toml lacks; copy the current file here"
            )
        return _wait_for(survey.silent, "whose log may be the newest")
    if survey.name in ledger.starters():
        return Decision(Start.RESUME, "its log is among the newest")
    if ledger.removed_unheard(own.log) and len(ledger.starters() & ledger.voting.keys()) <= ledger.size // 2:
        return _wait_for(survey.unheard, "which may still run, and elect a leader with it among the earlier voters")
    return _wait_behind(sorted(ledger.ahead_of(own)), ledger)


def _wait_behind(names: Sequence[str], ledger: "_Ledger") -> Decision:
    ahead = ", ".join(names)
    if ledger.needs_leaver:
        advice = f"start the member that was being removed, or if that is lost, restart {ahead} once with --recover"
    else:
        advice = f"mend what keeps {ahead} from running, or stop it and run {_word_against(names)}"
    why = f"it may have forgotten what {ahead} holds, so the others elect a leader first"
    return Decision(Start.WAIT, f"{why}; if that lasts, {advice}")


def _word_against(names: Sequence[str]) -> str:
    return f"`exactmerge ledger-member --config ledger.toml --without {' '.join(names)}` on a host that waits"


def _wait_for(names: Sequence[str], why: str) -> Decision:
    advice = (
        "start that member, or if it still runs an earlier release, restart it with this one; "
        f"if it is lost, run {_word_against(names)}"
    )
    return Decision(Start.WAIT, f"no word from {', '.join(names)}, {why}; {advice}")


def no_quorum_without(silent: Sequence[str]) -> str:
    return (
        f"there is no quorum without {', '.join(silent)}; bring back what is down or cut off, "
        "or if most members are lost, restart the newest that is left once with --recover"
    )


def _no_majority(survey: Survey, ledger: "_Ledger | None") -> Decision:
    if survey.silent:
        return Decision(Start.WAIT, no_quorum_without(survey.silent))
    if survey.own.log.alone and not ledger:
        rival = survey.rivals(survey.own.log.member_id, survey.own.log.position)[0]
        return Decision(Start.WAIT, f"{rival} also holds a ledger of its own; move one's data folder away")
    ledger_ids = {each.log.ledger_id for each in survey.heard.values() if each.log.member_id}
    newest = f", {ledger.newest}," if ledger and len(ledger_ids) == 1 else ""
    return Decision(Start.WAIT, f"most members have lost their data; start the newest one{newest} once with --recover")


def _ledgers(survey: Survey) -> list["_Ledger"]:
    """Logs from before and after a recovery are of different ledgers, and their positions cannot be compared."""
    by_id: dict[int, dict[str, Standing]] = {}
    for name, standing in survey.heard.items():
        if standing.log.member_id and not survey.is_fork(standing.log):
            by_id.setdefault(standing.log.ledger_id, {})[name] = standing
    return [_Ledger(logs, survey) for logs in by_id.values()]


class _Ledger:
    """The members that have answered with a log of one ledger."""

    def __init__(self, logs: Mapping[str, Standing], survey: Survey) -> None:
        self.logs, self._survey = logs, survey
        self.newest = max(logs, key=lambda name: (logs[name].log.position, name))
        named = logs[self.newest].log.voters
        self._named, self._leaving = named, logs[self.newest].log.leaving
        self.voting = {name: each for name, each in logs.items() if each.log.member_id in named or not named}
        leavers = {name: each for name, each in logs.items() if each.log.member_id == self._leaving}
        self.counted = self.voting | {name: each for name, each in leavers.items() if not each.log.is_outside}
        self.size = len(named) or survey.seats
        self.could_elect = len(self.voting) > self.size // 2
        self._complete = self._with_every_write()
        self._position = logs[self._complete].log.position
        self.absent = self._absent()
        # A candidate that still runs may hold a vote which its giver has forgotten.
        self._term = max((each.log.term for each in self.voting.values() if each.running), default=0)

    def _absent(self) -> int:
        """How many voters may be among those that do not answer."""
        survey = self._survey
        seats = max(survey.seats, *(each.seats for each in survey.heard.values()))
        # Most of so few voters may have been rolled back to before a growth, which the rest had missed.
        if self.size <= survey.seats // 2 or self.size // 2 < (seats - 1) // 2:
            return len(survey.silent) + seats - survey.seats
        return min(len(survey.silent) + max(0, self.size - survey.seats), self.size - len(self.voting))

    def _with_every_write(self) -> str:
        """The newest, unless that one is being removed, and all that stay answer.

        A majority of four has two of the three that stay, so what all three lack was never committed. That holds for
        any odd number but one, whose disk may be the one that was rolled back.
        """
        leaves = any(each.log.leaving == self.logs[self.newest].log.member_id for each in self.logs.values())
        if not leaves or len(self.voting) < self.size or self.size == 1 or self.size % 2 == 0:
            return self.newest
        staying = max(self.voting, key=lambda name: (self.logs[name].log.position, name))
        return staying if self.logs[staying].log.voters == self._named else self.newest

    @property
    def needs_leaver(self) -> bool:
        """Whether too few may start for etcd, which still counts a voter that does not run."""
        starting = {self.logs[name].log.member_id for name in self.starters()}
        counted = self.logs[self.newest].log.counted
        return self._leaving in counted - starting and len(starting & counted) <= len(counted) // 2

    def ahead_of(self, standing: Standing) -> set[str]:
        if standing.log.position < self._position:
            return {self._complete}
        return {name for name, each in self.voting.items() if each.running and each.log.term > standing.log.term}

    def removed_unheard(self, log: Log) -> int:
        """How many of this log's voters have been removed since, and may run without knowing it."""
        known = {*self._named, self._leaving, *(each.log.member_id for each in self.logs.values())}
        return min(len(log.voters - known), len(self._survey.unheard)) if self._named else 0

    def starters(self) -> set[str]:
        """Every member works out the same order, so those that decide at one instant allow for each other."""

        def rank(name: str) -> tuple[bool, bool, bool, bool, tuple[int, int], str]:
            log, is_able = self.logs[name].log, not self.logs[name].stands_back
            return is_able, name in self.voting, log.position == self._position, log.votes, log.position, name

        started = {name for name, each in self.logs.items() if each.vouched}
        for name in sorted(self.counted.keys() - started, key=rank, reverse=True):
            logs = [self.logs[each].log for each in (*started, name)]
            short = [log for log in logs if log.position < self._position]
            late = [log for log in logs if log.term < self._term]
            if not any(self._could_elect_with(logs[-1], behind) for behind in (short, late)):
                started.add(name)
        return started

    def starters_beside(self, name: str) -> set[str]:
        """If this member stood back. It then comes last until it runs again, so no two decide by different orders."""
        standing_back = replace(self.logs[name], vouched=False, stands_back=True)
        return _Ledger({**self.logs, name: standing_back}, self._survey).starters()

    def _could_elect_with(self, newcomer: Log, behind: Sequence[Log]) -> bool:
        """Each would count votes among the voters of its own log. Those that are silent may run, and be behind too.

        The newcomer gives no vote to a log that is older than its own.
        """
        if newcomer not in behind:
            return False
        ids = {log.member_id for log in behind}
        counts = [
            (len(ids & voters) + self.removed_unheard(log), len(voters))
            for log in behind
            for voters in log.electorates
            if newcomer.member_id in voters and log.position >= newcomer.position
        ]
        if self.absent or not (self._leaving and all(log.voters for log in behind)):  # whose voters are not known
            counts.append((len(ids & {each.log.member_id for each in self.voting.values()}), self.size))
        return any(here + self.absent > voters // 2 for here, voters in counts)
