"""What test_scoring.py shares with other tests."""

import json

import pytest
from transformers import AutoModelForCausalLM, AutoTokenizer

from exactmerge.cli.main import run
from exactmerge.train import metrics
from examples.clinic_notes import CLINICS, training_notes

NOTES = training_notes(CLINICS[0])[:6]


def filed(federation):
    return {row.version: row.metrics for row in federation.admin.scores(federation.model)}


def true_loss(federation, version):
    folder = federation.admin.export(federation.model, federation.folder / "exported", version).folder
    model, tokenizer = AutoModelForCausalLM.from_pretrained(folder), AutoTokenizer.from_pretrained(folder)
    return pytest.approx(metrics.loss(model, tokenizer, NOTES), rel=1e-5)


@pytest.fixture
def held_out(tmp_path):
    (tmp_path / "own.py").write_text("def size(model, tokenizer, records): return len(records)\n")
    (tmp_path / "held.txt").write_text("\n".join(NOTES))
    return tmp_path / "held.txt"


@pytest.fixture
def evaluate(federation, held_out, tmp_path, capsys):
    def call(*options, code=0):
        where = ["--dir", tmp_path / "site", "--url", federation.url, "--token", federation.token("site")]
        found = run(list(map(str, ["evaluate", held_out, "--json", *where, *options])))
        out, err = capsys.readouterr()
        assert found == code, err
        return err if code else [json.loads(line)["version"] for line in out.splitlines()]

    return call
