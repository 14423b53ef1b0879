"""Calls to a member's supervisor that meet at the worst moment. No etcd runs."""

import asyncio
import threading
from contextlib import aclosing
from unittest import mock

import pytest

from exactmerge.deploy.member import memory
from exactmerge.deploy.member.config import Charter
from exactmerge.deploy.member.data import Data
from exactmerge.deploy.member.founding import Copy, Holdings, Seats
from exactmerge.deploy.member.log import Log
from exactmerge.deploy.member.supervisor import _Supervisor
from tests.deploy.common.member_log import LogFile
from tests.ledger.members import Members


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.setattr(memory, "IN_MEMORY", tmp_path)
    return Members(tmp_path).config(0)


async def test_a_look_at_a_folder_that_is_retired_meanwhile_invents_no_ledger(config, monkeypatch):
    """A log without a charter would pass for data from before 0.7.0, which goes by etcd's own id."""
    (data := Data(config)).begin(Charter("1", config.members), Log())
    LogFile(data.live).write()
    supervisor, usual = _Supervisor(config, mock.Mock()), memory.Memory.look
    has_looked, is_retired = threading.Event(), threading.Event()

    def look_slowly(self):
        monkeypatch.setattr(memory.Memory, "look", usual)
        found = usual(self)
        has_looked.set()
        is_retired.wait(60)
        return found

    monkeypatch.setattr(memory.Memory, "look", look_slowly)
    looking = asyncio.create_task(supervisor.holding(None))
    await asyncio.to_thread(has_looked.wait, 60)
    await supervisor._retire({"1"})
    is_retired.set()
    assert [(copy.folder, copy.ledger_id) for copy in (await looking).copies] == [("kept/1.1", "1")]


async def test_a_retirement_that_is_repeated_does_not_cut_short_the_next_ledgers_first_start(config):
    supervisor = _Supervisor(config, mock.Mock())
    for is_first in (True, False):
        supervisor._going = asyncio.Future()
        await supervisor._retire({"1"})
        assert supervisor._going.cancelled() == is_first


async def test_a_founding_that_ends_during_a_survey_does_not_pass_for_a_lost_ledger(config, monkeypatch):
    charter, voter = Charter("1", config.members), Log(member_id=1, position=(2, 4), voters=frozenset([1]))
    copies = [Copy(name, seat, "etcd", "1", charter, voter) for name, seat in config.members.items()]
    seen = iter([copies[:1], copies])

    async def survey(_):
        return Holdings(list(config.members), [], next(seen))

    monkeypatch.setattr(Seats, "survey", survey)
    async with aclosing(Seats(config)) as seats:
        assert not await seats.found_first()
