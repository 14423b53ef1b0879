"""Three sites train with nothing but PEFT and the `exactmerge` command, and the result is checked in float64.

    python -m examples.plain_peft

Its one import of exactmerge only verifies the starts, so the check shares no code with the merge.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

from examples.clinic_notes import CLINICS, training_notes

SITES = dict(zip((4, 16, 64), CLINICS, strict=False))


def exactmerge(*arguments) -> dict:
    command = [sys.executable, "-m", "exactmerge", *map(str, arguments), "--json"]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def train(work: Path, out: Path, notes: list[str], steps: int) -> None:
    import exactmerge.verify.auto  # noqa: F401  In a script of its own, `exactmerge run` does this.

    tokenizer, base = AutoTokenizer.from_pretrained(work / "base"), AutoModelForCausalLM.from_pretrained(work / "base")
    model = PeftModel.from_pretrained(base, work / "adapter", is_trainable=True)
    optimizer = torch.optim.AdamW([parameter for parameter in model.parameters() if parameter.requires_grad], lr=1e-3)
    for note in notes[:steps]:
        tokens = tokenizer(note, return_tensors="pt").input_ids
        model(input_ids=tokens, labels=tokens).loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    model.save_pretrained(out)


def weights(base: Path | str, adapter: Path | None = None) -> dict[str, torch.Tensor]:
    """Every weight in float64, with the adapter merged in by PEFT."""
    model = AutoModelForCausalLM.from_pretrained(base, dtype=torch.float64)
    return (PeftModel.from_pretrained(model, adapter).merge_and_unload() if adapter else model).state_dict()


def distance_in_ulps(held: dict, merged: dict, dtype: torch.dtype) -> float:
    """For the worst tensor: the norm of the difference, over the norm of its entries' units in the last place."""
    info = torch.finfo(dtype)
    ulps = {
        key: (2 ** value.abs().clamp(min=info.tiny).log2().floor() * info.eps).norm() for key, value in merged.items()
    }
    return max(float((held[key] - merged[key]).norm() / ulps[key]) for key in merged)


def three_rounds(base: Path | str, folder: Path, admin: list[str], model: str, steps: int = 4) -> list[dict]:
    """For each round, the worst error under promise 4 (at most 1e-6) and under promise 6 (at most 1 ulp)."""
    exactmerge("model", "create", model, "--base", base, "--accept-exposure", *admin)  # One site has the top ranks.
    sites = {}
    for rank, clinic in SITES.items():
        sites[rank] = [*admin[:2], "--token", exactmerge("site", "add", model, clinic.name, *admin)["token"]]
        exactmerge("pull", "--rank", rank, "--out", folder / f"work-{rank}", *sites[rank])
    dtype = AutoModelForCausalLM.from_pretrained(base).dtype
    exact = {key: value.clone() for key, value in weights(base).items()}
    moved, total, report = dict.fromkeys(exact, 0.0), sum(clinic.records for clinic in SITES.values()), []
    for number in (1, 2, 3):
        mean = {key: torch.zeros_like(value) for key, value in exact.items()}
        for rank, clinic in SITES.items():
            work, trained = folder / f"work-{rank}", folder / f"trained-{rank}"
            train(work, trained, training_notes(clinic)[number * steps :], steps)
            exactmerge("push", trained, "--from", work, "--examples", clinic.records, *sites[rank])
            before, after = weights(work / "base", work / "adapter"), weights(work / "base", trained)
            for key in mean:
                mean[key] += clinic.records / total * (after[key] - before[key])
        exactmerge("round", "close", model, "--wait", *admin)
        exactmerge("export", model, "--out", folder / "merged", "--dtype", "float64", *admin)
        merged, errors, distances = weights(folder / "merged"), [], []
        for key in exact:
            exact[key] += mean[key]
            moved[key] += float(mean[key].norm())
            if error := float((merged[key] - exact[key]).norm()):
                errors.append(error / moved[key] if moved[key] else float("inf"))
        for rank in SITES:
            work = folder / f"work-{rank}"
            exactmerge("pull", "--rank", rank, "--out", work, *sites[rank])
            distances.append(distance_in_ulps(weights(work / "base", work / "adapter"), merged, dtype))
        trained_matrices = sum(norm > 0 for norm in moved.values())
        report.append({"matrices": trained_matrices, "error": max(errors, default=0.0), "ulps": max(distances)})
        print(f"round {number}: {report[-1]}", flush=True)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--base", default="HuggingFaceTB/SmolLM2-135M-Instruct")
    base = parser.parse_args().base
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch)
        try:
            cluster = exactmerge("up", "--dir", folder / "cluster", "--nodes", 3)
            three_rounds(base, folder, ["--url", cluster["url"], "--token", cluster["admin_token"]], "notes")
        finally:
            exactmerge("down", "--dir", folder / "cluster")


if __name__ == "__main__":
    main()
