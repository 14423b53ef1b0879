from exactmerge.arithmetic.types import Array
from exactmerge.formats.pack import Buffer

_Factor = tuple[Array, int, int, int, int, bool, float]

MOST_VALUES: int
COUNTS: int  # the kind of an output in int8
_Survey = tuple[_Factor, _Factor, Array, Array]  # values, start, grams, peaks
_Exact = tuple[_Factor, _Factor, Array, int]  # values, start, gram, fraction bits
_Rounded = tuple[
    _Factor, _Factor, Array, int, Array, Array | None, Array
]  # the same with a seed; waters, units, misses
Decoding = tuple[Buffer, bool, Array | None, _Factor, _Factor]  # stream, rounded, units, start, out

def use_lanes(most: int, /) -> None: ...
def survey(jobs: list[_Survey], /) -> list[int]: ...
def noises(grams: Array, rank: int, length: int, waters: Array, out: Array, /) -> None: ...
def encode(jobs: list[_Exact] | list[_Rounded], /) -> list[bytes]: ...
def decode(jobs: list[Decoding], /) -> list[bool]: ...
