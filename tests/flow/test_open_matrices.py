"""An open bug: the memory that a model needs has no term for the number of its matrices."""

from types import SimpleNamespace

import pytest

from exactmerge.flow.memory import LEAST_BYTES, MemoryPlan
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.rounds.cluster.shard_assignment import too_small
from exactmerge.server.store.catalog import DECODED_TIMES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a model's largest shard is held against the memory")
def test_the_smallest_node_refuses_the_most_matrices_or_has_room_for_their_layout():
    """A node keeps the layout whatever its size, beside the origin and the manifests."""
    modules = (f"model.layers.{number}.q_proj" for number in range(65_536))
    matrices = tuple(Matrix(f"{module}.weight", module, "linear", "BF16", 16, 16) for module in modules)
    layout = Layout((), (), matrices, max_rank=4).sharded()
    view = SimpleNamespace(members={"node": SimpleNamespace(memory_bytes=LEAST_BYTES)})
    kept_bytes = 0 if too_small(view, layout) else DECODED_TIMES * len(encode(layout))
    assert kept_bytes <= MemoryPlan(LEAST_BYTES).documents
