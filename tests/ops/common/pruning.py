"""What test_pruning.py shares with other tests."""

import threading
from itertools import count


class Memory:
    """A store with nothing but the four calls. It stops before call number `at`, until it is told to go on."""

    def __init__(self, objects, at=-1):
        self.objects, self.calls, self.at = objects, count(), at
        self.stopped, self.may_go_on = threading.Event(), threading.Event()

    def _step(self):
        if 0 <= self.at <= next(self.calls):
            self.stopped.set()
            self.may_go_on.wait()

    def put(self, name, data):
        self._step()
        self.objects[name] = bytes(data)

    def get(self, name):
        self._step()
        return self.objects.get(name)

    def list(self, area):
        self._step()
        return {
            name.removeprefix(area): len(data) for name, data in self.objects.copy().items() if name.startswith(area)
        }

    def delete(self, name):
        self._step()
        self.objects.pop(name, None)
