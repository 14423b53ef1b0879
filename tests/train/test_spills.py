"""A Learner on versions that are published before their folds."""

from types import SimpleNamespace

import pytest
import torch

from examples.clinic_notes import CLINICS
from tests.faults.cluster import Cluster
from tests.train.federation import Federation, gap, take_version, train


@pytest.fixture(scope="module")
def folding_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), nodes=1, patch="fold_small_matrices") as cluster:
        yield SimpleNamespace(url=cluster.urls[0], admin_token=cluster.token)


def frozen_part(learner):
    state = learner.model.get_base_model().named_modules()
    return {
        name: (layer.weight, layer.tail_b, layer.tail_a) for name, layer in state if "tail_transposed" in vars(layer)
    }


@pytest.mark.usefixtures("always_short_of_time")
@pytest.mark.parametrize("overlap", [False, True])
def test_a_learner_that_fetches_ahead_holds_what_a_new_one_loads(folding_cluster, tiny_model, tmp_path, overlap):
    federation = Federation(folding_cluster, tmp_path, tiny_model("llama", "bfloat16"), max_rank=8)
    learner, other = federation.learner("site", rank=4), federation.learner("other", rank=8)
    turns, others, fetched_bytes, spilled = learner.rounds(overlap=overlap), other.rounds(), 0, 0
    for number in range(1, 5):
        round = next(turns)
        if round.is_ahead:
            train(learner, round, count=1)
            take_version(round)
        newcomer = federation.learner(f"new{number}", rank=4)
        torch.testing.assert_close(frozen_part(learner), frozen_part(newcomer), rtol=0, atol=0)
        assert gap(newcomer.model, federation.merged()) < 2e-2
        spilled += sum(result.spill.size for result in learner.loaded.published.manifest.shards)
        fetched_bytes += learner.site.fetch_ahead()
        train(learner, round, count=1)
        round.push(examples=10)
        train(other, theirs := next(others), CLINICS[1], count=1)
        theirs.push(examples=10)
        assert not round.receipt.unverified
        federation.close()
    turns.close()
    assert spilled and fetched_bytes
