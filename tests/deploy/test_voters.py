"""When a leader finishes the removal of a member."""

from unittest import mock

import pytest

from exactmerge.deploy.member.config import Charter, Seat
from exactmerge.deploy.member.rules import Enrolled
from exactmerge.deploy.member.voters import Voters
from exactmerge.server.ledger.etcd_gateway import CallFailed

SEATS = {name: Seat(f"{name}:1", f"{name}:2", f"{name}:3") for name in "abc"}
MEMBERS = [Enrolled(number, [seat.peer_url]) for number, seat in enumerate(SEATS.values())]


def without_the_last(leaving):
    """A removal gets no answer."""

    async def call(url, path, *_):
        nonlocal leaving
        if path == "cluster/member/remove":
            raise CallFailed(url, "it does not answer")
        leaving = b"[2]" if path == "kv/txn" else leaving
        return mock.Mock(kvs=[mock.Mock(value=leaving, mod_revision=1)])

    calls = mock.Mock(call=call, live=mock.AsyncMock(return_value={0, 1}), survey=mock.AsyncMock(return_value={}))
    calls.roll = mock.AsyncMock(return_value=MEMBERS)
    return Voters(calls, Charter("1", SEATS), "a:1")


async def test_a_removal_whose_answer_is_lost_is_logged(caplog):
    """It may have landed, and then no later look finds the member."""
    with pytest.raises(CallFailed):
        await without_the_last(leaving=b"[2]").finish_removals(MEMBERS)
    assert "the member at c:2 has lost its vote" in caplog.text


async def test_a_silent_member_is_not_removed(caplog):
    await without_the_last(leaving=b"[]").finish_removals(MEMBERS)
    assert "has lost its vote" not in caplog.text
