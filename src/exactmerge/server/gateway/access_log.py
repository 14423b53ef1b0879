"""Which calls get a line in the log although they change nothing, and who may read an upload."""

from collections.abc import Container, Sequence

from exactmerge.errors import Refused, quote
from exactmerge.formats.api import Action
from exactmerge.formats.names import admin_named_in
from exactmerge.rounds.participation import ERASED
from exactmerge.rounds.state.facts import BlobId
from exactmerge.rounds.state.view import Model
from exactmerge.server import host
from exactmerge.server.gateway.access import require
from exactmerge.server.gateway.call import Access, Call, Route

DENIALS = ("unauthorized", "forbidden", "sealed")


async def release_version(call: Call, model: Model, number: int) -> None:
    """Before an admin is sent any of its weights."""
    if call.admin:
        subject = f"{model.name}: version {number}, manifest {model.stored(number).manifest[:12]}"
        await call.services.audit_writer.log_read(call.actor, "export", subject, {None: ""})


async def release_uploads(call: Call, model: Model, blobs: Sequence[BlobId], action: str) -> None:
    """Before any byte of these uploads is sent. They are of one round."""
    services, number = call.services, blobs[0].round
    require(call, Access.AUDITOR)
    await services.mirror.sync()  # The policy may just have changed, or the token have ended.
    if call.check_access:
        call.check_access()
    if model.seals(number):
        raise Refused(f"the policy seal_uploads lets nobody read the uploads to round {number}", "sealed")
    receipts = model.accepted
    if number != model.round.number:
        published = await services.catalog.receipts(model, number)
        receipts = [*published.counted, *published.dropped]
    senders = {receipt.upload: receipt.site for receipt in receipts}
    for blob in blobs:
        sender = senders.get(blob.hash, "")  # After a recovery, a made-up name may be in receipts and not enrolled.
        if model.sites[sender].erased if sender in model.sites else sender.startswith(ERASED):
            raise Refused(f"an upload to round {number} was erased with its site", "erased")
        if blob not in services.view.blobs or services.view.blobs[blob].kind != "upload":
            raise Refused("that upload is not kept; see the model's keep_uploads", "not_found")
    subject = f"{model.name}: round {number}, of"
    await services.audit_writer.log_read(
        call.actor, action, subject, {blob: senders.get(blob.hash, "") for blob in blobs}
    )


def _described(call: Call, route: Route) -> str:
    """It has only names that the cluster knows. Any other text could be a token that was put in the wrong place."""
    view, given = call.services.view, call.request.match_info
    model, path = view.models.get(given.get("model", "")), route.path
    known: dict[str, Container[str]] = {"model": view.models, "node": view.members, "admin": view.admins}
    for name, value in given.items():
        if value in known.get(name, ()) or (name in ("round", "version") and value.isdecimal() and len(value) < 20):
            path = path.replace(f"{{{name}}}", value)
    text = f"{model.name}: " if model else ""
    text += f"{route.method} {path}"
    if model and given.get("site") in model.sites:
        text += f" for {quote(given['site'])}"
    if not call.admin and (claimed := admin_named_in(call.token)) in view.admins:
        text += f" with a token that names {claimed}"
    if call.caller and (own := view.models.get(call.caller.model)) and call.caller.site in own.sites:
        text += f" with a token that names a site of {own.name} ({quote(call.caller.site)})"
    return text


async def note_outcome(call: Call, route: Route, status: int, error: Exception | None = None) -> None:
    """What a site is refused on its own routes is no admin's call. A stale change is repeated by its client."""
    if route.access is Access.PEER or (Access.SITE in route.access and (call.caller or not call.token)):
        return
    code, has_quorum = error.code if isinstance(error, Refused) else None, call.services.has_ledger()
    if code in DENIALS or (call.admin and route.method != "GET" and code not in (None, "stale")):
        action, detail = "refused", f"{_described(call, route)}: {code}"
    elif call.admin and call.role != "metrics" and not has_quorum:
        action, detail = "without_quorum", f"{_described(call, route)}: status {status} at {call.services.store.node}"
    else:
        return
    await call.services.audit_writer.note(call.actor.sign(Action(host.wall(), action, detail)), has_quorum)
