import functools

import pytest
import torch
from transformers import AutoModelForCausalLM

from exactmerge import Refused
from exactmerge.client.site.pull.pieces import Pieces
from exactmerge.train.model import incoming
from tests.train.common.incoming import LOADS, logits
from tests.train.federation import Federation, gap, train


@pytest.mark.parametrize(("held", "room"), [("plain", 1 << 30), ("plain", 0), ("4bit", 0), ("8bit", 1 << 30)])
def test_a_prepared_version_changes_nothing_until_the_switch(held, room, cluster, tiny_model, tmp_path, monkeypatch):
    monkeypatch.setattr(incoming, "memory_bytes", lambda: room)
    load = functools.partial(AutoModelForCausalLM.from_pretrained, **LOADS[held])
    federation = Federation(
        cluster,
        tmp_path,
        tiny_model("llama", "bfloat16"),
        max_rank=4,
        extras=["norm"],
        tile_weights=3000,
        group_weights=3000,
    )
    learner, other = federation.learner("site", rank=2, load=load), federation.learner("other", rank=4)
    reference = federation.learner("reference", rank=2, load=load)
    learner.load_newest()
    since = learner.loaded
    for round in other.rounds(3):
        train(other, round)
        round.push(5)
        federation.close()
        before = logits(learner)
        prepared = incoming.prepare(learner.site, learner.live, learner.group, learner.start, since)
        assert torch.equal(logits(learner), before)
        (shelf,) = learner.site.workspace.folder.glob(".prepared-*")
        assert (shelf.stat().st_size > 0) == (not room)
        with monkeypatch.context() as patched:
            patched.delattr(Pieces, "read")  # Nothing is left to decode.
            prepared.switch()
        assert prepared.stamp == reference.load_newest()
        assert gap(learner.model, reference.model) == 0 and not torch.equal(logits(learner), before)
        assert not shelf.exists()
        since = prepared.version
    with pytest.raises(Refused, match="already"):
        prepared.switch()
