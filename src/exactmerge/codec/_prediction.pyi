"""Arrays are C-contiguous and aligned, with a component in each row. `old` and `new` hold bits of bfloat16."""

from exactmerge.arithmetic.types import Array

def survey(shape: tuple[int, ...], old: Array, new: Array, basis: Array, steps: Array, grids: Array, /) -> bool:
    """Fills the last three. `steps` is `new` in steps of its grids. False if a value is not finite."""

def predict(shape: tuple[int, ...], old: Array, mix: Array, misses: Array, guesses: Array, contexts: Array, /) -> bool:
    """Fills the last two. False if a value is not finite."""

def subtract(shape: tuple[int, ...], new: Array, guesses: Array, grids: Array, misses: Array, /) -> bool:
    """Fills the last. False if `restore` would not give `new` back."""

def restore(shape: tuple[int, ...], misses: Array, guesses: Array, grids: Array, new: Array, /) -> bool: ...
