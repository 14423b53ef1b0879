"""An admin's changes. A node that was paused must not make one after its time; see rounds/state/fencing.py."""

import secrets
from collections.abc import Callable

from msgspec import Struct

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import REQUEST_HEADER
from exactmerge.formats.documents import encode
from exactmerge.formats.names import token_hash
from exactmerge.formats.pack import digest
from exactmerge.rounds.state import fencing
from exactmerge.rounds.state.fencing import SITES as SITES
from exactmerge.rounds.state.fencing import Decide, Fence
from exactmerge.rounds.state.fencing import about as about
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.gateway.call import Call, Number

ROUND, POLICY = "round/", "policy/"
NAMES = "name/"  # of models, which a creation or a restore takes
DELETING = "delete-"


class ChangeQuery(Struct):
    revision: Number | None = None  # from /v1/me, before the first attempt; needed if the change could undo another


def stated_revision(call: Call) -> int | None:
    stated = call.query(ChangeQuery).revision
    return None if stated is None else fencing.own_revision(call.services.view, stated)


def _would_write(view: View, decide: Decide) -> bool:
    try:
        return decide(view) is not None
    except Refused:
        return False


def request_name(call: Call, content: object = None) -> str:
    """Requests with the same key, route and content are one request, whichever nodes they reach."""
    key = call.request.headers.get(REQUEST_HEADER) or secrets.token_hex(16)
    return digest(encode([ascii(key), call.request.method, ascii(call.request.path), content]))[:32]


def _token_seeds(call: Call, *context: object) -> list[bytes]:
    """Of a request that states its key and revision. While the peer secret is rotated, other nodes use the second."""
    key, revision = call.request.headers.get(REQUEST_HEADER), call.query(ChangeQuery).revision
    if not key or revision is None:
        return []
    in_use = filter(None, (call.services.peer_secret_hash, call.services.other_peer_secret_hash))
    return [encode([each, call.token, ascii(key), revision, ascii(call.request.path), *context]) for each in in_use]


def made_token(call: Call, make: Callable[[bytes | None], str], in_force: str | None, *context: object) -> str:
    """Every attempt of a request gets the same token, whichever node makes it."""
    made = [make(seed) for seed in _token_seeds(call, *context)] or [make(None)]
    return next((token for token in made if token_hash(token) == in_force), made[0])


def has_outcome(call: Call, subject: str, mark: str) -> bool:
    """Of an earlier attempt at this change to a model."""
    return Fence(call.model.name, subject, 0, mark + request_name(call)).name in call.services.view.outcomes


def deletions_of(subject: str) -> str:
    """The prefix of their outcomes, for the subject of a model's name."""
    return f"/{subject}{DELETING}"


async def attempt(call: Call, fence: Fence, rule: Decide, step: str = "") -> None:
    """Follows a rule of rounds/state/fencing.py, for as long as the caller waits and is admitted."""

    def while_wanted(view: View) -> Transaction | None:
        if call.request.transport is None:
            raise Unavailable("the caller has gone")
        if call.check_access and fence.name not in view.outcomes:
            call.check_access()  # A revocation moves the log on, and so fails a write.
        return rule(view)

    try:
        await call.services.mirror.transact(while_wanted, step)
    except Refused as refusal:
        if refusal.code == "stale" and stated_revision(call) is None:  # A repeat has a later one, and so may succeed.
            raise Unavailable(str(refusal), "busy") from None
        raise


def check_granted(call: Call, fence: Fence) -> None:
    outcome = call.services.view.outcomes.get(fence.name)
    if outcome and outcome.refusal:
        raise Refused(outcome.refusal, outcome.code)


def fence_of(call: Call, subject: str, content: object = None, mark: str = "") -> Fence:
    request, stated = call.request, stated_revision(call)
    is_of_name = subject.startswith(NAMES)
    mark = DELETING if is_of_name and request.method == "DELETE" else mark
    model = None if is_of_name else request.match_info.get("model")  # A name outlives its models.
    return Fence(model, subject, call.revision if stated is None else stated, mark + request_name(call, content))


async def change(
    call: Call, subject: str, decide: Decide, content: object = None, step: str = "", once: bool = True, mark: str = ""
) -> None:
    await carry_out(call, fence_of(call, subject, content, mark), decide, step, once)


async def carry_out(call: Call, fence: Fence, decide: Decide, step: str = "", once: bool = True) -> None:
    model, subject, stated = fence.model, fence.subject, stated_revision(call)
    is_of_name = subject.startswith(NAMES)
    # Any late change could reach a later model of the name. One to a round, or of new sites, can undo nothing else.
    deletions = deletions_of(about(NAMES, model) if model else subject)
    at_stake = (deletions,) if is_of_name or subject in (ROUND, SITES) else (deletions, fence.prefix)

    def rule(view: View) -> Transaction | None:
        if stated is None and fence.name not in view.outcomes and _would_write(view, decide):
            fencing.check_undoes_nothing(view, at_stake, fence.request)
        return (fencing.once if once else fencing.in_time)(view, fence, decide)

    await attempt(call, fence, rule, step)
    check_granted(call, fence)
