"""When each site can train again. A synthetic site only holds the bytes, so it is charged what real ones needed."""

import math
from collections.abc import Sequence

from exactmerge.bench.load.links import SiteLink
from exactmerge.bench.records import Pull, SiteRun


def held_at(run: SiteRun) -> float:
    """A site whose link was lifted counts as if it had not been."""
    download = run.done("download")
    if download is None:
        return math.inf
    if run.link and run.link.rare:
        return max(download.ended, download.began + run.link.download_s(run.received_bytes))
    return download.ended


def _mbit(link: SiteLink | None) -> float:
    return link.down_mbit if link else 0.0


def ready_at(run: SiteRun, pulls: Sequence[Pull]) -> float:
    """A site decodes while it downloads, so what is left after the last byte depends on its link.

    Of the real sites whose links are most like its own, it is charged the longest such time. Its bytes may have come
    faster than cores could follow, so it is also never ready before the first of them.
    """
    for pull in pulls:
        if pull.run and pull.run.site == run.site:
            return pull.ended
    gaps = [abs(_mbit(pull.link) - _mbit(run.link)) for pull in pulls]
    alike = [pull for pull, gap in zip(pulls, gaps, strict=True) if gap == min(gaps)]
    return max(held_at(run) + max(pull.ended - pull.last_byte_at for pull in alike), min(pull.ended for pull in alike))
