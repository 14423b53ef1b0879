"""Cases of making a shard that a cluster seldom meets."""

import numpy as np

from exactmerge.arithmetic.head import first_head
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec.shard import head_piece, residual_of
from exactmerge.formats import bundle
from exactmerge.formats.manifest import EMPTY, KINDS, Against
from exactmerge.server.merger.packing import CodedTile, Parent, pack
from exactmerge.server.merger.results import Earlier, RecordedHead, make
from tests.formats.common.shards import layout_of

PARENT = Parent(EMPTY, EMPTY, False)


def test_a_rollback_that_has_given_up_its_head_keeps_the_weights():
    shard, random = layout_of((192, 40)).sharded(64 * 40).shards[2], np.random.default_rng(0)
    (tile,) = shard.tiles
    head = Head(random.normal(0, 0.01, (192, 40)).astype(BFLOAT16), first_head(192, 40, 40, 0).a)
    residual, original = random.normal(0, 1e-3, tile.shape), random.normal(0, 0.02, tile.shape).astype(BFLOAT16)
    pieces = {"head": head_piece([head]), "residual": residual.tobytes()}
    earlier = Earlier(shard, 5, 2, PARENT, (1.0,), original.tobytes(), pieces, {})
    made = make(earlier, None, RecordedHead(Head(np.zeros_like(head.b), head.a), Against(0, "zero"), PARENT))
    found = residual_of(made.parts[KINDS.index("residual")], tile)
    assert np.abs(found - residual - head.b[tile.slice].astype("f8") @ head.a.astype("f8")).max() < 1e-16
    assert made.result.against == Against(0, "zero")


def test_a_group_in_which_one_tile_has_new_steps_still_sends_the_others_patches():
    pieces = [{"grid": b"first", "patch": b"p"}, {"grid": b"second"}, {}]
    made = pack([], [CodedTile(np.zeros((1, 1)), each, "", 0.0, 0.0, False) for each in pieces], PARENT)
    steps = bundle.split_steps(made.parts[KINDS.index("patch")], 3)
    assert made.result.update == ("patch",)
    assert [tuple(map(bytes, step)) for step in steps] == [(b"p", b""), (b"", b"second"), (b"", b"")]
