"""A Learner's own hooks need its leave, and their names follow work that is carried."""

import pytest
import torch

from exactmerge import Refused
from tests.train.architectures import TOKENS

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
