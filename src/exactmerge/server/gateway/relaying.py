"""A caller carries the position of the node that last answered it to the next. It is signed, so no site can forge one
and stop the cluster.
"""

import hmac
from contextlib import suppress
from functools import lru_cache

from exactmerge.errors import Unavailable
from exactmerge.rounds.archive.witness import Witness
from exactmerge.rounds.state.lineage import Position
from exactmerge.server.gateway.services import Services

DIGITS = 32  # of the signature


@lru_cache(maxsize=4096)  # A crowd's words repeat, and each signing lets go of the interpreter.
def _signed(text: str, key: str) -> str:
    return f"{text},{hmac.digest(key.encode(), f'witness {text}'.encode(), 'sha256').hex()[:DIGITS]}"


def own_word(services: Services) -> str:
    view, node, (stretch, revision) = services.view, services.store.node, services.mirror.position
    joined_at = view.members[node].joined_at if node in view.members else 0.0
    return _signed(f"{view.founding.id},{stretch},{revision},{joined_at},{node}", services.peer_secret_hash)


async def heed(services: Services, word: str) -> None:
    """If the ledger lacks that position, the node has stopped serving by the time that this returns."""
    text, keys = word.rpartition(",")[0], (services.peer_secret_hash, services.other_peer_secret_hash)
    if word.isascii() and any(hmac.compare_digest(word, _signed(text, key)) for key in keys if key):
        ledger, stretch, revision, joined_at, node = text.split(",", 4)
        signer = services.view.members.get(node)
        if signer is None or signer.joined_at > float(joined_at):  # It has since left this ledger, or accepted it.
            return
        witness = Witness(ledger=ledger, position=Position(stretch, int(revision)), node=node)
        with suppress(Unavailable):  # Some routes answer without the ledger, and the others say why they cannot.
            await services.store.hearing.heed(relayed=[witness])
