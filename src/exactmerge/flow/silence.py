"""For how long a site may have seen nothing of its upload move. See journal/resuming-in-place.md."""

from exactmerge.flow.constants import BUFFERED_BYTES, UNANSWERED_S


class Silence:
    """The node's own delays since the site last had to send a byte.

    That the node reads a byte shows nothing near the end of a body, since all the rest may lie in the sockets' buffers.
    """

    def __init__(self, now: float) -> None:
        self._since = now
        self._awaited_since: float | None = None

    def end(self, now: float) -> None:
        """The site has heard from the node."""
        self._since = now

    def await_bytes(self, now: float) -> None:
        self._awaited_since = now

    def note_bytes(self, now: float, unread_bytes: int) -> None:
        self._since = now if unread_bytes > BUFFERED_BYTES else self._since + self.awaited_s(now)
        self._awaited_since = None

    def awaited_s(self, now: float) -> float:
        """For how long the node has been waiting for the site's next bytes, if it is."""
        return 0.0 if self._awaited_since is None else now - self._awaited_since

    def left_s(self, now: float) -> float:
        """Until the node must answer."""
        return self._since + self.awaited_s(now) + UNANSWERED_S - now
