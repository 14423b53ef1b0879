"""Finds objects to which a model has no reference, such as its wrappers."""

import gc
from collections.abc import Iterator
from functools import partial
from itertools import chain, compress, starmap
from typing import TypeVar

T = TypeVar("T")


def instances_of(kind: type[T]) -> list[T]:
    return list(_scan(kind))


def _scan(kind: type[T]) -> Iterator[T]:
    """No bytecode may run while the list of all objects exists, so that no other thread does.

    That list holds the tuples which they are building, and finishing one then raises SystemError.
    """
    objects: list[T] = []
    fill, clear = map(objects.extend, starmap(gc.get_objects, [()])), starmap(objects.clear, [()])
    found = compress(objects, map(partial(type.__subclasscheck__, kind), map(type, objects)))
    return chain(filter(None, fill), found, filter(None, clear))
