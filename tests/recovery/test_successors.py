"""Which volume of a restored model may stand in for one that an earlier ledger names."""

import pytest
from msgspec.structs import replace

from exactmerge.formats.documents import encode
from exactmerge.recovery import rewritten
from exactmerge.rounds.archive import salvage
from exactmerge.rounds.state.facts import Copies, Volume
from exactmerge.rounds.state.ledger import Put, Transaction
from tests.rounds.common.restoring import Toy, restore_in_place, snapshot


def bind(toy, index, volume):
    (model,) = toy.view().models.values()
    blob, copies = model.blob(volume.hash, volume.round), Copies("records", volume.size, ("a", "b"))
    facts = Put(f"volume/{model.name}/scores/{index}", encode(volume)), Put(blob.key("records"), encode(copies))
    assert toy.commit(Transaction((), facts))
    return str(blob)


@pytest.mark.parametrize("is_lost", [False, True])
def test_none_does_if_the_snapshot_lacked_one(is_lost):
    """The second spans the first one's keys, as late scores can, and moves up to its place."""
    toy = Toy()
    toy.round()
    first = bind(toy, 0, Volume(1, "1" * 64, 10, 5, "b", "c"))
    candidate = toy.view()
    grown, second = (
        bind(toy, 0, Volume(1, "2" * 64, 20, 9, "b", "d")),
        bind(toy, 1, Volume(1, "3" * 64, 20, 9, "a", "e")),
    )
    (saved,) = (taken := snapshot(toy)).models
    blobs = [blob for blob in saved.blobs if not (is_lost and str(saved.id_of(blob)) == grown)]
    restore_in_place(toy, replace(taken, models=[salvage.with_earlier_records(replace(saved, blobs=blobs), [])]))
    assert rewritten.superseded(candidate, toy.view(), {grown, second}) == (set() if is_lost else {first})
