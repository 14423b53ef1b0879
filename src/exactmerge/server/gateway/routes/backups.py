"""The routes that `exactmerge backup` and `exactmerge restore` use."""

from collections.abc import Mapping
from functools import partial
from typing import Annotated, TypeVar

from aiohttp import web
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.errors import Refused
from exactmerge.formats.api import Action
from exactmerge.formats.documents import decode
from exactmerge.formats.names import check_name
from exactmerge.formats.people import AdminStatus
from exactmerge.rounds import folding
from exactmerge.rounds.archive import backup
from exactmerge.rounds.archive.backup import Backup, SavedBlob, SavedFold, SavedModel
from exactmerge.rounds.identity import expiry, people
from exactmerge.rounds.reports import status
from exactmerge.rounds.state import audit_log
from exactmerge.rounds.state.facts import Placed
from exactmerge.server import host
from exactmerge.server.gateway import access_log, renewing
from exactmerge.server.gateway.admin_changes import NAMES, ChangeQuery, about, change
from exactmerge.server.gateway.call import BYTES, Access, Call, Number, Routes
from exactmerge.server.gateway.routes.internal import KindQuery, blob_in_path
from exactmerge.server.store import intake
from exactmerge.server.store.care import log_compaction
from exactmerge.server.store.intake import Source

T = TypeVar("T")

RESTORE = "/v1/restore/models"
FACTS_BYTES = 2048 * limits.MIB  # all that a ledger holds by default, so that no backup is too large to restore

routes = Routes()


class BackupQuery(Struct):
    look: bool = False  # The caller will store no snapshot, and the log is to say so.


def _check_client(headers: Mapping[str, str]) -> None:
    """Releases before 0.7.0 would fail at the policy's new fields. They sent aiohttp's name, but not its encodings."""
    if headers.get("User-Agent", "").startswith("Python/") and headers.get("Accept-Encoding") == "identity":
        raise Refused("a release before 0.7.0 cannot read this cluster's snapshots; upgrade exactmerge", "upgrade")


@routes.add("GET", "/v1/backup", Access.AUDITOR | Access.OWNER, query=BackupQuery, answer=Backup)
async def snapshot(call: Call) -> Backup:
    """Every model's facts as of one revision of the ledger, and the blobs that they need.

    Only an auditor's lists uploads, and none that are sealed.
    """
    _check_client(call.request.headers)
    now = host.wall()
    what = (
        ("read_facts", "of all models") if call.query(BackupQuery).look else ("backup", f"snapshot {backup.stamp(now)}")
    )
    await call.services.mirror.transact(lambda _: audit_log.adding([Action(now, *what)]))
    return backup.snapshot(call.services.view, now, with_uploads=call.role == "auditor")


@routes.add("GET", "/v1/backup/folds/{model}/{version}", Access.AUDITOR | Access.OWNER, answer=SavedFold)
async def fold_of_a_snapshot(call: Call) -> SavedFold:
    """A version that a snapshot has as `unfolded`. Only with its fold, once that has ended, can it be restored."""
    await call.services.mirror.sync()
    view, number = call.services.view, call.number("version")
    model = view.model(call.path("model"), unfinished=True)
    version, pieces = model.kept(number), backup.pieces_of(view, model, number)
    if version.unfolded:
        call.services.hurry_fold(model)
    return SavedFold(version, pieces, folding.left(view, model), status.fold_lacks(view, model))


@routes.add("GET", "/v1/backup/blobs/{blob}", Access.AUDITOR | Access.OWNER, answer=BYTES, current=False)
async def read_blob(call: Call) -> web.StreamResponse:
    """One whole blob, named MODELID.ROUND.HASH, from any good copy."""
    services, blob = call.services, blob_in_path(call)

    def locate(_: object) -> None:
        if blob not in services.view.blobs:
            raise Refused(f"blob {blob} is not kept", "not_found")

    services.check_serving()
    await services.mirror.check(locate)
    model = next((model for model in services.view.models.values() if model.id == blob.model_id), None)
    if model and services.view.blobs[blob].kind == "upload":
        await access_log.release_uploads(call, model, [blob], "backup_uploads")
    elif model:
        await services.audit_writer.log_read(
            call.actor, "backup_versions", f"{model.name}: id {blob.model_id}", {None: ""}
        )
    header, _ = await services.store.reader.read_with_header(blob, [])
    runs = list(intake.runs_of_parts(header, 0))
    largest = max(header.offsets[run.stop] - header.offsets[run.start] for run in runs)
    async with services.bulk.claim(2 * largest, limits.QUEUE_S):
        response = await call.start(header.total_size, Cache_Control="no-store")
        await call.write(header.raw)
        for run in runs:
            for data in await services.store.reader.read(blob, run):
                await call.write(data)
    return response


Id = Annotated[str, Meta(pattern=r"^[0-9a-f-]{1,64}\Z")]


class StoredSnapshot(Struct):
    time: float
    snapshot: Id | None = None
    place: Id | None = None  # a digest that stands for the backup
    lost: Id | None = None  # the last snapshot that was stored there, if it is gone without a prune
    follows: Id | None = None  # the last one there, as the cluster had it when this one was taken


@routes.add("POST", "/v1/backup/done", Access.AUDITOR | Access.OWNER, body=StoredSnapshot)
async def note_backup(call: Call) -> None:
    """Say that a snapshot is stored with all its versions, so that its age is measured and its loss is noticed."""
    now, stored, mirror = await call.services.clock.best_guess(), await call.json(StoredSnapshot), call.services.mirror
    await mirror.transact(partial(backup.note_stored, taken_at=min(stored.time, now), now=now))
    if (place := stored.place) and (name := stored.snapshot):
        await mirror.transact(lambda view: backup.note_last(view, place, name, stored.lost, now, stored.follows))


async def _facts(call: Call, kind: type[T]) -> T:
    data = await Source(call.body()).read(call.length(FACTS_BYTES))
    if call.check_access:  # The token may have ended while the body came.
        call.check_access()
    return decode(data, kind, "the backup")


@routes.add("POST", RESTORE, Access.OWNER, query=ChangeQuery, body=SavedModel, answer=list[SavedBlob])
async def begin_restore(call: Call) -> list[SavedBlob]:
    """Begin or resume the restore of one model. Answers with the blobs that are still to be sent."""
    saved = await _facts(call, SavedModel)
    saved.check()
    await change(call, about(NAMES, saved.name), partial(backup.begin, saved=saved), saved.id)
    return backup.missing(call.services.view, saved)


@routes.add("PUT", RESTORE + "/{model}/blobs/{blob}", Access.OWNER, query=KindQuery, body=BYTES)
async def restore_blob(call: Call) -> None:
    """One of those blobs. It is checked against its name and made durable."""
    store, name, blob, kind = call.services.store, call.path("model"), blob_in_path(call), call.query(KindQuery).kind
    begun = backup.restoring(call.services.view, name, blob.model_id)
    store.writer.check_quorum()
    arriving = await store.writer.begin(blob, call.length(limits.MODEL_BYTES), "version")
    await store.writer.take_in(arriving, Source(call.body()))
    holders = {
        store.node: store.holdings.incarnation,
        **await store.writer.copy_out(blob, arriving.size, "version", arriving.follow),
    }
    placed = Placed(blob, arriving.size, holders)
    await store.mirror.transact(lambda view: backup.add_blob(view, name, begun, placed, kind))


class FinishQuery(Struct):
    accept_exposure: bool = False  # The round that comes back is then not held.


@routes.add("POST", RESTORE + "/finish", Access.OWNER, query=FinishQuery, body=SavedModel)
async def finish_restore(call: Call) -> None:
    """Write the model's facts. Only then can sites use it."""
    saved, mirror = await _facts(call, SavedModel), call.services.mirror
    accepts = call.query(FinishQuery).accept_exposure
    saved.check()
    if backup.is_restored(mirror.view, saved):
        return
    # With many sites that takes seconds, which would cost the node its lease.
    finishing = await call.services.reporter.read(partial(backup.Finishing, saved=saved, now=host.wall()))
    for step in finishing.steps:
        await mirror.transact(step)
    if lifetime_s := expiry.lifetime_of(mirror.view, saved.id):
        await renewing.heed_other_signatures(call.services, lifetime_s)
    await mirror.transact(lambda view: finishing.end(view, host.wall(), accepts))


class LinesQuery(Struct):
    after: Number | None = None  # the caller has found none of these lines up to this one
    file: Number | None = None  # the round of a file of the log: they replace lines that it has lost, by number


@routes.add("POST", "/v1/restore/log", Access.OWNER, query=LinesQuery, body=list[Action])
async def restore_log(call: Call) -> None:
    """Add a backup's lines to the admin log. With `file`, those that it has lost and the list lacks are given up."""
    asked, log = call.query(LinesQuery), await _facts(call, list[Action])
    if asked.file is None:
        for lines in backup.batches_of_lines(log):
            adding = partial(backup.add_lines, lines=lines, now=host.wall(), after=asked.after)
            await call.services.mirror.transact(adding)
        return
    if log:
        note = Action(host.wall(), "fill_log", f"{len(log)} lost lines are offered from a backup")
        await call.services.mirror.transact(lambda _: audit_log.adding([note]))
    await log_compaction.fill_lost_lines(
        call.services.store, asked.file, {line.number: line for line in log}, asked.after
    )


@routes.add("POST", "/v1/restore/admins", Access.OWNER, body=list[AdminStatus])
async def restore_admins(call: Call) -> None:
    """Add a backup's admins, without their tokens."""
    for saved in await _facts(call, list[AdminStatus]):
        check_name(saved.name, "admin")
        await call.services.mirror.transact(partial(people.restore, saved=saved, now=host.wall()))
