"""Learns the age of a round that opened before this node started. rounds/ages.py says what to believe."""

from exactmerge.rounds.ages import Reckoning
from exactmerge.server import host
from exactmerge.server.store.blobs import Store

ASK_AGAIN_S = 2.0


async def learn_age(store: Store, name: str) -> None:
    """Each node is asked until it has answered once."""
    mirror, signals = store.mirror, store.mirror.signals(name)
    model, age = mirror.view.model(name), mirror.age(name)
    if age.is_whole or model.deadline is None:
        return await signals.milestone.wait(None)
    asked = mirror.view.live - {store.node, *age.heard}
    for node, told in (await store.peers.ask_all("GET", f"age/{name}", Reckoning, asked)).items():
        age.hear(host.now(), node, told)
        signals.changed.fire()
    await signals.milestone.wait(ASK_AGAIN_S)
