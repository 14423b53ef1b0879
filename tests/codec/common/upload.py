"""What test_upload.py shares with other tests."""

import numpy as np

from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.types import BFLOAT16, Factors, Head
from exactmerge.codec.upload import Draft
from exactmerge.formats.documents import decode
from exactmerge.formats.layout import Layout, Matrix
from exactmerge.formats.upload import Cover

COVER = Cover("clinic", 3, "ab" * 32, 10, True)


def uniform(shape, size, seed):
    """Exact multiples of 2^-24, the same under every release of numpy."""
    bits = np.random.PCG64(seed).random_raw(int(np.prod(shape))).reshape(shape)
    return ((bits >> np.uint64(40)).astype(np.float64) * 2.0**-23 - 1) * size


def case(rows=300, columns=200, rank=8, start_rank=8, step=2e-3, dtype=np.float32, scale=2.0, shared=0.0):
    """`shared` is how much of the change all components have in common."""
    head = Head(uniform((rows, 64), 0.01, 1).astype(BFLOAT16), uniform((64, columns), 0.1, 2).astype(BFLOAT16))
    b, a = starting_factors(Head(head.b[:, :start_rank], head.a[:start_rank]), rank, scale, 0)
    b = b + uniform(b.shape, step, 3) + uniform((rows, 1), shared * step, 4)
    a = a + uniform(a.shape, step, 5) + uniform((1, columns), shared * step, 6)
    return Factors(b.astype(np.float32).astype(dtype), a.astype(np.float32).astype(dtype), scale, start_rank), head


def layout_of(factors):
    return Layout((), (), (Matrix("w.weight", "w", "linear", "F32", len(factors.b), factors.a.shape[1]),))


def send(factors, head, tolerance=0.0, cover=COVER):
    """The cover and the record."""
    header, buffers = Draft(cover, [factors], layout_of(factors)).code(lambda _: head, tolerance)
    text, record = header.split(b"".join(buffers[1:]), [0, 1])
    return decode(text, Cover, "the cover"), record
