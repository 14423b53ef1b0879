from exactmerge.arithmetic.types import Array

IS_AVAILABLE: int  # Nothing else may be called without it.
Classes = tuple[Array, Array, float]  # where each ends in words (int32), its size (float32), and the unit of those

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
