"""Work that no site waits for runs when there is room, or when its deadline has come."""

from enum import Enum, auto

from exactmerge.flow.constants import DEADLINE_S, IDLE_BYTES_PER_S, RETURN_S, SPARE_SHARE


class Priority(Enum):
    LATER = auto()
    BACKGROUND = auto()  # The node at the other end may say that it has no room.
    FOREGROUND = auto()


def has_room(foreground_bytes_per_s: float, peak_bytes_per_s: float, has_queue: bool) -> bool:
    return not has_queue and foreground_bytes_per_s < max(IDLE_BYTES_PER_S, SPARE_SHARE * peak_bytes_per_s)


def copy_priority(
    short_for_s: float, has_quorum: bool, holder_is_down: bool, is_calm: bool, is_draining: bool = False
) -> Priority:
    """For a blob that lacks a copy. `is_calm` says that the node has room, and that no publish is near.

    An admin waits for the copies of a node that is being drained, so they do not wait for room.
    """
    if not has_quorum or is_draining or short_for_s >= DEADLINE_S:
        return Priority.FOREGROUND
    return Priority.BACKGROUND if is_calm and (short_for_s >= RETURN_S or not holder_is_down) else Priority.LATER
