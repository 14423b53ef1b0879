"""Learners under the policy `sample`."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from exactmerge.cli.main import run
from examples.clinic_notes import CLINICS, training_notes
from tests.train.common.overlap import push_for, step
from tests.train.federation import Federation

pytestmark = [pytest.mark.usefixtures("always_short_of_time"), pytest.mark.filterwarnings("ignore")]


@pytest.fixture
def federation(cluster, tmp_path, tiny_model):
    made = Federation(cluster, tmp_path, tiny_model(), max_rank=4, sample=1, close_at=1, round_every="1h")
    for name in "abc":
        made.token(name)
    return made


@pytest.fixture
def learners(federation):
    made = [federation.learner(name, rank=2) for name in "abc"]
    return sorted(made, key=lambda learner: not learner.site.latest().drawn)


def test_a_learner_trains_and_loads_only_in_its_turns(learners):
    def take_part(learner):
        numbers = []
        for round in learner.rounds(until=6, overlap=True):
            assert not round.is_ahead
            step(round, round.number)
            numbers.append(round.push(1).round)
        assert learner.start.version == numbers[-1] - 1
        return numbers

    with ThreadPoolExecutor(3) as threads:
        firsts, seconds = zip(*threads.map(take_part, learners), strict=True)
    assert (sorted(firsts), sorted(seconds)) == ([1, 2, 3], [4, 5, 6])


@pytest.mark.parametrize("restarts", [False, True])
def test_late_work_goes_into_a_round_that_did_not_draw_it(federation, learners, restarts):
    slow, other = learners[0], learners[1].site
    turns = slow.rounds(until=3, overlap=True)
    step(round := next(turns))
    other.push(other.pull(2).adapter, 1, assume_start=True)
    federation.close()
    assert round.push(5) is None
    if restarts:
        turns.close()
        slow = federation.learner(slow.site.name, rank=2)
        turns = slow.rounds(until=3, overlap=True)
    round = next(turns)
    assert not slow.site.latest().drawn and round.time_is_up()
    assert round.push(5).round == 2
    federation.close()
    assert not slow.carrier.has_late_work(slow.site.latest())


def test_train_has_not_failed_if_its_turn_never_came(federation, learners, tmp_path):
    push_for(learners[0])
    learners[0].site.wait(timeout=200)
    (notes := tmp_path / "notes.txt").write_text("\n".join(training_notes(CLINICS[0])[:40]))
    where = ["--dir", tmp_path / "job", "--url", federation.url, "--token", federation.token(learners[1].site.name)]
    assert run(list(map(str, ["train", notes, "--rank", 2, "--until", 1, *where]))) == 0


def test_a_round_that_began_ahead_is_put_off_once_the_model_samples(federation, learners):
    federation.admin.set_policy(federation.model, sample=None, close_at=None)
    turns = learners[0].rounds(overlap=True)
    step(round := next(turns))
    round.push(1)
    step(ahead := next(turns), 1)
    assert ahead.is_ahead and round.counted
    push_for(learners[1])
    federation.admin.set_policy(federation.model, sample=1)
    federation.close()
    assert ahead.push(1) is None and ahead.is_put_off
