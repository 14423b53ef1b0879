"""When each round opened, by this node's own time of day. So no other node's clock matters after a restart."""

import math
from contextlib import suppress
from functools import partial

from exactmerge.errors import Unavailable
from exactmerge.rounds.ages import Which, is_reopened
from exactmerge.server import host
from exactmerge.server.store.blobs import Store

OPENINGS = "openings.json"
CLOCK_STEP_S = 1.0  # from which the time of day has been set


def load_openings(store: Store) -> dict[Which, float]:
    with suppress(OSError):
        return dict(store.memory.folder.load(OPENINGS, list[tuple[Which, float]]) or ())
    return {}


async def keep_openings(store: Store) -> None:
    mirror, openings = store.mirror, {}
    for name, model in mirror.view.models.items():
        if model.deadline is not None and (age := mirror.age(name)).is_whole:
            openings[age.which] = host.wall() - age.at_least_s(host.now())
        elif (which := Which.of(model.round)) in mirror.openings:
            openings[which] = mirror.openings[which]
        elif model.deadline is not None and is_reopened(mirror.view, name):
            openings[which] = host.wall()
    if any(abs(at - mirror.openings.get(which, -math.inf)) > CLOCK_STEP_S for which, at in openings.items()):
        with suppress(Unavailable):  # Until a try succeeds, the ledger's time of the opening serves.
            await store.disk.wait_for(partial(store.memory.folder.save, OPENINGS, list(openings.items())))
            mirror.openings = openings
