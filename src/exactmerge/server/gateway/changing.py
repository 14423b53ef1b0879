"""An admin's changes that a later one can reverse. A node that was paused must not make one after its time."""

from collections.abc import Callable

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import REQUEST_HEADER
from exactmerge.formats.documents import encode
from exactmerge.formats.pack import digest
from exactmerge.rounds import admin
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.view import View
from exactmerge.server.gateway.call import Call


async def change(call: Call, decide: Callable[[View], Transaction | None], content: object = None) -> None:
    """Requests with the same key, route and content are one request, whichever nodes they reach."""
    request, key = call.request, call.request.headers.get(REQUEST_HEADER)
    name = key and digest(encode([ascii(key), request.method, ascii(request.path), content]))[:32]

    def while_wanted(view: View) -> Transaction | None:
        if request.transport is None:
            raise Unavailable("the caller has gone")
        return admin.once(view, name, decide) if name else decide(view)

    await call.services.mirror.transact(while_wanted)
    outcome = call.services.view.outcomes.get(name or "")
    if outcome and outcome.refusal:
        raise Refused(outcome.refusal, outcome.code)
