import copy
import itertools

import pytest
import torch
from msgspec.structs import replace
from torch.nn.modules.module import register_module_forward_pre_hook

from exactmerge import Refused, Site
from exactmerge.cli.main import run
from exactmerge.train import Round
from exactmerge.train.command import steps
from exactmerge.train.group import Group
from exactmerge.train.private import privacy
from exactmerge.train.private.privacy import Release, charge, open_budget
from examples.clinic_notes import CLINICS, training_notes
from tests.train.common.privacy import GOAL


@pytest.mark.long
def test_a_changed_goal_keeps_what_was_spent(tmp_path):
    path = tmp_path / "budget"
    first = charge(path, open_budget(path, GOAL, 500))
    more = open_budget(path, replace(GOAL, rounds=3), 9999)
    assert (more.rounds, more.records) == (first.rounds, first.records)
    assert more.plan.noise > first.plan.noise
    more = charge(path, charge(path, more))
    assert 1.9 < more.spent() <= 2
    with pytest.raises(Refused, match="used up"):
        charge(path, more)
    with pytest.raises(Refused, match="used up"):
        open_budget(path, replace(GOAL, epsilon=1, rounds=9), 500)
    path.write_text(path.read_text()[:-9])
    with pytest.raises(Refused, match="not valid"):
        open_budget(path, GOAL, 500)


def test_a_record_is_clipped_once_and_the_noise_is_as_stated(federation, monkeypatch):
    learner = federation.learner("site", rank=8)
    pieces = steps.tokenize([" ".join(training_notes(CLINICS[0])[:9])], learner.tokenizer, 8)
    assert len(pieces) > GOAL.batch_size
    monkeypatch.setattr(privacy, "CLIP_NORM", 1e-3)
    monkeypatch.setattr(steps, "new_optimizer", lambda model, rate, *_: torch.optim.SGD(trained(model), rate))

    def trained(model):
        return [parameter for parameter in model.parameters() if parameter.requires_grad]

    def step(batch, noise):
        model, plan = copy.deepcopy(learner.model), Release(noise, 0.01, 1)
        torch.manual_seed(0)
        privacy.train(model, iter([batch]), privacy.Budget(goal=GOAL, records=100, count=plan, plan=plan), 1e3, Group())
        pairs = zip(trained(model), trained(learner.model), strict=True)
        return torch.cat([(new - old).detach().flatten() for new, old in pairs])

    assert float(step(pieces, 0).norm()) == pytest.approx(1, rel=1e-3)
    noise, again = step([], 2), step([], 2)
    assert float(noise.std()) == pytest.approx(2, rel=0.04)
    assert abs(float(torch.corrcoef(torch.stack([noise, again]))[0, 1])) < 0.05


def test_records_are_drawn_whole_and_at_the_stated_rate():
    pieces = [steps.Piece([], [], record) for record in range(20_000) for _ in range(2)]
    drawn = [piece.record for piece in next(privacy.poisson_batches(pieces, 0.25, Group()))]
    assert drawn[::2] == drawn[1::2]
    assert len(drawn) == pytest.approx(10_000, rel=0.08)


@pytest.mark.long
def test_a_push_is_paid_for_first_and_the_budget_cannot_be_lost_by_a_slip(federation, tmp_path, monkeypatch, capsys):
    (tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:50]))
    command = ["train", str(tmp_path / "notes.txt"), "--url", federation.url, "--token", federation.token("site")]
    private = ["--epsilon", "2", "--delta", "1e-5", "--rounds", "2", "--steps", "1"]
    here, elsewhere = ["--dir", str(tmp_path / "work")], ["--dir", str(tmp_path / "new")]

    def crash(*_):
        raise Refused("the push was lost")

    with monkeypatch.context() as patched:
        patched.setattr(Round, "push", crash)
        assert run([*command, *here, *private]) == 3
    budget = tmp_path / "work" / "privacy.json"
    (tmp_path / "backup.json").write_bytes(budget.read_bytes())
    assert run([*command, *here, *private]) == 0
    assert "used up" in capsys.readouterr().err
    assert run([*command, *here]) == 3
    assert "trains privately" in capsys.readouterr().err
    assert run([*command, *elsewhere, *private]) == 3
    assert "has pushed before" in capsys.readouterr().err
    for slip, cause in (
        ([*here, *private, "--budget", str(tmp_path / "typo.json")], "has pushed before"),
        ([*here, *private, "--budget", str(tmp_path / "backup.json")], "an old copy"),
        (elsewhere, "was trained privately"),
        ([*elsewhere, *private, "--new-records", "--delta", "2"], "a whole record"),
        ([*elsewhere, *private, "--new-records", "--delta", "1e-30"], "too small"),
    ):
        assert run([*command, *slip]) == 3
        assert cause in capsys.readouterr().err
    federation.close()
    assert run([*command, *elsewhere, *private, "--new-records", "--rounds", "1"]) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it pushes as soon as its steps are done")
def test_the_moment_of_a_private_push_does_not_depend_on_the_records(federation, tmp_path, monkeypatch):
    """Time is counted in the tokens that go through the model, so the machine's load has no say."""

    def tick(module, inputs):
        if isinstance(module, torch.nn.Embedding):
            clock[-1] += inputs[0].numel()

    def push(*arguments, real=Site.push_factors, **options):
        moments.append(clock[-1])
        return real(*arguments, **options)

    clock, moments, notes = [], [], training_notes(CLINICS[0])[:8]
    monkeypatch.setenv("EXACTMERGE_OWN_CODE", "tests.*")
    monkeypatch.setattr(Site, "push_factors", push)
    monkeypatch.setattr(privacy, "poisson_batches", lambda pieces, *_: itertools.repeat(pieces))
    for site, first in (("short", notes[0]), ("long", " ".join(notes))):
        (data := tmp_path / f"{site}.txt").write_text("\n".join([first, *notes[1:]]))
        where = ["--url", federation.url, "--token", federation.token(site), "--dir", str(tmp_path / site)]
        clock.append(0)
        with register_module_forward_pre_hook(tick):
            run(["train", str(data), *where, "--epsilon", "8", "--delta", "1e-3", "--rounds", "1", "--steps", "1"])
    short, long = moments
    assert short == long
