"""Sends bytes to the cluster. A cut upload goes on from where it stopped, through any node."""

import time
from collections.abc import Sequence

from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.body import Body as Body
from exactmerge.client.http.tasks import Progress
from exactmerge.client.http.transport import Transport, in_doubt, parse, route
from exactmerge.errors import Refused
from exactmerge.formats.api import UploadState
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.pack import Buffer

HOLD_S = 20.0  # for which a node may keep an upload waiting until it has room


async def send_upload(
    transport: Transport,
    model: str,
    round: int,
    name: str,
    buffers: Sequence[Buffer],
    *,
    tried_before: bool = False,
    progress: Progress | None = None,
) -> Receipt:
    """Send the pack called `name`, or learn that it is already accepted.

    `tried_before` says that an earlier call may have sent some or all of it.
    """
    path = route("models", model, "rounds", round, "uploads", name)
    body = Body(buffers, progress, name)
    known_offset, began = 0, time.monotonic()

    async def action(attempt: Attempt) -> Receipt:
        nonlocal known_offset
        offset = 0
        if tried_before or body.furthest:
            state = parse(await attempt.read("GET", path), UploadState)
            if state.receipt is not None:
                return state.receipt
            offset = state.offset if 0 <= state.offset <= body.size else 0
            # Socket buffers take bytes long before a node does, so this can advance while `furthest` cannot.
            attempt.touch(advanced=offset > known_offset)
            known_offset = max(known_offset, offset)
        query = f"offset={offset}&waited={time.monotonic() - began:.3f}"
        return parse(await body.put(attempt, f"{path}?{query}", offset), Receipt)

    unsure = tried_before

    async def judged(attempt: Attempt) -> Receipt:
        nonlocal unsure
        unsure = unsure or body.furthest == body.size  # An upload that was never sent whole cannot have counted.
        try:
            return await action(attempt)
        except Refused as refusal:
            raise (in_doubt(refusal) if unsure else refusal) from None

    return await transport.call(judged, hold_s=HOLD_S)
