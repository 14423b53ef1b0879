"""Eight clinics of ranks 4 to 64 train a DistilBERT classifier or tagger, with its head, and the result is checked.

    python -m examples.classifiers --task text-classification     # which clinic wrote a note
    python -m examples.classifiers --task token-classification    # which words are medicines, doses and wards

Each clinic holds a share of every kind of note. Half of them use plain PEFT and half a Learner; see --way.
"""

import argparse
import json
import random
import tempfile
from pathlib import Path

import torch
import transformers
from peft import PeftModel
from peft.tuners.lora import LoraLayer
from peft.utils import ModulesToSaveWrapper

from exactmerge import Admin, Site
from exactmerge.deploy.local import down, up
from exactmerge.train import Learner
from examples.clinic_notes import CLINICS, ENDINGS, WARDS, held_out_notes, training_notes

LOADERS = {
    "text-classification": transformers.AutoModelForSequenceClassification,
    "token-classification": transformers.AutoModelForTokenClassification,
}
TAGS = ["other", "medicine", "number", "ward"]
BATCH = 16


def tag(word: str) -> int:
    word = word.strip(".,;:()")
    return 1 if word.endswith(ENDINGS) else 2 if word.isdigit() else 3 if word in WARDS else 0


def encode(tokenizer, task: str, records: list[tuple[str, int]]) -> dict[str, torch.Tensor]:
    words = [note.split() for note, _ in records]
    batch = tokenizer(words, is_split_into_words=True, padding=True, return_tensors="pt")
    if task == "text-classification":
        labels = [clinic for _, clinic in records]
    else:
        labels = [[-100 if at is None else tag(row[at]) for at in batch.word_ids(n)] for n, row in enumerate(words)]
    return {"input_ids": batch.input_ids, "attention_mask": batch.attention_mask, "labels": torch.tensor(labels)}


@torch.no_grad()
def accuracy(model, batch) -> float:
    right = model.eval()(**batch).logits.argmax(-1) == batch["labels"]
    return float(right[batch["labels"] >= 0].double().mean())


@torch.no_grad()
def trained_part(model) -> dict[str, torch.Tensor]:
    """In float64: each adapter's product, and each head. Their change is the site's update."""
    part = {}
    for name, module in model.get_base_model().named_modules():
        if isinstance(module, LoraLayer):
            b, a = (side["default"].weight.double() for side in (module.lora_B, module.lora_A))
            part[f"{name}.weight"] = module.scaling["default"] * b @ a
        elif isinstance(module, ModulesToSaveWrapper):
            own = module.modules_to_save["default"].named_parameters()
            part |= {f"{name}.{key}": value.double().clone() for key, value in own}
    return part


class PlainSite:
    def __init__(self, site: Site, rank: int, loader) -> None:
        self._site, self._rank, self._loader = site, rank, loader

    def newest(self):
        start = self._site.pull(rank=self._rank)
        self._model = PeftModel.from_pretrained(
            self._loader.from_pretrained(start.base), start.adapter, is_trainable=True
        )
        return self._model

    def push(self, examples: int) -> None:
        self._model.save_pretrained(out := self._site.workspace.folder / "trained")
        self._site.push(out, examples=examples)


class LearnerSite:
    def __init__(self, site: Site, rank: int, loader) -> None:
        self._rounds = Learner(site, rank=rank).rounds()

    def newest(self):
        self._round = next(self._rounds)
        return self._round.model

    def push(self, examples: int) -> None:
        self._round.push(examples=examples)


WAYS = {"plain": [PlainSite], "learner": [LearnerSite], "both": [PlainSite, LearnerSite]}


def federate(cluster, folder: Path, args: argparse.Namespace, clinics=CLINICS) -> list[dict]:
    """For each round: the worst error under promise 4 (at most 1e-6), and the export's accuracy beside the sites'."""
    admin, loader, name = Admin(cluster.url, cluster.admin_token, progress=False), LOADERS[args.task], args.task
    labels = [clinic.name for clinic in CLINICS] if args.task == "text-classification" else TAGS
    admin.create_model(name, args.base, task=args.task, labels=labels, accept_exposure=True)
    sites, tokens = [], admin.add_sites(name, [clinic.name for clinic in clinics])
    for number, clinic in enumerate(clinics):
        site = Site(cluster.url, tokens[clinic.name], folder / clinic.name, progress=False)
        sites.append(WAYS[args.way][number % len(WAYS[args.way])](site, clinic.rank, loader))

    def export():
        return loader.from_pretrained(admin.export(name, folder / "merged", dtype="float64").folder)

    exact, draw = {key: value.clone() for key, value in export().state_dict().items()}, random.Random(0)
    tokenizer = transformers.AutoTokenizer.from_pretrained(folder / "merged")
    notes = [(note, number) for number, clinic in enumerate(CLINICS) for note in training_notes(clinic)]
    test = encode(
        tokenizer, args.task, [(note, n) for n, each in enumerate(CLINICS) for note in held_out_notes(each, 16)]
    )
    moved, total, report = dict.fromkeys(exact, 0.0), sum(clinic.records for clinic in clinics), []
    for version in range(args.rounds + 1):
        merged, seen, mean = export(), [], dict.fromkeys(exact, 0.0)
        gaps = {key: float((value - exact[key]).norm()) for key, value in merged.state_dict().items()}
        errors = {key: gap / max(moved[key], 1e-300) for key, gap in gaps.items()}
        for number, (clinic, site) in enumerate(zip(clinics, sites, strict=True)):
            model = site.newest()
            seen.append(accuracy(model, test))
            if version == args.rounds:
                continue
            before = trained_part(model)
            optimizer = torch.optim.AdamW([each for each in model.parameters() if each.requires_grad], lr=args.rate)
            for _ in range(args.steps):
                batch = encode(tokenizer, args.task, draw.sample(notes[number :: len(clinics)], BATCH))
                model.train()(**batch).loss.backward()
                optimizer.step()
                optimizer.zero_grad()
            for key, after in trained_part(model).items():
                mean[key] += clinic.records / total * (after - before[key])
            site.push(clinic.records)
        heads = [error for key, error in errors.items() if "classifier" in key]
        row = {"error": max(errors.values()), "head_error": max(heads), "accuracy": accuracy(merged, test)}
        report.append({"version": version, **row, "sites_saw": [min(seen), max(seen)]})
        print(json.dumps(report[-1]), flush=True)
        if version < args.rounds:
            admin.close_round(name, wait=True)
            for key, update in mean.items():
                exact[key], moved[key] = exact[key] + update, moved[key] + float(torch.as_tensor(update).norm())
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--base", default="distilbert/distilbert-base-uncased")
    parser.add_argument("--task", choices=LOADERS, default="text-classification")
    parser.add_argument("--way", choices=WAYS, default="both")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--rate", type=float, default=5e-4)
    args = parser.parse_args()
    torch.manual_seed(0)
    with tempfile.TemporaryDirectory() as scratch:
        try:
            federate(up(Path(scratch, "cluster"), nodes=3), Path(scratch), args)
        finally:
            down(Path(scratch, "cluster"))


if __name__ == "__main__":
    main()
