"""A Learner whose adapter is not the one that its round began with."""

import pytest
import torch
from peft import get_peft_model_state_dict, set_peft_model_state_dict

from exactmerge import Refused
from tests.train.federation import gap, train


def checkpoint(round):
    return {name: tensor.clone() for name, tensor in get_peft_model_state_dict(round.model).items()}


@pytest.mark.parametrize("steps", [0, 1, 20])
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
    if steps:
        train(learner, round, count=steps)
    with pytest.raises(Refused, match="made for round 1"):
        round.push(examples=1)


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


def test_a_lone_row_that_training_has_carried_off_may_be_vouched_for(federation):
    learner = federation.learner("site", rank=1, exact=True)
    for round in learner.rounds(2):
        train(learner, round)
        if round.number == 2:
            row = next(each for name, each in round.model.named_parameters() if "lora_A" in name).data[0]
            aside = row.roll(1) - row * (row @ row.roll(1)) / (row @ row)
            row += 4 * aside / aside.norm()
            with pytest.raises(Refused, match="hard training can mislead"):
                round.push(examples=1)
        assert round.push(examples=1, assume_start=round.number == 2).round == round.number
        federation.close()
    assert gap(learner.model, federation.merged()) < 1e-4
