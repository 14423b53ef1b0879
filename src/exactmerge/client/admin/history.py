"""A model card's history: the rounds that made a version, their scores, and the recipe.

It names no site, and shows no figure from which a reader could tell one site's.
"""

import json
from collections.abc import Sequence

from exactmerge.formats.api import ModelStatus
from exactmerge.formats.scores import VersionScores

MOST_ROWS = 20
FEWEST_SITES = 3  # behind a figure. Of two, each could take its own part away.


def rounds_in(version: int, status: ModelStatus) -> list[int]:
    """The rounds whose updates a version's weights hold, from the first on."""
    rounds, restored = [], status.rollbacks | {number: number - 1 for number in status.discarded}
    while version > 0:
        rounds += [] if version in restored else [version]
        version = restored.get(version, version - 1)
    return rounds[::-1]


def is_undone(rounds: Sequence[int], status: ModelStatus) -> bool:
    """Whether a rollback has taken any of these published rounds out of the newest version."""
    newest = status.version or 0
    return not {number for number in rounds if number <= newest} <= set(rounds_in(newest, status))


def shown_of(rounds: Sequence[int]) -> list[int]:
    """Version 0, and evenly spaced rounds up to the last."""
    return [0, *rounds[:: -max(1, -(-len(rounds) // MOST_ROWS))][::-1]]


def history_text(status: ModelStatus, rounds: Sequence[int], scores: Sequence[VersionScores]) -> str:
    trained, scored = {each.round: each for each in status.metrics}, {each.version: each for each in scores}
    rows = []
    for number in shown_of(rounds):
        row = {"Round": str(number)}
        if each := trained.get(number):
            row["Sites"] = str(each.sites)
            if each.sites >= FEWEST_SITES:
                row["Examples"] = f"{each.examples:,}"
            if "loss" in each.means and each.senders.get("loss", each.sites) >= FEWEST_SITES:
                row["Training loss"] = f"{each.means['loss']:.4g}"
        if score := scored.get(number):
            names = (name for name, sites in score.senders.items() if sites >= FEWEST_SITES)
            row |= {f"Held-out `{name}`": f"{score.means[name]:.4g}" for name in names}
        rows.append(row)
    headings = list(dict.fromkeys(name for row in rows[::-1] for name in row))
    table = [headings, ["---"] * len(headings), *([row.get(name, "") for name in headings] for row in rows)]
    lines = ["", "## History", "", f"Rounds in these weights: {len(rounds)}. Sites enrolled: {status.sites}."]
    if is_undone(rounds, status):
        lines += ["A later rollback has undone this version."]
    if len(headings) > 1:
        lines += ["Each figure is a mean of what the sites sent, weighted by their examples."]
        lines += [f"One that rests on fewer than {FEWEST_SITES} sites is left out.", ""]
        lines += [f"| {' | '.join(cells)} |" for cells in table]
    if settings := status.policy.settings:
        lines += [
            "",
            "## Recipe",
            "",
            "The admin had these settings at the export. A site may have its own.",
            "",
        ]
        lines += [f"    {name} = {json.dumps(value, ensure_ascii=False)}" for name, value in sorted(settings.items())]
    return "\n".join(lines) + "\n"
