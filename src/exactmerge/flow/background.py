"""Work that no site waits for runs when there is room."""

from exactmerge.flow.constants import IDLE_BYTES_PER_S, SPARE_SHARE


def has_room(foreground_bytes_per_s: float, peak_bytes_per_s: float, has_queue: bool) -> bool:
    return not has_queue and foreground_bytes_per_s < max(IDLE_BYTES_PER_S, SPARE_SHARE * peak_bytes_per_s)
