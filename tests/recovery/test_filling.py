"""A new ledger is filled although its writes get no answer."""

import pytest

from exactmerge.errors import Unavailable
from exactmerge.formats.documents import encode
from exactmerge.recovery.founding import fill
from exactmerge.rounds.state.facts import Founding
from exactmerge.rounds.state.ledger import Change
from exactmerge.server.ledger.sqlite import SqliteLedger
from tests.rounds.toy import Toy


@pytest.mark.parametrize("lands", [False, True])
async def test_each_write_that_gets_no_answer_lands_once(tmp_path, monkeypatch, lands):
    view, seen = Toy().view(), []
    view.apply([Change("founding", encode(Founding("new")), view.revision + 1)])
    sound, stalling = (SqliteLedger(tmp_path / name) for name in ("sound.db", "stalling.db"))

    async def unanswered_at_first(transaction, commit=stalling.commit):
        if transaction in seen:
            return await commit(transaction)
        seen.append(transaction)
        if lands:
            await commit(transaction)
        raise Unavailable("it stopped serving during the call", "no_quorum")

    monkeypatch.setattr(stalling, "commit", unanswered_at_first)
    try:
        await fill(sound, view)
        await fill(stalling, view)
        assert len(seen) > 2 and await stalling.snapshot() == await sound.snapshot()
    finally:
        await sound.close()
        await stalling.close()
