"""Which version is the best by the model's policy, and whether the programme has stopped improving.

Scores can come late, so the kept versions are always ranked afresh. See journal/scores.md.
"""

from collections.abc import Sequence
from statistics import median_high

from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.formats.scores import Goal
from exactmerge.limits import PLATEAU
from exactmerge.rounds.admin import logged
from exactmerge.rounds.ledger import Put, Transaction
from exactmerge.rounds.scores.sheets import Column, Sheet, mean
from exactmerge.rounds.view import View

SETTLED = 2  # versions after which a version's scores are no longer waited for
UNBEATEN = 3  # the most former bests that are kept


def _beats(goal: Goal, new: Column, old: Column, enough: int) -> bool:
    """On the sites that scored both, since one with hard records would otherwise decide by its absence."""
    if len(both := new.keys() & old.keys()) < enough:  # as when each round draws other sites
        return goal.gain(mean(old.values()), mean(new.values())) > 0
    return goal.gain(mean([old[site] for site in both]), mean([new[site] for site in both])) > 0


def rank(view: View, name: str, newest: int, sheets: Sequence[Sheet], now: float) -> Transaction | None:
    """`sheets` were read when `newest` was the newest version."""
    model = view.model(name)
    policy, was = model.policy, model.ranking
    if policy.best is None or newest != model.version:
        return None
    goal = Goal.of(policy.best)
    columns = {
        sheet.version: sheet.columns[goal.metric]
        for sheet in sheets
        if sheet.state == "published" and sheet.version in model.versions and goal.metric in sheet.columns
    }
    usual = median_high(map(len, columns.values())) if columns else 0
    enough, best, spared = usual // 2 + 1, None, None
    judged = {number for number in was.stale if number not in model.versions and was.by == policy.best}
    for number, column in sorted(columns.items()):
        if len(column) < enough:
            continue
        if best is None or _beats(goal, column, columns[best], enough):
            best = number
        elif model.versions[number].restores is None and (len(column) >= usual or number <= newest - SETTLED):
            judged.add(number)
        if number <= newest - model.versions_kept:
            spared = best
    stale = tuple(sorted(number for number in judged if number > max(best or 0, was.counts_after)))[-PLATEAU:]
    ranking = replace(was, by=policy.best, newest=newest, best=best, spared=spared, stale=stale)
    is_out = was.by != policy.best or len(columns.get(was.best or 0, ())) < enough
    former = (*was.unbeaten, was.best) if was.best and is_out else was.unbeaten
    ranking = replace(ranking, unbeaten=tuple(number for number in former if number != best)[-UNBEATEN:])
    ends = policy.plateau is not None and len(stale) >= policy.plateau and not policy.ended
    if ranking == was and not ends:
        return None
    relied_on = (f"ranking/{name}", f"policy/{name}", f"version/{name}/{best or 0}")
    guards, writes = tuple(map(view.unchanged, relied_on)), (Put(f"ranking/{name}", encode(ranking)),)
    if not ends:
        return Transaction(guards, writes)
    ending = Transaction(guards, (*writes, Put(f"policy/{name}", encode(replace(policy, ended=True)))))
    return logged(
        ending, now, "end", f"{name}: {len(stale)} versions did not improve on version {best} by {policy.best}"
    )
