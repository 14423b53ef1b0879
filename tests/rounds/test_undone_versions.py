"""A version that a rollback has undone is never the best, and is not kept for its scores."""

import random

import pytest

from exactmerge.rounds import admin
from tests.rounds.common.scores import Programme


def roll_back(programme, version):
    toy = programme.toy
    assert toy.commit(admin.rollback(toy.view(), "m", toy.model().round.number, version, True, 0))
    toy.finish()


def test_a_model_that_has_begun_again_is_not_judged_against_what_it_gave_up():
    programme = Programme(plateau=2)
    assert programme.go(3, 2, 1).best == 3
    roll_back(programme, 0)
    assert programme.toy.model().best is None  # before any node has ranked again
    model = programme.go(6, 5, 4)
    assert (model.best, model.has_ended, sorted(model.versions)[:2]) == (7, False, [0, 5])


@pytest.mark.parametrize("seed", range(40))
def test_the_best_is_always_the_best_of_the_kept_versions_that_the_newest_is_built_on(seed):
    draw, programme, lines, losses = random.Random(seed), Programme(keep_versions=3), {0: [0]}, {}
    for number in range(1, 16):
        if draw.random() < 0.3:
            roll_back(programme, parent := draw.choice(sorted(programme.toy.model().versions)))
            lines[number] = [*lines[parent], number]
            assert programme.toy.model().best in (None, *lines[number])
            model = programme.settle()
        else:
            lines[number], losses[number] = [*lines[number - 1], number], draw.random()
            model = programme.go(losses[number])
        assert model.best == min(losses.keys() & model.versions & {*lines[number]}, key=losses.get, default=None)
        assert all(each > number - 3 for each in model.versions.keys() - lines[number])
