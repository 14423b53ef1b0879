"""What test_job.py shares with other tests."""

from types import SimpleNamespace

import numpy as np

from exactmerge.arithmetic.head import first_head
from exactmerge.codec.head import encode_head
from exactmerge.formats.manifest import Manifest, Piece, Result
from exactmerge.server.replica.mirror import Signals
from exactmerge.server.store.meter import Meters
from tests.rounds.toy import LAYOUT


class Node:
    """Stands in for the store, its mirror and the catalog."""

    def __init__(self, toy):
        self.node, self.mirror, self._toy = "a", self, toy
        self.writer, self.health, self.meters = self, self, Meters()

    def note_trouble(self, model_id, number, cause):
        """Nobody asks for a status."""

    def is_degraded(self):
        return False

    def signals(self, model):
        return Signals()

    @property
    def view(self):
        return self._toy.view()

    async def transact(self, decide, step):
        assert self._toy.commit(decide(self.view))

    async def put(self, model_id, number, parts, header):
        return self._toy.placed(header.name)

    async def layout(self, model):
        return LAYOUT

    async def origin(self, model):
        return SimpleNamespace(norms=(4.0, 4.0))

    async def heads(self, model, version, shard):
        return [first_head(4, 4, 4, 0)]

    async def manifest(self, model, version):
        return Manifest("m", version, "origin", None, (Result("blob", *[Piece(0, "")] * 4, 0.0),) * 2)

    exact = manifest

    async def folded(self, name):
        """No version has a fold."""

    async def stored(self, model, version, shard, kinds, at_hand, is_exact=True):
        pieces = {
            "head": encode_head(first_head(4, 4, 4, 0)),
            "residual": np.full((4, 4), float(version)).tobytes(),
            "base": np.ones((4, 4), np.float32).tobytes(),
        }
        return [pieces.get(kind, b"") for kind in kinds]
