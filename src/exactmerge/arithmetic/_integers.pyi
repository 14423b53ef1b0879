from exactmerge.arithmetic.types import Array

IS_AVAILABLE: int  # The best kernel: 1 with AVX2, 2 with AVX-512 VNNI, 3 with AMX. At 0 nothing else may be called.
Side = tuple[Array, int, int, int]  # the stack, a component's length, and the first and the count of its positions

def use(kernel: int, /) -> None:
    """Switch kernels, to compare them. They give the same bytes."""

def can_halve() -> bool: ...
def gains_by_pairs() -> bool: ...
def multiply(
    b: Side, a: Side, group: tuple[Array, Array, float, bool], total: Array, keep: bool, in_pairs: bool = False, /
) -> None:
    """`total` has these rows alone, and all of the columns. `in_pairs` changes only the speed, and only with VNNI."""

def add_sums(
    values: Array,
    length: int,
    places: Array,
    weights: Array,
    drift: Array,
    probes: Array,
    projections: Array,
    is_left: bool,
    /,
) -> None: ...
