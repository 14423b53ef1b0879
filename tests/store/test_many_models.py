"""One model's work does not fail or repeat another's."""

import asyncio

from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.ledger import Is, Put, Transaction
from exactmerge.server.replica.commits import Committer
from exactmerge.server.store.traffic import TrafficMeter
from exactmerge.server.store.writing import packs_path


async def test_a_write_that_another_node_has_forestalled_fails_no_other():
    revisions = {"closed": 2, "open": 1}

    async def send(transaction):
        return 3 if all(revisions[guard.key] == guard.revision for guard in transaction.guards) else None

    committer = Committer(send, revisions.get)
    writes = [Transaction((Is(key, 1),), (Put(f"{key}{number}", b"1"),)) for number in "12" for key in revisions]
    assert await asyncio.gather(*(committer.commit(each, is_alone=False) for each in writes)) == [None, 3, None, 3]


def test_the_bytes_of_a_batch_are_shared_among_its_rounds():
    blobs = [BlobId("one", 1, "a"), BlobId("two", 7, "b"), BlobId("one", 1, "c")]
    (meter := TrafficMeter()).note_cross_zone("PUT", packs_path(blobs), 300)
    assert (meter.by_round["one"][1].cross_zone_bytes, meter.by_round["two"][7].cross_zone_bytes) == (200, 100)
