"""Holds against the record each reason that the cluster gave for not doing its job. None is taken on its word."""

import math
from collections import defaultdict
from collections.abc import Iterator
from functools import cache, partial

from tests.faults.admin_checker import may_be_set_aside, possible, published_between, tried
from tests.faults.record import Push, Record, Standing, Upload, Violation

SETTLE_S = 10.0  # after a healing, for which a node may still be thought dead


def check(record: Record) -> Iterator[Violation]:
    yield from _refusals(record)
    yield from _obstacles(record)
    yield from _unknown_outcomes(record)
    yield from _backups(record)


def _accepted(record: Record, round: int) -> list[Upload]:
    """Those in the round's receipts. Until these are read, all that were made for it."""
    made = [upload for upload in record.uploads if upload.round == round]
    if round >= len(record.versions):
        return made
    version = record.versions[round]
    claims = {(receipt.site, receipt.examples) for receipt in (*version.counted, *version.dropped)}
    return [upload for upload in made if (upload.site, upload.examples) in claims]


def closed_after(record: Record, round: int) -> float:
    """A time at which the round cannot have been closed yet. A closed round never opens again."""
    times = [standing.start for standing in record.standings if standing.round == round and standing.open]
    if round < len(record.versions):
        times += [upload.time for upload in _accepted(record, round)]
    if record.closes is not None:
        asked = [change.start for change in tried(record, "restores", round)]
        times.append(min([*asked, record.closes.get(round, math.inf)]))
    return max(times, default=-math.inf)


def released_after(record: Record, number: int) -> float:
    """A time at which nobody had yet asked for all that this version needs to be published."""
    needed = []
    if record.versions[number].manifest.restores is not None:
        needed = tried(record, "restores", number)
    elif all(possible(record, ("hold",), *published_between(record, number))):
        needed = tried(record, "approve", number)
    return max(closed_after(record, number), min((change.start for change in needed), default=-math.inf))


def _refusals(record: Record) -> Iterator[Violation]:
    uploads = {(upload.site, upload.examples): upload for upload in record.uploads}
    closed, accepted = cache(partial(closed_after, record)), cache(partial(_accepted, record))

    def is_fair(push: Push, upload: Upload) -> bool:
        round = upload.round
        match push.code:
            case "round_closed":
                return closed(round) <= push.end
            case "duplicate":
                others = (other for other in accepted(round) if other.site == push.site and other is not upload)
                return any(other.time <= push.end for other in others)
            case "set_aside":
                dropped = record.versions[round].dropped if round < len(record.versions) else None
                is_listed = dropped is None or any(receipt.site == push.site for receipt in dropped)
                return is_listed and may_be_set_aside(record, push.site, round, push.end)
            case "invalid":
                return _may_be_over_its_cap(record, upload, upload.time, push.end)
            case "refused_before":
                tokens = possible(record, ("token", push.site), upload.time, push.end)
                return len(tokens) > 1 or _may_be_over_its_cap(record, upload, upload.time, push.end)
        return True  # Any other is an unexpected error, or a reading of the site's token.

    for push in record.pushes:
        if push.outcome == "refused" and not is_fair(push, uploads[push.site, push.examples]):
            yield Violation("unfair refusal", f"{push}")


def _may_be_over_its_cap(record: Record, upload: Upload, start: float, end: float) -> bool:
    return any(cap and cap < upload.examples for cap in possible(record, ("cap", upload.site), start, end))


def _obstacles(record: Record) -> Iterator[Violation]:
    """The workload discards a round that an obstacle holds up, so a false one would cost uploads and pass."""
    acknowledged = defaultdict(lambda: math.inf)
    for push in record.pushes:
        if push.outcome == "done":
            acknowledged[push.site, push.examples] = min(push.end, acknowledged[push.site, push.examples])
    accepted = cache(partial(_accepted, record))

    def may_hold(standing: Standing, code: str) -> bool:
        round, start, end = standing.round, standing.start, standing.end
        most = [upload for upload in accepted(round) if upload.time <= end]
        known = [upload for upload in most if acknowledged[upload.site, upload.examples] < start]
        fewest = [upload for upload in known if not may_be_set_aside(record, upload.site, round, end)]
        least = max(possible(record, ("min_sites",), start, end))
        match code:
            case "too_few_sites":
                return len(fewest) < least
            case "exposed_update":
                mixed = (module for module in record.base if len({module in upload.delta for upload in most}) == 2)
                return any(sum(module in upload.delta for upload in fewest) < least for module in mixed)
            case "over_cap":
                return any(_may_be_over_its_cap(record, upload, start, end) for upload in most)
            case "set_aside":
                is_merged = round < len(record.versions) and record.versions[round].manifest.restores is None
                return not is_merged and any(change.start <= end for change in tried(record, "restores", round))
        return False  # No claim of this workload is large enough to dominate.

    for standing in record.standings:
        for code in standing.obstacles:
            if not may_hold(standing, code):
                yield Violation("false obstacle", f"{code} in round {standing.round} at {standing.end:.1f}")


def _unknown_outcomes(record: Record) -> Iterator[Violation]:
    rounds = {(upload.site, upload.examples): upload.round for upload in record.uploads}
    for push in record.pushes:
        if push.code == "forgotten":
            expiring = rounds[push.site, push.examples] - 1 + record.keep_versions  # the version that it began from
            if closed_after(record, expiring) > push.end or not _may_exist(record, expiring):
                yield Violation("forgotten too soon", f"{push}")
    for call in record.calls:
        if call.end < record.calm_until and call.outcome == "unknown" and call.action in ("pull", "push", "latest"):
            yield Violation("unavailable without a fault", f"{call}")


def _may_exist(record: Record, number: int) -> bool:
    return number <= max((seen.version for seen in record.newest), default=0)


def _backups(record: Record) -> Iterator[Violation]:
    """What a backup says that it need not have. One failure always leaves a live copy, so only a storm can lose one."""
    name = record.versions[0].manifest.model if record.versions else None
    for backup in (backup for backup in record.backups if backup.outcome == "done"):
        storms = [storm for storm in record.storms if storm.start <= backup.end]
        for saved in backup.models.values():
            round, is_busy = saved.version + 1, saved.name == name
            for site in saved.set_aside:
                if not (is_busy and may_be_set_aside(record, site, round, backup.end)):
                    yield Violation("backup gave up", f"at {backup.start:.1f} it has {site} as set aside in {round}")
            for site in saved.lost:
                made = (upload.time for upload in record.uploads if (upload.site, upload.round) == (site, round))
                since = min(made, default=math.inf) if is_busy else -math.inf
                if not any(since <= storm.end + SETTLE_S for storm in storms):
                    yield Violation("backup gave up", f"at {backup.start:.1f} it has {site} as lost in {round}")
