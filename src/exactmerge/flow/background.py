"""Work that no site waits for runs when there is room."""

from exactmerge.flow.constants import IDLE_BYTES_PER_S, SPARE_SHARE


def is_moving(foreground_bytes_per_s: float, busy_share: float) -> bool:
    """Of a merge. Rounded uploads fill the cores long before the link, and a wait for lost data fills neither."""
    return foreground_bytes_per_s > 0 or busy_share > SPARE_SHARE


def has_room(foreground_bytes_per_s: float, peak_bytes_per_s: float, has_queue: bool) -> bool:
    return not has_queue and foreground_bytes_per_s < max(IDLE_BYTES_PER_S, SPARE_SHARE * peak_bytes_per_s)
