"""A site hears that its upload is refused only once the ledger makes that final; see rounds/refusals.py."""

import logging

from exactmerge.errors import Refused
from exactmerge.rounds import refusals
from exactmerge.rounds.identity import takeover
from exactmerge.server import host
from exactmerge.server.gateway.call import Call, Handler

log = logging.getLogger(__name__)


async def final(call: Call, handler: Handler) -> object:
    """For a site's route. It answers Unavailable if a refusal cannot be recorded, or if another attempt has won."""
    try:
        return await handler(call)
    except Refused as refusal:
        if call.moved_to:  # The model takes no upload of this site, so there is nothing to record.
            raise (refusal if refusal.code == "set_aside" else takeover.moved_to(call.moved_to)) from None
        raise await _record(call, call.site or "", refusal) from None


async def _record(call: Call, site: str, error: Refused) -> Refused:
    error = Refused(str(error).replace(call.token, "TOKEN"), error.code)  # It may quote a URL that holds the token.
    await call.services.mirror.transact(
        lambda view: refusals.refuse(view, call.model, site, call.upload, error, host.wall(), call.form), "refuse"
    )
    log.info("refused an upload to model %s: %s", call.model.name, error)
    count = refusals.of(call.model, site).count
    if error.code in ("round_closed", "set_aside", "not_found") or not (call.form or error.code == "refused_before"):
        return error
    return Refused(f"{error}. If the cause is mended, push it with again={count} in the URL", error.code)
