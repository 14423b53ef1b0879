"""What stays of an erased site, in words."""

import shlex
from collections.abc import Container, Iterable, Iterator, Sequence

from exactmerge.formats.api import Action, ClusterStatus
from exactmerge.formats.chain import LOST, RESTORED
from exactmerge.formats.mentions import models_with_site
from exactmerge.formats.people import SiteHistory

MOST_NAMED = 20
ENROLLING = ("add_sites", "take_over_sites")
WITHOUT_HISTORY = (
    "What it taught the model, in every export. Unless that model is deleted, also its rounds under a made-up name."
)


def snapshots_in_log(lines: Iterable[Action], model: str, site: str) -> list[str]:
    """How the ids begin of those since the site's first enrolment, or of all if the log's order cannot show that."""
    found, earlier, is_in_order = list[str](), None, True
    for line in lines:
        is_in_order &= line.action not in (LOST, RESTORED)
        if line.action == "backup":
            found.append(line.detail.removeprefix("snapshot "))
        elif earlier is None and line.action in ENROLLING and model in models_with_site(line, site):
            earlier = len(found)
    return list(dict.fromkeys(found[earlier:] if is_in_order else found))


def _some(items: Sequence[object]) -> str:
    if len(items) <= MOST_NAMED:
        return ", ".join(map(str, items))
    return f"{items[0]}, {items[-1]} and {len(items) - 2:,} between them"


def in_other_models(lines: Iterable[Action], site: str, present: Container[str]) -> Iterator[str]:
    for model in sorted({model for line in lines for model in models_with_site(line, site)}):
        what = f"All that model {model} has" if model in present else f"What the log of the deleted model {model} has"
        yield f"{what} of a site of that name, until `exactmerge site erase {model} {shlex.quote(site)}`."


def in_the_model(history: SiteHistory) -> Iterator[str]:
    if versions := [each.version for each in history.versions]:
        yield (
            f"What it taught the model in version {_some(versions)}, in every version and export that is built on "
            "that, and its share of those rounds' mean metrics."
        )
    if history.incomplete_until:
        yield f"Whatever it taught the model up to version {history.incomplete_until}, of which there is no record."
    yield (
        f"Under the name {history.alias}: the rounds that it took part in and, while their versions are kept, its "
        "number of examples, its ranks, which matrices it changed, and the hashes of its uploads."
    )


def elsewhere(snapshots: list[str], were_read: bool, cluster: ClusterStatus) -> Iterator[str]:
    yield "Digests of its tokens and its name, against which a guess can be tested."
    yield "Its address in the log, if it has called an admin's route, or withdrew or scored held work before 0.11.0."
    if snapshots:
        which = "snapshot" if were_read else "any snapshot whose id begins with"
        yield (
            f"Its name, its metrics and any upload to the round that was open, in {which} {_some(snapshots)}. A "
            "restore brings that back; take a new backup, and delete them with `snapshot prune --drop`."
        )
    yield (
        "All of it in any other backup, and in one that is running now. Repeat this afterwards for its id."
        if were_read
        else "All of it in snapshots that this log lacks: from before 0.7.0, or from after the state that a "
        "restore or a recovery went back to. Repeat this with --backup to find them."
    )
    yield "Until the round under way ends: its figures, without its name, in files that the round has replaced."
    if down := [node.name for node in cluster.nodes if node.state == "down"]:
        yield f"Its files on node {_some(down)}, until that returns."
    yield (
        "Its name and metrics in the nodes' own logs and in old pages of the ledger's files and of the nodes' copies "
        "of it, until those are overwritten. All of it in what a recovery has left, until `recover --prune`."
    )
