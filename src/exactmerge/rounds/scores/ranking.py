"""Which version is the best by the model's policy, and whether the programme has stopped improving.

Scores can come late, so the kept versions are always ranked afresh. One that a rollback has undone takes no part.
See journal/scores.md.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cache, partial, reduce
from itertools import islice
from statistics import median_high

from msgspec.structs import asdict, replace

from exactmerge.formats.documents import encode
from exactmerge.formats.scores import Goal
from exactmerge.limits import PLATEAU
from exactmerge.rounds.admin import logged
from exactmerge.rounds.cluster.retention import SETTLED
from exactmerge.rounds.participation import undone_versions
from exactmerge.rounds.scores import filing
from exactmerge.rounds.scores.sheets import Column, Sheet, mean
from exactmerge.rounds.state import books, key_of
from exactmerge.rounds.state.facts import Ranking
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import Model, View

TIE = 1e-12  # of the largest value: means that differ by less differ only by their rounding
UNBEATEN = 3  # the most former bests that are kept
COUNTS = 8  # the most former bests whose count towards the plateau is kept
USUAL_OF = 9  # the newest scored versions, whose median is the usual number of sites
EXPIRED_VALUES = 250_000  # that a status reads beyond the kept versions, if every site scored each
BAR_BITS = 4  # so there are 8 bars between a number of sites and its double, and each may keep one version


def _beats(goal: Goal, new: Column, old: Column) -> bool:
    """On the sites that scored both, since one with hard records would otherwise decide by its absence."""
    both = new.keys() & old.keys()
    before, after = ([column[site] for site in both or column] for column in (old, new))
    return goal.gain(mean(before), mean(after)) > TIE * max(abs(each.value) for each in (*before, *after))


class Comparisons:
    """The outcomes between columns that never change. Those that a ranking has not needed are forgotten at the next."""

    def __init__(self) -> None:
        self._last: dict[tuple[Goal, int, int], tuple[bool, Column, Column]] = {}  # Held, they keep their ids.
        self._now = self._last.copy()

    def begin(self) -> None:
        self._last, self._now = self._now, {}

    def beats(self, goal: Goal, new: Column, old: Column) -> bool:
        if (key := (goal, id(new), id(old))) not in self._now:
            self._now[key] = self._last.get(key) or (_beats(goal, new, old), new, old)
        return self._now[key][0]


class Standing(Ranking, frozen=True):
    """A ranking as it is told, and never stored."""

    doubts: tuple[str, ...] = ()  # in words, why the best that it names may not be the best


def _bar(sites: int) -> int:
    """The least number of sites, from this one on, that a version may need in order not to be passed over."""
    return sites + -sites % _bar_step(sites)


def _bar_step(sites: int) -> int:
    return 1 << max(0, sites.bit_length() - BAR_BITS)


def _turnout(model: Model, known: Ranking, columns: Mapping[int, Column]) -> dict[int, int]:
    """Deleted versions count too, so that what is kept has no say in what is usual."""
    counts = {number: count for number, count in known.turnout.items() if number not in model.versions}
    counts |= {number: len(column) for number, column in columns.items()}
    return dict(sorted(counts.items())[-USUAL_OF:])


def _enough(turnout: Mapping[int, int], columns: Mapping[int, Column]) -> int:
    widest = max(map(len, columns.values()), default=0)  # A deleted version's count may include erased sites.
    return _bar(min(median_high(turnout.values() or [0]), widest) // 2 + 1)


class _Contest:
    """From the oldest on, each version that enough sites scored takes the lead if it beats the leader."""

    def __init__(self, beats: Callable[[Column, Column], bool], columns: Mapping[int, Column]) -> None:
        @cache
        def lead(leader: int | None, number: int) -> int | None:
            return number if leader is None or beats(columns[number], columns[leader]) else leader

        self._lead, self._counts = lead, {number: len(column) for number, column in columns.items()}

    def best_of(self, numbers: Iterable[int]) -> int | None:
        return reduce(self._lead, sorted(numbers), None)

    def _decides(self, number: int, ascending: Iterable[int], bar: int) -> bool:
        """Whether another would win without it. That may be so of a loser: comparisons can go in a circle."""
        leader = other = None
        for each in ascending:
            if self._counts[each] >= bar:
                leader, other = self._lead(leader, each), other if each == number else self._lead(other, each)
            if each >= number and leader == other:
                return False
        return True

    def beaten(self, numbers: Iterable[int], *fields: Iterable[int]) -> Iterator[int]:
        """Those that can go, oldest first, and leave each field its winner at every bar."""
        bars = {count - count % _bar_step(count) for count in self._counts.values()}
        left = [sorted(field) for field in fields]
        for number in sorted(numbers):
            if not any(self._decides(number, field, bar) for field in left for bar in bars):
                for field in left:
                    field.remove(number)
                yield number


class _Evidence:
    """Whether more scores of a version may be on their way. Rounds measure the wait, and no clock."""

    def __init__(self, model: Model, columns: Mapping[int, Column], first_scored: Mapping[int, int]) -> None:
        self._model, self._columns, self._first_scored = model, columns, first_scored
        self._valid = {site for site, enrolment in model.sites.items() if enrolment.token_hash}
        # Once some version's scores are all in, they show which of the sites score at all.
        scoring = set[str]().union(*columns.values()) if any(map(self._is_settled, columns)) else model.joined
        self._usual = self._valid & scoring

    def _is_settled(self, number: int) -> bool:
        return self._first_scored[number] + SETTLED <= self._model.version

    def _has_usual_sites(self, number: int) -> bool:
        return self._is_settled(number) or self._usual <= self._columns[number].keys()

    def is_whole(self, number: int) -> bool:
        """Scores from before a request may be replaced, and nothing shows when all of them have been."""
        model = self._model
        ask = model.asked.requests.get(model.versions[number].manifest)
        if ask is None or ask.newest + SETTLED <= model.version:
            return self._has_usual_sites(number)
        asked = {site for site in self._valid if ask.sites is None or model.sites[site].number in ask.sites}
        is_answered = not ask.was_scored and asked <= self._columns[number].keys()
        return is_answered and self._has_usual_sites(number)


def _ranked(model: Model, beats: Callable[[Column, Column], bool], columns: Mapping[int, Column]) -> Ranking:
    was, newest, undone = model.ranking, model.version, undone_versions(model)
    known = was if was.by == model.policy.best else Ranking()
    first_scored = {number: known.first_scored.get(number, newest) for number in columns}
    evidence = _Evidence(model, columns, first_scored)
    aged = {number for number in columns if number <= newest - model.versions_kept}
    # A version that is kept anyway must cost no other its place, since later scores may end its lead.
    expiring = aged - {0, *model.pins}
    turnout, contest = _turnout(model, known, columns), _Contest(beats, columns)
    enough = _enough(turnout, columns)
    running = {number for number, column in columns.items() if len(column) >= enough}
    best = contest.best_of(running)
    spared = contest.best_of(running & expiring)

    def are_alike(one: int, other: int | None) -> bool:
        return other in running and one in running and len(columns[one].keys() & columns[other].keys()) >= enough

    awaited = tuple(number for number in sorted(columns) if not evidence.is_whole(number))
    since = sorted(number for number in model.versions.keys() - undone if number > (best or 0))
    counts = known.stale_since | ({known.best: known.stale} if known.best is not None and known.stale else {})
    judged = set() if best is None else set(counts.pop(best, ())).difference(model.versions)
    if best is not None and best not in awaited:
        compared = (number for number in since if are_alike(number, best) and number not in awaited)
        judged.update(number for number in compared if model.versions[number].restores is None)
    displaced = (old for old, new in ((known.spared, spared), (was.best, best)) if old and old != new)
    out = [old for old in displaced if known is not was or not are_alike(old, best)]
    former = (number for number in dict.fromkeys((*was.unbeaten, *out)) if number != best and number not in undone)
    unbeaten, counts_after = tuple(former)[-UNBEATEN:], max([was.counts_after, *model.rollbacks])
    settled = expiring.difference(awaited)
    return replace(
        was,
        by=model.policy.best,
        newest=newest,
        best=best,
        spared=spared,
        stale=tuple(sorted(number for number in judged if number > counts_after))[-PLATEAU:],
        unbeaten=unbeaten,
        first_scored=first_scored,
        awaited=awaited,
        uncompared=tuple(number for number in since if not are_alike(number, best)),
        beaten=tuple(contest.beaten(settled.difference(unbeaten, [spared]), settled, aged)),
        turnout=turnout,
        stale_since=dict([each for each in counts.items() if each[0] in model.versions][-COUNTS:]),
    )


def uncompared(model: Model) -> tuple[int, ...]:
    """The kept versions since the best that too few of its sites have scored."""
    ranking, since = model.ranking, () if model.best is None else sorted(model.versions)
    return tuple(number for number in since if number > ranking.newest or number in ranking.uncompared)


def basis(view: View, model: Model) -> object:
    """It changes with all that a ranking depends on, apart from the ranking before it."""
    title = books.Title(model.name, filing.BOOK)
    return (
        model.version,
        view.revision_of(key_of.policy(model.name)),
        len(model.versions),
        frozenset(model.pins),
        view.revision_of(key_of.asked(model.name)),
        filing.turn(view, model),
        [books.is_lost(view, title, volume) for volume in books.volumes(view, title)],
        (len(model.sites), model.valid_tokens, next(reversed(model.sites), "")),  # An erasure adds an alias.
    )


def _columns(model: Model, goal: Goal, sheets: Sequence[Sheet]) -> dict[int, Column]:
    undone = undone_versions(model)
    published = (sheet for sheet in sheets if sheet.state == "published" and goal.metric in sheet.columns)
    return {sheet.version: sheet.columns[goal.metric] for sheet in published if sheet.version not in undone}


def ranking_by(model: Model, sheets: Sequence[Sheet], known: Comparisons | None = None) -> Ranking:
    goal = Goal.of(model.policy.best or "")
    kept = {number: column for number, column in _columns(model, goal, sheets).items() if number in model.versions}
    return _ranked(model, partial(known.beats if known else _beats, goal), kept)


def expired_rivals(model: Model) -> list[int]:
    """The newest versions that have expired, as many as a status compares with the best."""
    gone = (number for number in range(model.version, 0, -1) if number not in model.versions)
    return list(islice(gone, max(1, EXPIRED_VALUES // max(1, len(model.sites)))))


def standing_by(model: Model, sheets: Sequence[Sheet], known: Comparisons) -> Standing:
    """`sheets` may be of expired versions too. These are never the best, but can cast doubt on it."""
    known.begin()
    found, goal = ranking_by(model, sheets, known), Goal.of(model.policy.best or "")
    if (best := found.best) is None:
        return Standing(**asdict(found))
    columns, doubts = _columns(model, goal, sheets), []
    kept = {number: column for number, column in columns.items() if number in model.versions}
    enough, own = _enough(found.turnout, kept), columns[best]
    better = (number for number in columns.keys() - kept.keys() if known.beats(goal, columns[number], own))
    leading = [number for number in better if len(columns[number].keys() & own.keys()) >= enough]
    if (lead := _Contest(partial(known.beats, goal), columns).best_of(leading)) is not None:
        doubts.append(f"Version {lead} now scores better than version {best}, but it has expired.")
    older = (number for number in sorted(kept) if number < best and len(kept[number]) >= enough)
    if apart := [number for number in older if own.keys().isdisjoint(kept[number])]:
        which = f"{len(apart)} versions up to version {apart[-1]}" if apart[1:] else f"version {apart[0]}"
        doubts.append(
            f"Version {best} shares no site with the older {which}, so the choice of sites may have decided; "
            "ask with `scores request`."
        )
    if 2 * len(own) < (training := min(len(model.joined), model.policy.sample or len(model.joined))):
        doubts.append(
            f"Only {len(own)} of {training} sites scored version {best} by {goal.metric}. "
            "Each site needs `train --held-out`, and `--metric` for a function of your own."
        )
    return Standing(**asdict(found), doubts=tuple(doubts))


def doubts(model: Model) -> tuple[str, ...]:
    return model.ranking.doubts if isinstance(model.ranking, Standing) and model.best is not None else ()


def rank(view: View, name: str, newest: int, sheets: Sequence[Sheet], now: float) -> Transaction | None:
    """`sheets` were read when `newest` was the newest version."""
    model = view.model(name)
    policy, was = model.policy, model.ranking
    if policy.best is None or newest != model.version:
        return None
    ranking = ranking_by(model, sheets)
    best, stale = ranking.best, ranking.stale
    ends = policy.plateau is not None and len(stale) >= policy.plateau and not policy.ended
    if ranking == was and not ends:
        return None
    relied_on = (key_of.ranking(name), key_of.policy(name), key_of.asked(name), key_of.version(name, best or 0))
    guards, writes = tuple(map(view.unchanged, relied_on)), (Put(key_of.ranking(name), encode(ranking)),)
    if not ends:
        return Transaction(guards, writes)
    ending = Transaction(guards, (*writes, Put(key_of.policy(name), encode(replace(policy, ended=True)))))
    return logged(
        ending, now, "end", f"{name}: {len(stale)} versions did not improve on version {best} by {policy.best}"
    )
