from exactmerge.arithmetic.types import Array

IS_AVAILABLE: int  # The best level: 1 with AVX2, and 2 with AVX-512 VNNI. At 0 nothing else may be called.
Classes = tuple[Array, Array, float]  # where each ends in words (int32), its size (float32), and the unit of those

def use(level: int, /) -> None:
    """Switch kernels, to compare them. They give the same bytes."""

def depths(classes: Classes, /) -> tuple[int, int]:
    """The words that `pack` takes for each row and for each column."""

def pack(
    b: Array, rows: int, a: Array, columns: int, order: Array, classes: Classes, left: Array, right: Array, /
) -> None: ...
def multiply(
    left: Array,
    right: Array,
    classes: Classes,
    rows: int,
    columns: int,
    first_row: int,
    last_row: int,
    total: Array,
    keep: bool,
    /,
) -> None: ...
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
