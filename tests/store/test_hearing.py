"""A node that has been away asks the others once, however many requests wait for that."""

import asyncio
from types import SimpleNamespace

from exactmerge.errors import Unavailable
from exactmerge.server.store.witness.rollback_detection import Hearing


class Returned:
    """A node that has been away once. Its peers answer when the test lets them."""

    def __init__(self):
        self.mirror = SimpleNamespace(returns=1, members={"b": None}, heard=(), view=SimpleNamespace(quorum=2))
        self.hearing, self.askings = Hearing("a", self.mirror, None, self), asyncio.Queue()

    async def ask_all(self, *_):
        self.askings.put_nowait(answers := asyncio.get_running_loop().create_future())
        return await answers

    def request(self):
        return asyncio.create_task(self.hearing.ask_after_a_return())


async def test_all_who_waited_go_on_together_even_if_the_first_has_given_up():
    node, turns = Returned(), 0
    first, *others = (node.request() for _ in range(500))
    answers = await node.askings.get()
    first.cancel()
    answers.set_result({})
    while not all(request.done() for request in others) and node.askings.empty():
        await asyncio.sleep(0)
        turns += 1
    assert node.askings.empty() and turns < 10
    await asyncio.gather(*others)


async def test_answers_from_before_a_later_return_do_not_let_its_requests_go_on():
    node = Returned()
    early, answers = node.request(), await node.askings.get()
    node.mirror.returns += 1
    late = node.request()
    await asyncio.sleep(0)
    answers.set_result({})
    await early
    answers = await asyncio.wait_for(node.askings.get(), 30)
    assert not late.done()
    answers.set_result({})
    await late


async def test_no_request_goes_on_after_an_asking_that_failed_and_the_next_one_asks_again():
    node = Returned()
    requests = [node.request() for _ in range(3)]
    (await node.askings.get()).set_exception(Unavailable("the ledger is behind"))
    outcomes = await asyncio.wait_for(asyncio.gather(*requests, return_exceptions=True), 30)
    assert [type(outcome) for outcome in outcomes] == [Unavailable] * 3
    request = node.request()
    (await asyncio.wait_for(node.askings.get(), 30)).set_result({})
    await request
