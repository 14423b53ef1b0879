"""One metric by site and version, and who got worse."""

from collections import Counter
from collections.abc import Container, Sequence

from exactmerge.errors import Refused, quote
from exactmerge.formats.scores import Goal, ScoreReport, SiteScores, VersionScores
from exactmerge.rounds.scores.sheets import Sheet, mean
from exactmerge.rounds.state.view import Model


def _goal(model: Model, asked: str | None, values: Counter[str]) -> Goal:
    """By default the policy's, or else the metric that has the most values."""
    own = Goal.of(model.policy.best or "")
    if asked in (None, own.metric) and own.metric in values:
        return own
    goal = Goal.of(asked or min(values, key=lambda name: (-values[name], name)))
    if goal.metric not in values:
        known = ", ".join(sorted(values)[:40])
        raise Refused(f"no site has scored these versions by {quote(goal.metric)}; they have {known}", "not_found")
    return goal


def report(
    model: Model,
    sheets: Sequence[Sheet],
    metric: str | None,
    against: int | None,
    most_sites: int | None,
    shown: Container[int] | None = None,
) -> ScoreReport:
    """A site's baseline is the version `against`, or by default the first of these that it scored.

    All the sheets count for that, and only those `shown` get a column.
    """
    sheets, counts = [sheet for sheet in sheets if sheet.state != "withdrawn"], Counter[str]()
    for sheet in sheets:
        counts.update({name: len(column) for name, column in sheet.columns.items()})
    if not counts:
        return ScoreReport(None, False, [], [], [], 0, 0, model.best)
    goal = _goal(model, metric, counts)
    columns = {sheet.version: sheet.columns.get(goal.metric, {}) for sheet in sheets}
    if against is not None and not columns.get(against):
        raise Refused(f"no site has scored version {against} by {goal.metric}; ask with `scores request`", "not_found")
    listed = [sheet for sheet in sheets if shown is None or sheet.version in shown]
    rows, worse = [], Counter[int]()
    for site in {site for column in columns.values() for site in column}:
        own = {number: column[site].value for number, column in columns.items() if site in column}
        values = [own.get(sheet.version) for sheet in listed]
        baseline = min(own) if against is None else against
        later = {number: value for number, value in own.items() if number > baseline}
        if baseline not in own or not later:
            rows.append(SiteScores(site, values, None, None, False))
            continue
        first, last = own[baseline], later[max(later)]
        worse.update(number for number, value in later.items() if goal.gain(first, value) < 0)
        rows.append(SiteScores(site, values, baseline, last - first, goal.gain(first, last) < 0))
    rows.sort(key=lambda row: (row.change is None, goal.gain(0, row.change or 0), row.site))

    def summary(sheet: Sheet) -> VersionScores:
        column, pick = columns[sheet.version], max if goal.lower_is_better else min
        means = {name: mean(each.values()) for name, each in sorted(sheet.columns.items())}
        worst = pick((each.value for each in column.values()), default=None)
        senders = {name: len(sheet.columns[name]) for name in means}
        return VersionScores(
            sheet.version, sheet.manifest, sheet.state, len(column), means, worst, worse[sheet.version], senders
        )

    versions, got_worse = list(map(summary, listed)), sum(row.worse for row in rows)
    return ScoreReport(*goal, sorted(counts), versions, rows[:most_sites], len(rows), got_worse, model.best)
