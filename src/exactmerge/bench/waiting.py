"""What a round waited for: each node's part in it, and the load machines' own queueing."""

from collections.abc import Iterator, Sequence

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.bench.records import RoundRecord, SiteRun
from exactmerge.formats.api import ClusterStatus, Usage

COUNTERS = (
    "received_bytes",
    "sent_bytes",
    "written_bytes",
    "site_bytes",
    "cross_zone_bytes",
    "cpu_s",
    "idle_s",
    "stolen_s",
)
STEPS = ("byte", "upload", "sum", "result")
PHASES = ("uploads", "merge", "downloads")


class NodeFigures(Struct, frozen=True, kw_only=True):
    name: str
    received_bytes: int
    sent_bytes: int
    written_bytes: int
    site_bytes: int = 0
    cross_zone_bytes: int = 0
    cpu_s: float
    idle_s: float  # of its cores together: those that it is held to, or else its machine's
    stolen_s: float
    peak_memory_bytes: int  # since the node started
    ended_s: dict[str, float]  # by step, when its last one ended, from the start of the round
    phase_cpu_s: dict[str, float] = {}
    busy_cores: dict[str, float] = {}  # by phase, on average


class Queueing(Struct, frozen=True):
    """Sites that share a load process code their uploads in turn. Real ones would not wait."""

    longest_s: float
    of_the_last_s: float  # of the upload that was acknowledged last


def node_figures(before: ClusterStatus, after: ClusterStatus, started_at: float) -> list[NodeFigures]:
    """For the nodes that still answer. One that restarted counts from its restart."""
    earlier = {node.name: node.usage for node in before.nodes}
    figures = []
    for node in after.nodes:
        if now := node.usage:
            then = earlier.get(node.name)
            if then is None or then.cpu_s > now.cpu_s or then.received_bytes > now.received_bytes:
                then = Usage(0, 0, 0, 0, 0, 0, 0, 0, *((then.idle_s, then.stolen_s) if then else ()))
            used = {name: getattr(now, name) - getattr(then, name) for name in COUNTERS}
            ended_s = {step: at - started_at for step, at in now.ended_at.items() if at >= started_at}
            figures.append(
                NodeFigures(name=node.name, peak_memory_bytes=now.peak_memory_bytes, ended_s=ended_s, **used)
            )
    return figures


def nodes_by_phase(record: RoundRecord, held_cores: int) -> list[NodeFigures]:
    cpu_s: dict[str, dict[str, float]] = {}
    lengths_s, earlier, began_at = {}, record.before, record.started_at
    for phase in PHASES:
        reading = record.readings[phase]
        for node in node_figures(earlier, reading.status, began_at):
            if any(then.name == node.name and then.usage for then in earlier.nodes):
                cpu_s.setdefault(node.name, {})[phase] = node.cpu_s
        lengths_s[phase], earlier, began_at = reading.at - began_at, reading.status, reading.at
    return [
        replace(
            node,
            idle_s=max(0.0, held_cores * sum(lengths_s.values()) - node.cpu_s) if held_cores else node.idle_s,
            phase_cpu_s=cpu_s.get(node.name, {}),
            busy_cores={phase: used_s / lengths_s[phase] for phase, used_s in cpu_s.get(node.name, {}).items()},
        )
        for node in node_figures(record.before, record.after, record.started_at)
    ]


def queueing(sites: Sequence[SiteRun]) -> Queueing:
    last = max(sites, key=lambda run: run.done_at("upload") or 0.0)
    return Queueing(max(run.queued_s for run in sites), last.queued_s)


def last_to_end(nodes: Sequence[NodeFigures], step: str) -> NodeFigures | None:
    return max((node for node in nodes if step in node.ended_s), key=lambda node: node.ended_s[step], default=None)


def table(nodes: Sequence[NodeFigures]) -> Iterator[str]:
    """A row for each node, the last to record a result first."""
    titles = ("CPU s", "idle s", "stolen s", *(f"last {step}" for step in STEPS))
    yield f"{'node':<16}" + "".join(f"{title:>12}" for title in titles) + f"  busy cores: {', '.join(PHASES)}"
    for node in sorted(nodes, key=lambda node: -node.ended_s.get("result", 0.0)):
        ends = (f"{node.ended_s[step]:.1f}" if step in node.ended_s else "" for step in STEPS)
        cells = (*(f"{seconds:.1f}" for seconds in (node.cpu_s, node.idle_s, node.stolen_s)), *ends)
        busy = (f"{node.busy_cores[phase]:.1f}" if phase in node.busy_cores else "?" for phase in PHASES)
        yield f"{node.name:<16}" + "".join(f"{cell:>12}" for cell in cells) + f"  {', '.join(busy)}"
