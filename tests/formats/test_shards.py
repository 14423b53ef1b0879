"""How layouts are cut and grouped, and the bundles that groups are stored and sent in."""

import random
import time

import pytest
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.errors import Damaged, Refused
from exactmerge.formats import bundle, upload
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.shards import GROUP_MATRICES, LEAST_SHARDS
from tests.formats.common.shards import layout_of
from tests.ops.tools import fresh_factors


def test_a_layout_of_an_earlier_release_has_one_shard_and_tile_for_each_matrix_with_its_number():
    text = encode(layout_of((32768, 32768), (1, 1), (1, 1))).partition(b',"tile_weights"')[0] + b"}"
    layout = decode(text, Layout, "the layout")
    found = [(one.number, list(one.heads), [tile.number for tile in one.tiles], one.part) for one in layout.shards]
    assert found == [(n, [n], [n], n + 1) for n in range(3)]


def test_the_shards_of_a_stored_layout_never_change():
    layout = layout_of((21504, 5376), (4096, 4096), (1024, 4096), (1024, 4096), (4096, 5376)).sharded(None, 1 << 24)
    assert [(list(one.heads), [tile.rows.stop for tile in one.tiles], one.part) for one in layout.shards] == [
        ([0], [], 1),
        *(([], [3072 * n], 1) for n in range(1, 8)),
        ([1], [4096], 2),
        ([2, 3], [1024, 1024], 3),
        ([4], [], 4),
        ([], [2048], 4),
        ([], [4096], 4),
    ]


@pytest.mark.parametrize("seed", range(20))
def test_every_row_and_head_is_in_exactly_one_shard_of_about_the_size_asked_for(seed):
    rng = random.Random(seed)
    shapes = [(int(2 ** rng.uniform(0, 13)), int(2 ** rng.uniform(0, 8))) for _ in range(50)]
    size = int(2 ** rng.uniform(7, 18))
    layout = layout_of(*shapes, dtypes=("BF16", "BF16", "BF16", "F32")).sharded(size, 4 * size)
    assert [matrix for shard in layout.shards for matrix in shard.heads] == list(range(50))
    assert [tile.number for tile in layout.tiles] == list(range(len(layout.tiles)))
    for matrix, (rows, _) in enumerate(shapes):
        assert [row for tile in layout.tiles_of(matrix) for row in tile.rows] == list(range(rows))
    for shard in layout.shards:
        assert shard.weights < 2 * size + shard.shapes[0].columns
        assert all(tile.rows and tile.shard == shard.number for tile in shard.tiles)
        assert len({shape.dtype for shape in shard.shapes}) == 1
        assert layout.parts[shard.part - 1] == shard.matrices


def test_grouping_leaves_a_small_model_enough_shards_and_no_group_too_many_matrices():
    assert len(layout_of(*[(64, 64)] * 24).sharded().shards) == 24
    assert len(layout_of(*[(32, 32)] * 4096).sharded().shards) == LEAST_SHARDS
    assert max(map(len, layout_of(*[(8, 8)] * limits.MATRICES).sharded().parts)) == GROUP_MATRICES


def test_a_group_of_thin_matrices_has_no_more_rows_and_columns_than_one_large_matrix():
    layout = layout_of(*[(8, 4096)] * 256).sharded(None, 1 << 24)
    assert max(map(len, layout.parts)) * (8 + 4096) <= 8192 + 28672


def test_a_mixture_of_experts_costs_no_chunk_for_each_tensor():
    layout = layout_of(*[(768, 2048)] * 18_624, fixed=[4096] * 10_000).sharded()
    layout.check()
    assert len(layout.chunks()) < 2000
    assert sum(chunk.size for chunk in layout.chunks()) == sum(tensor.size for tensor in layout.tensors)
    stamp = Stamp("id", 1, "manifest", 8, tuple(random.Random(0).sample(range(18_624), 9000)))
    assert Stamp.parse(stamp.text()) == stamp


def test_too_many_shards_are_refused_before_they_are_made():
    began = time.process_time()
    with pytest.raises(Refused, match="over 65536 shards"):
        layout_of(*[(1 << 24, 1)] * 100).sharded(1).check()
    assert time.process_time() - began < 5
    with pytest.raises(Refused, match="must state format 2"):
        replace(layout_of((8, 8)), tile_weights=8).check()


@pytest.mark.parametrize("items", [[b"one"], [b""], [b"", b""], [b"a", b"", b"bcd"], []])
def test_a_bundle_gives_its_items_back(items):
    joined = bundle.join(items)
    assert list(map(bytes, bundle.split(joined, len(items)))) == items
    assert joined == b"".join(items) or (len(items) > 1 and any(items))


def test_a_bundle_that_does_not_match_its_index_is_damaged():
    joined = bundle.join([b"a", b"bcd"])
    for wrong in (joined[:-1], joined + b"x", joined[:5], b"\xff" * 20):
        with pytest.raises(Damaged):
            bundle.split(wrong, 2)


def test_a_groups_patch_brings_whole_only_the_items_that_have_none():
    steps = bundle.split_steps(bundle.join_steps([b"p", b"", b""], [b"A", b"B", b""]), 3)
    assert [tuple(map(bytes, step)) for step in steps] == [(b"p", b""), (b"", b"B"), (b"", b"")]
    assert bundle.join_steps([b"", b""], [b"A", b"B"]) == b""
    assert bundle.joint_hash(["a", ""]) != bundle.joint_hash(["", "a"])


def test_a_grouped_upload_has_the_records_and_the_adapters_name_of_an_ungrouped_one():
    layout = layout_of((8, 8), (8, 8), (8, 8), (64, 8)).sharded(200, 200)
    records, cover = fresh_factors(layout), upload.Cover("a", 0, "manifest", 1, True)
    records[1] = None
    header, buffers = upload.upload_buffers(cover, records, layout=layout)
    upload.check_sizes(header, layout)
    text, *parts = header.split(b"".join(buffers[1:]), range(3))
    found = upload.records_in(parts[0], layout, 1) | upload.records_in(parts[1], layout, 2)
    assert list(map(bytes, found.values())) == [b"".join(upload.record_buffers(record)) for record in records]
    ungrouped = upload.upload_buffers(cover, records)[0]
    assert upload.factors_digest(header, decode(text, upload.Cover, "")) == upload.factors_digest(ungrouped, cover)
    with pytest.raises(Refused, match="4 matrices, in 2 parts"):
        upload.check_sizes(ungrouped, layout)
    with pytest.raises(Refused, match="part 1 of the upload is malformed"):
        upload.records_in(parts[0][:-1], layout, 1)
