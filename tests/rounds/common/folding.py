"""What test_folding.py shares with other tests."""

from exactmerge.formats.manifest import Piece, Result
from exactmerge.rounds import folding, rules
from exactmerge.rounds.state.facts import Fold, Placed, Recorded
from tests.rounds.toy import Toy


def result(name, deferred=False):
    return Result(name, *[Piece(0, "")] * 4, head_norm=0, deferred=deferred)


def deferring(toy, shard):
    recorded = Recorded(toy.model().inputs, "ab"[shard], result(f"result{shard}", deferred=True))
    return rules.record(toy.view(), "m", shard, recorded, toy.placed(recorded.blob, "abc"))


def merged(**policy):
    """Round 2 has its results, and both are deferred."""
    toy = Toy(**policy)
    toy.round()
    assert toy.commit(toy.accepting("y", "upload")) and toy.commit(toy.closing())
    assert toy.commit(deferring(toy, 0)) and toy.commit(deferring(toy, 1))
    return toy


def published(**policy):
    toy = merged(**policy)
    assert toy.commit(toy.publishing())
    return toy


def placed(toy, name, nodes="abc"):
    return Placed(toy.model().blob(name, 2), 1, toy.holders(nodes))


def recording(toy, shard, name, nodes="abc", manifest=None):
    recorded = Recorded(manifest or toy.model().versions[2].manifest, "a", result(name))
    return folding.record(toy.view(), "m", shard, recorded, placed(toy, name, nodes))


def ending(toy):
    model = toy.model()
    manifest, fold = model.versions[2].manifest, Fold("exact", "document", 0)
    return folding.end(toy.view(), "m", manifest, model.folds, fold, placed(toy, "document"))
