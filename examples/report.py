"""The tables of journal/quality-runs.md and the plot of docs/quality.md, from the runs that `examples.compare` left.

python -m examples.report examples/results/methods --long examples/results/long --plot docs/quality.png
"""

import argparse
import json
from pathlib import Path

import numpy as np
from matplotlib.figure import Figure

LABELS = {
    "exactmerge": "exactmerge",
    "exact-starts": "exactmerge, exact starts",
    "rounded": "exactmerge, uploads within 0.1",
    "scale-by-rank": "exactmerge, scale by rank",
    "equal-factors": "exactmerge, factors of equal size",
    "fresh": "Fresh adapters (rank 0, as FLoRA)",
    "dropped-tail": "SVD, tail dropped (HLoRA)",
    "padded": "Padded factor averaging",
}
PLOTTED = ("exactmerge", "fresh", "dropped-tail", "padded")
Runs = dict[tuple[str, float], list[dict]]  # by method and rate


def read_runs(folder: Path) -> Runs:
    runs: Runs = {}
    found = [json.loads(path.read_text()) for path in sorted(folder.glob("*.json"))]
    for run in sorted(found, key=lambda run: (list(LABELS).index(run["method"]), run["learning_rate"])):
        runs.setdefault((run["method"], run["learning_rate"]), []).append(run)
    return runs


def table(runs: Runs) -> str:
    header = ["Method", "Rate", "Final loss (range of seeds)", "Weight error", "kB up", "kB down"]
    rows = [header, ["---"] * len(header)]
    for (method, rate), seeds in runs.items():
        last, error = [seed["losses"][-1] for seed in seeds], max(seed["worst_error"] for seed in seeds)
        loss = f"{np.mean(last):.3f} ({min(last):.3f} to {max(last):.3f})"
        sizes = [f"{np.mean([seed[way] for seed in seeds]) / 1e3:.0f}" for way in ("up_bytes", "down_bytes")]
        rows.append([LABELS[method], f"{rate:g}", loss, f"{error:.2g}", *sizes])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def plot(runs: Runs, long: Runs, path: Path) -> None:
    figure = Figure(figsize=(13, 4), layout="constrained")
    methods, losses, sizes = figure.subplots(1, 3)
    for (method, _), seeds in runs.items():
        if method in PLOTTED:
            loss = np.array([seed["losses"] for seed in seeds])
            methods.plot(loss.mean(axis=0), label=LABELS[method])
            methods.fill_between(range(loss.shape[1]), loss.min(axis=0), loss.max(axis=0), alpha=0.2)
    for (method, _), (run, *_) in long.items():
        losses.plot(run["losses"], label=LABELS[method])
        for way, style in (("up", "-"), ("down", ":")):
            kilobytes = np.array(run[f"{way}_bytes"]) / 1e3
            sizes.plot(range(1, len(kilobytes) + 1), kilobytes, style, label=f"{LABELS[method]}: {way}")
    methods.set(title="Methods: mean and range of the seeds", ylabel="Held-out loss (nats a byte)")
    losses.set(title="The long run", ylabel="Held-out loss (nats a byte)")
    sizes.set(title="The long run: a site's transfers", ylabel="kB a round", ylim=(0, None))
    for axes in (methods, losses, sizes):
        axes.set(xlabel="Round")
        axes.grid(alpha=0.3)
        axes.legend(fontsize=8)
    figure.savefig(path, dpi=100)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--long", type=Path, help="a folder of longer runs, for the plot")
    parser.add_argument("--plot", type=Path)
    args = parser.parse_args()
    runs = read_runs(args.folder)
    print(table(runs))
    if args.plot:
        plot(runs, read_runs(args.long or args.folder), args.plot)


if __name__ == "__main__":
    main()
