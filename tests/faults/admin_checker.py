"""Holds a record against what the admins did.

A change takes effect at some moment of its call, or never if it was refused. One whose outcome is unknown may take
effect later too, but not after a later change of the same subject is done.
"""

import math
from collections.abc import Iterator
from itertools import pairwise

from tests.faults.record import Change, Record, Saved, Violation


def check(record: Record) -> Iterator[Violation]:
    yield from _readings(record)
    yield from _set_aside(record)
    for number in range(1, len(record.versions)):
        yield from _version(record, number)
    yield from _backups(record)
    yield from _restores(record)


def tried(record: Record, *subject: object) -> list[Change]:
    return [change for change in record.changes if change.subject == subject and change.outcome != "refused"]


def possible(record: Record, subject: tuple, start: float, end: float) -> list:
    """The values that the subject may have had at some time in that span."""
    first = {"min_sites": record.min_sites, "hold": False}.get(subject[0])
    changes = [Change(subject, first, -math.inf, -math.inf, "done"), *tried(record, *subject)]
    done = [change for change in changes if change.outcome == "done" and change.end <= start]
    last = max(done, key=lambda change: change.start)
    # On virtual time, one call begins at the very moment that the one before it ends.
    return [change.value for change in changes if change is last or (change.start <= end and change.end > last.start)]


def may_be_set_aside(record: Record, site: str, round: int, by: float = math.inf) -> bool:
    excluded = any(site in change.value and change.start <= by for change in tried(record, "exclude", round))
    discarded = any(change.value[1] and change.start <= by for change in tried(record, "restores", round))
    is_merged = round < len(record.versions) and record.versions[round].manifest.restores is None
    return excluded or (discarded and not is_merged) or (site, round) in record.drops


def _readings(record: Record) -> Iterator[Violation]:
    for reading in record.readings:
        values = possible(record, reading.subject, reading.start, reading.end)
        is_untouched = reading.subject[0] == "token" and not tried(record, *reading.subject)
        if is_untouched or not any((value == reading.value) == reading.holds for value in values):
            was = f"{'was' if reading.holds else 'was not'} {reading.value!r}"
            yield Violation("change out of its time", f"{reading.subject} {was} at {reading.end:.1f}, of {values}")


def _set_aside(record: Record) -> Iterator[Violation]:
    """From the moment that an admin is told that an upload is set aside, so is its site."""
    for push in record.pushes:
        if push.outcome == "done":
            round = push.receipt.round
            excluding = [change for change in tried(record, "exclude", round) if push.site in change.value]
            for change in (*excluding, *tried(record, "restores", round)):
                if change.outcome == "done" and change.end < push.start:
                    yield Violation("set aside but accepted", f"{push.receipt} at {push.end:.1f}")


def published_between(record: Record, number: int) -> tuple[float, float]:
    before = max((seen.start for seen in record.newest if seen.version < number), default=0.0)
    return before, min((seen.end for seen in record.newest if seen.version >= number), default=math.inf)


def _version(record: Record, number: int) -> Iterator[Violation]:
    version, span = record.versions[number], published_between(record, number)
    restores = [value and value[0] for value in possible(record, ("restores", number), math.inf, math.inf)]
    if version.manifest.restores not in restores:
        yield Violation(
            "change out of its time", f"version {number} restores {version.manifest.restores}, of {restores}"
        )
    if version.manifest.restores is not None:
        if version.counted:
            yield Violation("set aside but counted", f"version {number} is a rollback and counts uploads")
        return
    counted, dropped = ({receipt.site for receipt in receipts} for receipts in (version.counted, version.dropped))
    exclusions = tried(record, "exclude", number)
    for change in exclusions:
        if change.outcome == "done" and not change.value <= dropped:
            yield Violation("set aside but counted", f"version {number} is not without {sorted(change.value)}")
    whole = {site for change in exclusions if change.value <= dropped for site in change.value}
    if half := [site for site in dropped - whole if (site, number) not in record.drops and exclusions]:
        yield Violation("half excluded", f"version {number} is without {half}, but not the others of that exclusion")
    for receipt in version.counted:
        if all(cap and cap < receipt.examples for cap in possible(record, ("cap", receipt.site), *span)):
            yield Violation("over its cap", f"{receipt} counts")
    least = min(possible(record, ("min_sites",), published_between(record, number - 1)[0], span[1]))
    uploads = [upload for upload in record.uploads if upload.round == number]
    claims = {(receipt.site, receipt.examples) for receipt in version.counted}
    changers = [sum(m in u.delta for u in uploads if (u.site, u.examples) in claims) for m in record.base]
    if len(counted) < least or any(0 < count < least for count in changers):
        yield Violation("too few sites", f"version {number} has {len(counted)}, and by matrix {changers}")
    approvals = [change for change in tried(record, "approve", number) if change.value in (None, version.digest)]
    if all(possible(record, ("hold",), *span)) and not any(change.start < span[1] for change in approvals):
        yield Violation("held but seen", f"version {number} was seen at {span[1]:.1f}, before any approval of it")
    for change in tried(record, "approve", number):
        if change.outcome == "done" and change not in approvals:
            yield Violation("another merge approved", f"version {number} is not {change.value}")


def _lacks(was: Saved, now: Saved | None) -> str | None:
    if now is None or now.version < was.version or (now.version == was.version and now.manifest != was.manifest):
        return f"version {was.version}"
    lost = [site for site, _ in was.uploads - now.uploads if site not in now.set_aside]
    return f"the uploads of {lost}" if lost and now.version == was.version else None


def _backups(record: Record) -> Iterator[Violation]:
    for folder in {backup.folder for backup in record.backups}:
        for older, newer in pairwise(backup for backup in record.backups if backup.folder == folder):
            for id in (id for id, held in older.snapshots.items() if newer.snapshots.get(id) != held):
                yield Violation("backup went back", f"at {newer.start:.1f} it lost or changed snapshot {id}")
            for id, was in older.models.items() if older.history == newer.history else ():
                if lacks := _lacks(was, newer.models.get(id)):
                    yield Violation("backup went back", f"at {newer.start:.1f} it lost {lacks} of {was.name}")
    name = record.versions[0].manifest.model if record.versions else None
    for backup in record.backups:
        if backup.outcome == "done" and name:
            saved = next((saved for saved in backup.models.values() if saved.name == name), None)
            seen = max((seen.version for seen in record.newest if seen.end < backup.start), default=0)
            if saved is None or saved.version < seen:
                yield Violation("backup incomplete", f"at {backup.start:.1f} it lacks version {seen}")
                continue
            if saved.version < len(record.versions) and saved.manifest != record.versions[saved.version].digest:
                yield Violation("two histories", f"the backup at {backup.start:.1f} has another {saved.version}")
            for receipt in (push.receipt for push in record.pushes if push.receipt and push.end < backup.start):
                is_due = receipt.round > saved.version and receipt.site not in saved.set_aside | saved.lost
                if is_due and (receipt.site, receipt.upload) not in saved.uploads:
                    yield Violation("backup incomplete", f"at {backup.start:.1f} it lacks {receipt}")


def _restores(record: Record) -> Iterator[Violation]:
    for restore in record.restores:
        if lacks := _lacks(restore.saved, restore.found):
            yield Violation("not restored", f"{restore.saved.name} lacks {lacks}")
        elif restore.found.version != restore.saved.version:
            yield Violation("not restored", f"{restore.saved.name} came back at version {restore.found.version}")
    manifests: dict[tuple, str] = {}
    for pull in record.pulled:
        if manifests.setdefault((pull.model_id, pull.folder, pull.version), pull.manifest) != pull.manifest:
            yield Violation("version reused", f"{pull.folder} got other bytes as version {pull.version}")
