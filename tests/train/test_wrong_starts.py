"""A Learner whose adapter is not the one that its round began with."""

import pytest
import torch
from peft import get_peft_model_state_dict, set_peft_model_state_dict

from exactmerge import Refused
from exactmerge.verify import proofs
from tests.train.federation import gap, train


def checkpoint(round):
    return {name: tensor.clone() for name, tensor in get_peft_model_state_dict(round.model).items()}


@pytest.mark.parametrize("steps", [0, 1])
def test_a_fresh_learner_refuses_the_checkpoint_of_a_round_that_it_never_pushed(federation, steps):
    killed = federation.learner("site", rank=4, fresh=True)
    train(killed, first := next(killed.rounds()))
    other = federation.learner("other", rank=4)
    for round in other.rounds(2):
        train(other, round)
        round.push(examples=1)
        federation.close()
    learner = federation.learner("site", rank=4, fresh=True)
    round = next(learner.rounds())
    set_peft_model_state_dict(round.model, checkpoint(first))
    with pytest.raises(Refused, match="trained from version 0"):
        train(learner, round, count=steps) if steps else round.push(examples=1, assume_start=True)


def test_a_learner_that_is_restarted_with_another_alpha_refuses_its_checkpoint(federation):
    killed = federation.learner("site", rank=4, alpha=8)
    for round in killed.rounds(2):
        train(killed, round)
        if round.number == 2:
            saved = checkpoint(round)
            break
        round.push(examples=1)
        federation.close()
    learner = federation.learner("site", rank=4, alpha=16, exact=True)
    set_peft_model_state_dict((round := next(learner.rounds())).model, saved)
    with pytest.raises(Refused, match="at the pulled scale"):
        train(learner, round)
    with pytest.raises(Refused, match="at the pulled scale"):
        round.push(examples=1, assume_start=True)
    proofs.recent.clear()  # As in a new process, only the site's folder knows the checkpoint.
    learner = federation.learner("site", rank=4, alpha=8, exact=True)
    set_peft_model_state_dict((round := next(learner.rounds())).model, saved)
    train(learner, round)
    assert round.push(examples=1).round == 2
    federation.close()
    assert gap(learner.model, federation.merged()) < 1e-4


@pytest.mark.parametrize("was_fresh", [False, True])
def test_a_checkpoint_is_refused_after_a_change_between_a_pulled_and_a_fresh_adapter(federation, was_fresh):
    learner = federation.learner("site", rank=8, fresh=was_fresh)
    rounds = learner.rounds(2)
    train(learner, round := next(rounds))
    saved = checkpoint(round)
    round.push(examples=1)
    federation.close()
    learner.fresh = not was_fresh
    set_peft_model_state_dict((round := next(rounds)).model, saved)
    with pytest.raises(Refused, match="resume"):
        train(learner, round)
    learner.load_newest()
    train(learner, round)
    assert round.push(examples=1).round == 2


def test_a_fresh_learner_may_resume_its_own_round_after_a_restart_or_draw_its_own_adapter(federation):
    for number in (1, 2):
        killed = federation.learner("site", rank=4, fresh=True)
        train(killed, before := next(killed.rounds()))
        restarted, drawing = (federation.learner(name, rank=4, fresh=True) for name in ("site", "drawing"))
        resumed, drawn = next(restarted.rounds()), next(drawing.rounds())
        set_peft_model_state_dict(resumed.model, checkpoint(before))
        for name, parameter in drawn.model.named_parameters():
            if "lora_A" in name:
                torch.nn.init.normal_(parameter, std=0.1)
        for learner, round in ((restarted, resumed), (drawing, drawn)):
            train(learner, round)
            assert round.push(examples=1).round == number
        federation.close()


@pytest.mark.parametrize("change", [{"rank": 2}, {"rank": 16}, {"targets": ["q_proj"]}, {"fresh": True}], ids=str)
def test_a_learner_that_is_loaded_in_another_shape_inside_a_round_pushes_what_it_trained(federation, change):
    learner = federation.learner("site", rank=8, exact=True)
    for round in learner.rounds(2):
        if round.number == 2:
            vars(learner).update(change)
            learner.load_newest()
            round.model = learner.model
        train(learner, round)
        round.push(examples=1)
        federation.close()
    assert gap(learner.model, federation.merged()) < 1e-4


def test_a_lone_row_that_was_moved_by_hand_may_be_vouched_for(federation):
    learner = federation.learner("site", rank=1, exact=True)
    for round in learner.rounds(2):
        train(learner, round)
        if round.number == 2:
            row = next(each for name, each in round.model.named_parameters() if "lora_A" in name).data[0]
            aside = row.roll(1) - row * (row @ row.roll(1)) / (row @ row)
            row += 4 * aside / aside.norm()
            with pytest.raises(Refused, match="something other than a step"):
                round.push(examples=1)
        assert round.push(examples=1, assume_start=round.number == 2).unverified == (round.number == 2)
        federation.close()
    assert gap(learner.model, federation.merged()) < 1e-4
