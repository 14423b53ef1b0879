"""`exactmerge simulate`, and the same from Python."""

import csv
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import psutil
import pytest
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge import Refused
from exactmerge.cli.main import run
from exactmerge.simulate import simulate
from exactmerge.simulate.plan import Plan
from exactmerge.train import metrics
from exactmerge.train.command import steps
from examples.clinic_notes import CLINICS, training_notes
from tests.drivers.programs import _ended, wait_until
from tests.train.federation import Federation, gap

SIZES = {"=north": 30, "Süd": 12, "west": 21}
NOTES = [
    {"text": note, "hospital": name}
    for (name, size), clinic in zip(SIZES.items(), CLINICS, strict=False)
    for note in training_notes(clinic)[:size]
]


@pytest.fixture(autouse=True)
def leaves_nothing(tmp_path, monkeypatch):
    tempfile.gettempdir()  # This process keeps its own.
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    yield
    assert not list(tmp_path.glob("exactmerge-simulate-*"))


def test_it_ends_at_the_version_that_real_sites_would(cluster, tiny_model, tmp_path):
    options = {"split": "field:hospital", "ranks": [2, 8], "rounds": 2, "learning_rate": 5e-3, "baselines": []}
    results = simulate(NOTES, tiny_model(), export=tmp_path / "last", extras="norm", **options)
    real = Federation(cluster, tmp_path, tiny_model(), extras=["norm"])
    parts = Plan.of(options).deal([note["hospital"] for note in NOTES])
    for _ in range(2):
        for number, (part, site) in enumerate(zip(parts, results.sites, strict=True)):
            (file := tmp_path / "notes.txt").write_text("\n".join(NOTES[at]["text"] for at in part.training))
            where = ["--dir", tmp_path / f"s{number}", "--url", real.url, "--token", real.token(f"s{number}")]
            recipe = ["--rank", site.rank, "--rounds", 1, "--learning-rate", 5e-3]
            assert run(list(map(str, ["train", file, *where, *recipe]))) == 0
        real.close()
    last, merged = AutoModelForCausalLM.from_pretrained(tmp_path / "last"), real.merged()
    assert gap(last, merged) < 1e-3 * gap(AutoModelForCausalLM.from_pretrained(tiny_model()), merged)

    def loss(*some):
        records = [NOTES[at]["text"] for part in some for at in part.held_out]
        return {"loss": pytest.approx(metrics.loss(last, AutoTokenizer.from_pretrained(tiny_model()), records), 1e-5)}

    assert results.by_site("federated") == {part.name: loss(part) for part in parts}
    assert results.final("federated") == loss(*parts)


def test_the_baselines_begin_at_the_base_so_with_one_site_all_three_agree(tiny_model):
    def count(model, tokenizer, records):
        return len(records)

    results = simulate(
        NOTES, tiny_model(), sites=1, rounds=1, ignore="hospital", learning_rate=5e-3, max_update=9, metrics=count
    )
    federated = results.final("federated")
    assert federated["loss"] < results.final("base")["loss"] - 0.3 and federated["count"] == 6
    assert results.final("alone") == results.final("pooled") == pytest.approx(federated, rel=1e-5)


def test_the_command_needs_only_a_file_and_a_base(tiny_model, tmp_path, monkeypatch, capsys):
    monkeypatch.chdir(tmp_path)
    Path("simulation-1").mkdir()
    Path("notes.txt").write_text("\n".join(note["text"] for note in NOTES))
    assert run(["simulate", "notes.txt", "--base", str(tiny_model())]) == 0
    saved, printed = json.loads(Path("simulation-2/results.json").read_text()), capsys.readouterr().out
    overall = [it for it in saved["scores"] if it["method"] == "federated" and not it["scored_at"]]
    losses = [score["metrics"]["loss"] for score in overall]
    assert len(losses) == 5 and losses == sorted(losses, reverse=True)
    assert f"{losses[-1]:.4f}" in printed and "site-8" in printed
    assert Path("simulation-2/plot.png").read_bytes().startswith(b"\x89PNG")


def test_sites_in_turns_and_each_baseline_take_as_many_steps(tiny_model, tmp_path, monkeypatch, capsys):
    taken, train_by = [], steps.train_by
    monkeypatch.setattr(steps, "train_by", lambda *given: (taken.append(given[3]), train_by(*given)))
    chats = ({"prompt": note["text"], "completion": "Age", "hospital": note["hospital"]} for note in NOTES)
    (file := tmp_path / "chats.jsonl").write_text("\n".join(map(json.dumps, chats)))
    options = ["--split", "field:hospital", "--per-round", "2", "--rounds", "3", "--metric", "exact_match", "--json"]
    assert run(["simulate", str(file), "--base", str(tiny_model()), "--out", str(tmp_path), *options]) == 0
    sites = json.loads(capsys.readouterr().out)["sites"]
    assert [(site["records"], site["rounds"], site["steps"]) for site in sites] == [(27, 2, 8), (11, 2, 4), (19, 2, 6)]
    assert sum(taken[:6]) == sum(taken[6:9]) == sum(taken[9:]) == 18
    rows = list(csv.DictReader((tmp_path / "scores.csv").read_text("utf-8-sig").splitlines()))
    assert {row["scored_at"] for row in rows} == {"", "'=north", "Süd", "west"}
    assert all(0 <= float(row["exact_match"]) <= 1 for row in rows)


def test_a_recipe_that_a_real_cluster_would_refuse_is_refused(tiny_model):
    with pytest.raises(Refused, match="max_update"):
        simulate(NOTES, tiny_model(), split="field:hospital", learning_rate=0.5)


def test_a_killed_simulation_leaves_no_node():
    script = "from exactmerge.simulate.node import own_node\nwith own_node():\n    input('ready\\n')"
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        started = psutil.Process(process.pid).children(recursive=True)
        process.kill()
    assert len(started) > 1 and wait_until(lambda: all(map(_ended, started)), 120)
