"""Drops packets with nftables, inside a network namespace that the run has to itself."""

import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager

from tests.drivers.programs import Program, paused, run

HEARS_S = 0.5  # for which requests still reach the sockets of a program that is frozen
DEAF_S = 0.3  # after it thaws. A hang-up's next retransmission comes no sooner.


def drop(matches: Iterable[str]) -> list[str]:
    return [f"{match} drop" for match in matches]


class Firewall:
    """`enter` is the command that enters the namespace. `sent` and `last` are rules that always hold."""

    def __init__(self, enter: Sequence[str] = (), sent: Sequence[str] = (), last: Sequence[str] = ()) -> None:
        self._enter, self._sent, self._last = enter, sent, last
        self._received: list[list[str]] = []
        self._lock = threading.Lock()
        self._apply()

    @contextmanager
    def rules(self, received: list[str]) -> Iterator[None]:
        self._received.append(received)
        self._apply()
        yield
        self._received.remove(received)
        self._apply()

    @contextmanager
    def frozen(self, programs: Sequence[Program], matches: Iterable[str]) -> Iterator[list[Program]]:
        """As a paused VM: it wakes with requests in hand, and has not heard that their callers hung up."""
        deaf = self.rules(drop(matches))
        (timer := threading.Timer(HEARS_S, deaf.__enter__)).start()
        with paused(programs) as stopped:
            yield stopped
            timer.join()
        time.sleep(DEAF_S)
        deaf.__exit__(None, None, None)

    def _apply(self) -> None:
        with self._lock:
            received = [rule for group in self._received for rule in group]
            script = [
                "table ip faults",
                "delete table ip faults",
                "table ip faults {",
                *("chain sent {", "type filter hook output priority 0", *self._sent, "}"),
                *("chain received {", "type filter hook input priority 0", *received, *self._last, "}"),
                "}\n",
            ]
            run(*self._enter, "nft", "-f", "-", input="\n".join(script))
