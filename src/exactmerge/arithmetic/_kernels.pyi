from exactmerge.arithmetic.panels import Panels
from exactmerge.arithmetic.types import Array

PANEL_ROWS: int
PANEL_COLUMNS: int
PROBES: int
STRIP: int
LOT: int
# cells, base, kind, rows' steps and reaches, columns', scale, unit, least power, most missed
Bounding = tuple[Array, Array, int, Array, Array, float, float, float, float]
Grid = tuple[Array | None, Array | None, Array | None, bool]  # cells, row steps, column steps, centred
# panels, position, (head's b in panels, its a, its rank, NEAR), drift, probes, images, b, a, kind, rank, start rank,
# scale, weight
Stacking = tuple[
    Panels, int, tuple[Array, Array, int, float], Array, Array, Array, Array, Array, int, int, int, float, float
]
# b, a, head's b, head's a, kind, rows, columns, rank, start rank, head's rank, first rows, scale
Measuring = tuple[Array, Array, Array, Array, int, int, int, int, int, int, int, float, float]

# `narrow`, `fold` and `fold_at` raise OverflowError if they had to clip a value. `out` is complete even so.

def squares(values: Array, kind: int, count: int, /) -> float: ...
def narrow(
    values: Array, kind: int, change: Array | None, out: Array, out_kind: int, count: int, matrix: int, first: int, /
) -> None: ...
def fold(
    tail: Panels,
    spill: tuple[Panels, float],
    grid: Grid,
    base: Array,
    kind: int,
    out: Array,
    out_kind: int,
    matrix: int,
    /,
) -> None: ...
def fold_at(
    grid: Grid, positions: Array, base: Array, kind: int, out: Array, out_kind: int, matrix: int, /
) -> None: ...
def judge(
    head: Panels,
    grid: Grid,
    base: Array,
    kind: int,
    residual: Array,
    b: Array,
    a: Array,
    out_kind: int,
    least_normal: float,
    errors: Array,
    matrix: int,
    first: int,
    /,
) -> float:
    """Add each rank's squared error to `errors`, and return the squares of the merged weights' powers of two."""

def survey(
    head: Panels, original: Array, kind: int, residual: Array, least_normal: float, by_row: Array, by_column: Array, /
) -> tuple[float, float]: ...
def place(
    grid: Grid, residual: Array, old: Array | None, margin: float, matrix: int, first: int, /
) -> tuple[int, int, float, float]: ...
def bound_lots(bounding: Bounding, sums: Array, /) -> None: ...
def pick(bounding: Bounding, places: Array, sizes: Array, /) -> None: ...
def sample(
    grid: Grid,
    weights: tuple[Array, int, Array, Array],  # base, kind, head's b, its a transposed
    starts: tuple[int, float, float, int],  # kind, unit, least normal, matrix
    entries: tuple[Array, Array, Array],  # positions, residuals, bounds
    surveyed_head: bool,
    shares: Array,
    sums: Array,
    /,
) -> None: ...
def weigh(
    head: Panels,
    grid: Grid,
    weights: tuple[Array, int, Array],  # base, kind, residual
    sizes: tuple[float, float, float],  # unit, least normal, the bounds' floor
    points: Array | None,
    entries: Array,
    matrix: int,
    first: int,
    /,
) -> tuple[float, float, float, int]:
    """The sums of the squared errors of the grid, of the squared units and of the bounds, and the entries drawn."""

def add_entries(
    places: tuple[Array, Array], left: Array, right: Array, depth: int, item_bytes: int, out: Array, /
) -> None: ...
def sample_deferred(
    places: tuple[Array, Array],
    draws: Array,  # the fields of `Draw` in kernels.h, for each place
    head: tuple[Array, Array, int, int, int],  # b, a transposed, rows, columns, rank
    starts: tuple[int, float, float, int],  # kind, unit, least normal, matrix
    tail_weight: float,
    sums: Array,
    /,
) -> None:
    """For each rank, and then for the start without the spill, sets the sum of the terms and of their squares."""

def stack(jobs: list[Stacking], /) -> list[None]: ...
def multiply(panels: Panels, depth: int, first_row: int, last_row: int, total: Array, keep: bool, /) -> None: ...
def add_product(factors: Panels, total: Array, scale: float, plus: Array | None, step: float, /) -> float: ...
def instruction_sets() -> list[str]:
    """Those that this processor has. The last is the fastest, and is in use from the start."""

def has_byte_products() -> bool:
    """Whether the instruction set in use has AVX-512 VNNI."""

def use(name: str, /) -> None:
    """Switch instruction sets, to compare them."""

def measure(jobs: list[Measuring], /) -> list[tuple[float, float, float, float, float, bool]]:
    """The fields of `movement.Movement`, for each."""
