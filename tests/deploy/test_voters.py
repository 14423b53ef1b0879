"""A leader says that it takes a member's vote, whatever becomes of its call to etcd."""

import asyncio
from unittest import mock

import pytest

from exactmerge.deploy.member.config import Charter, Seat
from exactmerge.deploy.member.rules import Enrolled
from exactmerge.deploy.member.voters import Voters
from exactmerge.server.ledger.etcd_gateway import CallFailed


def test_a_removal_whose_answer_is_lost_is_logged(caplog):
    """It may have landed, and then no later look finds the member."""

    async def call(url, path, *_):
        if path == "cluster/member/remove":
            raise CallFailed(url, "it does not answer")
        return mock.Mock(kvs=[mock.Mock(value=b"[2]")])

    seats = {name: Seat(f"{name}:1", f"{name}:2", f"{name}:3") for name in "abc"}
    members = [Enrolled(number, [seat.peer_url]) for number, seat in enumerate(seats.values())]
    calls = mock.Mock(call=call, live=mock.AsyncMock(return_value={0, 1}), survey=mock.AsyncMock(return_value={}))
    with pytest.raises(CallFailed):
        asyncio.run(Voters(calls, Charter("1", seats), "a:1").remove_the_gone(members, term=1, after_s=0))
    assert "the member at c:2 has lost its vote" in caplog.text
