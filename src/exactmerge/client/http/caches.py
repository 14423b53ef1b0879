"""Gets past a cache whose copy of a file is damaged or cut short."""

import secrets
from collections.abc import Iterator
from contextlib import contextmanager

import aiohttp

from exactmerge import limits
from exactmerge.client.http.attempt import UNCONNECTED, Attempt, Postponed
from exactmerge.errors import Damaged, Unavailable


def with_option(path: str, option: str) -> str:
    return f"{path}{'&' if '?' in path else '?'}{option}"


class CachedPath:
    """Of an immutable file, over all attempts of one request."""

    def __init__(self, path: str) -> None:
        self._shared = self._asked = path

    @contextmanager
    def tried_by(self, attempt: Attempt) -> Iterator[str]:
        """The path to ask for. A short copy shows as a cut or as silence, and always at the same byte."""
        try:
            yield self._asked
        except Damaged:
            self._pass_caches()
            raise
        except (Postponed, *UNCONNECTED):
            raise
        except (Unavailable, aiohttp.ClientError, OSError):
            if attempt.silent_s > limits.IDLE_S / 2:  # A second such wait would outlast the patience.
                attempt.touch(advanced=self._asked == self._shared)
                self._pass_caches()
            elif not (attempt.advanced or attempt.may_move):  # A move may be from a cache that is still fetching.
                self._pass_caches()
            raise

    def _pass_caches(self) -> None:
        self._asked = with_option(self._shared, f"fresh={secrets.token_hex(8)}")
