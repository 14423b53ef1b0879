def have_entries(held: tuple[object, ...], /) -> bool:
    """`held` has, for each dict, itself, each key and its value in their order, and itself again."""

def have_states(held: tuple[object, ...], /) -> bool:
    """`held` has, for each object, itself, its class and its `__dict__`."""
