"""The search for a model's wrappers harms no other thread."""

import threading
from concurrent.futures import ThreadPoolExecutor

from exactmerge.verify.trainer.instances import instances_of


class Wanted:
    pass


def test_a_thread_can_build_tuples_during_the_search():
    wanted, done = type("Derived", (Wanted,), {})(), threading.Event()

    def build():
        while not done.is_set():
            assert len(tuple(number for number in range(1000))) == 1000

    with ThreadPoolExecutor() as pool:
        building = pool.submit(build)
        try:
            assert all(instances_of(Wanted) == [wanted] for _ in range(20))
        finally:
            done.set()
        building.result()
