"""A site that is late for one round must hear so in time for the next."""

import aiohttp
import pytest

from exactmerge import Refused
from tests.client.common.careless import curl


def requests_until_refused(federation, adapter, examples, start):
    paths, trace = [], aiohttp.TraceConfig()

    async def note(_session, _context, request):
        paths.append(request.url.path)

    trace.on_request_start.append(note)
    with federation.site() as fresh:
        fresh.transport.traces.append(trace)
        with pytest.raises(Refused) as refusal:
            fresh.push(adapter, examples, start)
    assert refusal.value.code == "round_closed"
    return [path for path in paths if path.startswith("/v1/models/")]


@pytest.mark.parametrize(("takes_part", "examples"), [(False, 1), (True, 2)], ids=["missed them", "other weights"])
def test_rounds_that_cannot_hold_an_adapter_do_not_delay_its_refusal(federation, takes_part, examples):
    site, counts = federation.site(), []
    for rounds in (1, 5):
        for left in reversed(range(rounds)):
            if takes_part or not left:
                site.push(federation.train(site.pull(rank=4)), 1)
            federation.advance()
        late = federation.train(start := site.pull(rank=0), fresh_rank=2)
        federation.advance()
        counts.append(len(requests_until_refused(federation, late, examples, start)))
    assert counts[1] <= counts[0] + 3  # the list of its uploads, and one more start


def test_a_form_that_was_set_aside_is_known_after_later_uploads_of_its_weight(federation):
    federation.advance()
    site = federation.site()
    first = federation.train(site.pull(rank=0), fresh_rank=2)
    curl(federation, first, "&version=1&rank=0&assume_start=true")
    federation.admin.exclude(federation.model, ["a"])
    federation.advance()
    site.push(federation.train(site.pull(rank=4)), 1)
    with pytest.raises(Refused) as refusal:
        site.push(first, 1)
    assert refusal.value.code == "set_aside"
