"""A Learner's own hooks need its leave, and their names follow work that is carried."""

import pytest
import torch

from exactmerge import Refused
from tests.train.architectures import TOKENS
from tests.train.federation import take_version

NAME = f"{__name__}:watch"


def watch(*_):
    pass


def step(round, is_hooked):
    handle = round.model.get_base_model().model.norm.register_forward_hook(watch) if is_hooked else None
    round.model(input_ids=TOKENS, labels=TOKENS).loss.backward()
    torch.optim.SGD(round.model.parameters(), 1e-2).step()
    if handle:
        handle.remove()


def names(federation):
    return [row.own_code for row in federation.admin.round_report(federation.model).sites]


def test_a_refused_push_goes_through_once_the_code_is_allowed_and_the_next_round_is_clean(federation, caplog):
    rounds = (learner := federation.learner("site", rank=2)).rounds()
    step(round := next(rounds), is_hooked=True)
    assert f'own_code="{NAME}"' in caplog.text
    with pytest.raises(Refused, match=NAME):
        round.push(1, assume_start=True)
    learner.own_code = NAME
    assert not round.push(1).unverified and names(federation) == [(NAME,)]
    federation.close()
    learner.own_code = ()
    step(round := next(rounds), is_hooked=False)
    assert round.push(1) and names(federation) == [()]


def refused(federation, overlap=False, **options):
    step(round := next(federation.learner("site", rank=2).rounds(overlap=overlap)), is_hooked=True)
    with pytest.raises(Refused, match=NAME):
        round.push(1, **options)
    return answers(round)


@torch.no_grad()
def answers(round):
    return round.model(input_ids=TOKENS).logits


@pytest.mark.parametrize("overlap", [False, True])
@pytest.mark.parametrize("allowed", [NAME, ()])
def test_a_restart_goes_on_from_refused_work_only_if_it_allows_the_code(federation, allowed, overlap):
    trained = refused(federation, overlap)
    round = next(federation.learner("site", rank=2, own_code=allowed).rounds(1, overlap=overlap))
    assert torch.allclose(answers(round), trained, atol=1e-5) == bool(allowed)
    step(round, is_hooked=False)
    round.push(1)
    assert round.receipt and names(federation) == [(NAME,) if allowed else ()]


@pytest.mark.parametrize("why", ["private", "late"])
def test_without_overlap_refused_work_is_kept_neither_if_private_nor_past_its_round(federation, why):
    refused(federation, metrics={"epsilon": 1.0} if why == "private" else None)
    if why == "late":
        step(round := next(federation.learner("other", rank=2).rounds()), is_hooked=False)
        round.push(1)
        federation.close()
    step(round := next(federation.learner("site", rank=2, own_code=NAME).rounds()), is_hooked=False)
    assert round.push(1) and names(federation) == [()]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site cannot tell whether the policy allows it by now")
def test_a_restart_goes_on_from_work_that_the_policy_refused_and_now_allows(federation):
    federation.admin.set_policy(federation.model, own_code=["other"])
    step(round := next(federation.learner("site", rank=2, own_code=NAME).rounds()), is_hooked=True)
    with pytest.raises(Refused, match="policy"):
        round.push(1)
    trained = answers(round)
    federation.admin.set_policy(federation.model, own_code=[NAME])
    round = next(federation.learner("site", rank=2, own_code=NAME).rounds())
    assert torch.allclose(answers(round), trained, atol=1e-5)


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("begins_again", [False, True])
@pytest.mark.parametrize("is_hooked_ahead", [False, True])
def test_with_overlap_a_name_goes_once_the_steps_with_it_have_counted(federation, is_hooked_ahead, begins_again):
    learner, seen = federation.learner("site", rank=2, own_code=NAME), []
    step(round := next(rounds := learner.rounds(overlap=True)), is_hooked=True)
    for number in (1, 2, 3):
        assert round.push(1) is None and round.receipt.round == number
        seen += names(federation)
        step(round := next(rounds), is_hooked=is_hooked_ahead and number == 1)
        if begins_again:
            federation.admin.change_settings(federation.model, {"turn": number})
        federation.close()
        take_version(round)
        assert round.is_put_off == begins_again
        if begins_again:
            round.push(1)  # Its steps are carried only if they were offered.
            round = next(rounds)
        step(round, is_hooked=False)
    assert seen == [(NAME,), (NAME,) if is_hooked_ahead else (), ()]
