"""What `exactmerge train` does when a new model takes its site over."""

import pytest

from tests.train.federation import Federation
from tests.train.test_command import after_each_push, command
from tests.train.test_spending import PRIVATE, charged

__all__ = ["command"]


@pytest.fixture
def successor(federation, cluster, tmp_path, tiny_model, monkeypatch):
    """Of another architecture. It takes over after the site's first push."""
    new = Federation(cluster, tmp_path / f"next-{tmp_path.name}", tiny_model("gpt2"), close_at=1)
    after_each_push(monkeypatch, lambda: new.admin.take_over_sites(new.model, federation.model))
    return new


@pytest.mark.usefixtures("always_short_of_time")
def test_train_goes_on_with_the_new_base(successor, command):
    code, lines, _ = command("--until", 2, "--steps", 2)
    assert (code, [line["round"] for line in lines if line["accepted"]]) == (0, [1, 1, 2])
    assert successor.admin.sites(successor.model)[0].receipt.round == 2


def test_one_budget_pays_for_the_rounds_of_both_models(federation, successor, command, tmp_path):
    code, lines, _ = command(*PRIVATE)
    assert (code, [(line["round"], line["private_rounds"]) for line in lines]) == (0, [(1, 1), (1, 2), (2, 3)])
    assert charged(tmp_path / "site") == 3 and lines[-1]["epsilon"] <= 3


def test_a_new_folder_cannot_start_afresh_at_the_new_model(successor, command):
    command(*PRIVATE, "--rounds", 1)
    for options, cause in ((PRIVATE, "has pushed before"), (["--rounds", 1], "trained privately")):
        code, _, said = command(*options, folder="elsewhere")
        assert code == 3 and cause in said
    assert successor.admin.sites(successor.model)[0].receipt is None
