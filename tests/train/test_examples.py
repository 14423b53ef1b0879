import argparse
import json
import subprocess
import sys

from examples import compare, overlap, report, small_model
from examples.clinic_notes import CLINICS, held_out_notes, training_notes
from examples.federate import federate
from tests.ops.tools import ROOT


def test_held_out_notes_are_never_trained_on():
    trained = {note for clinic in CLINICS for note in training_notes(clinic)}
    assert not trained & {note for clinic in CLINICS for note in held_out_notes(clinic, 16)}


def test_the_federation_learns_while_a_node_and_a_site_are_killed(tiny_model, tmp_path):
    options = ["--steps", "10", "--learning-rate", "1e-3"]
    rows = federate(tiny_model("llama", "bfloat16"), tmp_path, 3, options, "sqlite", CLINICS[-2:])
    assert [(row["version"], row["sites"]) for row in rows] == [(0, 0), (1, 2), (2, 2), (3, 2)]
    assert [row["loss"] for row in rows] == sorted((row["loss"] for row in rows), reverse=True)


def test_the_comparison_tells_exact_methods_from_inexact_ones(tmp_path):
    small_model.pretrain(tmp_path / "base", count=4, width=96)
    args = argparse.Namespace(base=tmp_path / "base", out=tmp_path, sites=4, rounds=2, steps=2)
    errors = {}
    for method in report.PLOTTED:
        compare.run(method, 5e-3, 0, args)
        errors[method] = json.loads((tmp_path / f"{method}-0.005-0.json").read_text())["worst_error"]
    assert max(errors["exactmerge"], errors["fresh"]) <= 1e-6
    assert min(errors["dropped-tail"], errors["padded"]) > 0.01
    assert all(report.LABELS[method] in report.table(report.read_runs(tmp_path)) for method in errors)


def test_in_the_same_time_carrying_learns_more_than_waiting(tmp_path):
    small_model.pretrain(tmp_path, count=4, width=96)
    losses = {}
    for rule in overlap.RULES:
        federation = overlap.Federation(str(tmp_path), overlap.Run("tiny", rule, 1e-3, 6, 0, 0, 2, 3, 8))
        for number in range(3):
            federation.round(number)
        losses[rule] = federation.loss()
    assert losses["carry"] < losses["wait"]


def test_the_benchmark_of_a_switch_keeps_up_with_the_learner():
    words = [sys.executable, "-m", "benchmarks.switch", "--layers", "1", "--narrow", "16", "--rank", "4"]
    assert "rank 4: stopped for" in subprocess.check_output([*words, "--tokens", "8"], cwd=ROOT, text=True)
