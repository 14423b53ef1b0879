"""One syndrome takes any older counts to the new ones, in little more than the entropy of their difference."""

import numpy as np
import pytest

from exactmerge.arithmetic.grid import Grid, Steps
from exactmerge.codec.syndrome import decode_syndrome, encode_history, encode_syndrome, plane_offsets, with_history
from exactmerge.errors import Damaged
from exactmerge.formats.pack import digest
from exactmerge.formats.shards import Shard, Tile
from tests.codec.samples import grids, plain


def shard_of(*shapes):
    tiles = tuple(Tile(at, 0, at, range(rows), columns) for at, (rows, columns) in enumerate(shapes))
    return Shard(0, range(0), tiles, range(len(shapes)), (), 0)


def grid_of(counts, dtype=np.int16):
    steps = Steps(1e-4, *(np.arange(side, dtype=np.int64).astype(np.int8) % 5 for side in counts.shape))
    return Grid(steps, (16 * counts).astype(dtype), centred=True)


def decoded(old, data, shard, most_bytes=1 << 40):
    """The grids, and the bytes that were read."""
    decoding, read = decode_syndrome(old, shard, most_bytes), 0
    try:
        wanted = next(decoding)
        while True:
            read += len(wanted)
            wanted = decoding.send(data[wanted.start : wanted.stop])
    except StopIteration as end:
        return end.value, read


def moves(shape, spread, seed):
    """Some rows and columns move further than others."""
    random = np.random.default_rng(seed)
    sizes = spread * np.outer(*(random.lognormal(0, 0.2, side) for side in shape))
    return np.floor(random.random(shape) + sizes * random.standard_normal(shape)).astype(int)


@pytest.mark.parametrize("spread", [0, 0.05, 0.35, 0.6, 1.5])
def test_every_length_of_absence_reads_little_more_than_its_entropy(spread):
    shape = 1000, 1024
    shard, counts, moved = shard_of(shape), moves(shape, 9, 0), moves(shape, spread, 1)
    (found,), read = decoded([grid_of(counts - moved)], encode_syndrome([grid_of(counts)], shard), shard)
    assert plain(found) == plain(grid_of(counts))
    shares = np.unique(moved, return_counts=True)[1] / moved.size
    assert 8 * read / moved.size <= 0.3 - shares @ np.log2(shares)


def test_a_group_may_gain_and_lose_grids_and_change_their_widths():
    shapes = [(100, 333), (7, 5), (200, 200), (128, 130), (90, 90)]
    shard, counts = shard_of(*shapes), [moves(shape, 0.5, seed) for seed, shape in enumerate(shapes)]
    old = [None, grid_of(counts[1]), grid_of(counts[2] + 5, np.int8), grid_of(counts[3] + 9), grid_of(counts[4] + 256)]
    new = [grid_of(counts[0], np.int8), None, grid_of(counts[2] + 6, np.int32), grid_of(counts[3] + 3, np.int8)]
    new.append(grid_of(counts[4] + 255))
    found, _ = decoded(old, encode_syndrome(new, shard), shard)
    assert [grid and plain(grid) for grid in found] == [grid and plain(grid) for grid in new]


def test_it_gives_up_at_the_header_if_the_counts_are_far_off_and_later_if_the_sums_are_damaged():
    shard, counts = shard_of(shape := (256, 300)), moves((256, 300), 2, 0)
    data, header_bytes = encode_syndrome([grid_of(counts)], shard), plane_offsets(shard)[0]
    assert len(data) == plane_offsets(shard)[-1]
    assert decoded([grid_of(moves(shape, 20, 1))], data, shard, counts.size // 2) == (None, header_bytes)
    assert decoded([grid_of(moves(shape, 2, 1))], data, shard, None) == (None, header_bytes)
    damaged = data[:header_bytes] + bytes([data[header_bytes] ^ 1]) + data[header_bytes + 1 :]
    assert decoded([grid_of(counts + moves(shape, 0.3, 1))], damaged, shard)[0] is None


def test_the_history_makes_the_grid_whole_again():
    shard, grid = shard_of((300, 256), (3, 3)), grids((300, 256), rms=5e-5, rounds=9)[-1]
    data = encode_history([grid, None], shard)
    found, nothing = with_history([grid.without_history(), None], data, shard)
    assert plain(found) == plain(grid) != plain(grid.without_history()) and nothing is None
    with pytest.raises(Damaged):
        with_history([grid.without_history(), None], data[:-1], shard)


def test_the_format_stays_as_it_is():
    """A site reads ranges of one syndrome from nodes of several releases and processors."""
    shard, mixed = shard_of((301, 256)), np.arange(301 * 256).reshape(301, 256) ** 2 % 1009
    grid = grid_of(mixed % 7 - 3)
    assert digest(encode_syndrome([grid], shard))[:16] == "4520dd996946a5ec"
    aged = Grid(grid.steps, grid.cells + (mixed % 16).astype("i2"), centred=True)
    assert digest(encode_history([aged], shard))[:16] == "bb0f45558f9d7147"
