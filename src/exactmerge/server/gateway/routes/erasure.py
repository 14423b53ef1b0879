"""The routes for what the cluster keeps of a site."""

from dataclasses import replace
from functools import partial

from exactmerge.errors import Refused, Unavailable, unless_landed
from exactmerge.flow.constants import LOOK_S, REWORD_S
from exactmerge.formats.api import Action
from exactmerge.formats.documents import encode
from exactmerge.formats.manifest import Manifest, Receipts
from exactmerge.formats.mentions import models_with_site
from exactmerge.formats.names import check_name, check_site_name
from exactmerge.formats.people import SiteHistory
from exactmerge.rounds import admin, folding, participation
from exactmerge.rounds.archive import backup
from exactmerge.rounds.identity import erasure, erasure_requests
from exactmerge.rounds.reports import status
from exactmerge.rounds.scores import filing
from exactmerge.rounds.state import books, key_of, receipts
from exactmerge.rounds.state.books import Title
from exactmerge.rounds.state.fencing import Decide, Fence
from exactmerge.rounds.state.ledger import Guard, Transaction, joined
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.gateway.admin_changes import SITES, ChangeQuery, about, carry_out, fence_of
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes
from exactmerge.server.store.blobs import Store
from exactmerge.server.store.care import log_compaction
from exactmerge.server.store.catalog import MANIFEST, RECEIPTS

SITE = MODEL + "/sites/{site}"

routes = Routes()


@routes.add("GET", SITE + "/history", Access.ADMINS, answer=SiteHistory)
async def site_history(call: Call) -> SiteHistory:
    """Each version that a site has counted in, for the model's life."""
    return await _history(call, check_site_name(call.path("site")))


async def _history(call: Call, site: str) -> SiteHistory:
    model, services = call.model, call.services
    enrolment = admin.enrolment_of(services.view, model.name, site)
    parts = [
        participation.part(model, number, version.published_at, await services.catalog.receipts(model, number))
        for number, version in sorted(model.versions.items())
        if number < enrolment.numbered_in and number in model.versions
    ]
    title = Title(model.name, participation.BOOK)
    parts += [each async for each in log_compaction.rows(services.store, title, participation.Part, skips_lost=True)]
    lost = (each for each in books.volumes(services.view, title) if books.is_lost(services.view, title, each))
    unrestored = (life.unrecorded_until for life in backup.lives_of(services.view, model))
    lost_until = max([*unrestored, *(int(each.last) for each in lost)])
    return participation.history(model, site, enrolment, parts, lost_until)


@routes.add("DELETE", SITE, Access.OWNER, query=ChangeQuery)
async def erase_site(call: Call) -> None:
    """Remove a site's uploads, name, metrics and scores, and set its upload to the round under way aside.

    Its history stays, under the `alias` that it gave beforehand. If this is cut, repeat it.
    Of a deleted model, even if another now has its name, only the lines in the log are left to change.
    """
    name, site, store = check_name(call.path("model"), "model"), check_site_name(call.path("site")), call.services.store
    fence = replace(fence_of(call, about(SITES, site)), needs_model=False)

    def is_listed() -> bool:
        return key_of.site(name, site) in store.mirror.view.raw

    is_known = is_listed() or await _is_in_log(store, name, site)
    await carry_out(
        call, fence, lambda view: erasure_requests.decide(view, fence, name, site, is_known, host.wall()), "erase"
    )
    if erasure_requests.has_ended(store.mirror.view, fence):
        return
    with unless_landed(lambda: "the erasure has begun"):
        alias = erasure.alias_during(call.model, site) if is_listed() else None
        if alias:
            for number in sorted(call.model.versions):
                if number in call.model.versions:
                    await _leave_version(call, number, site, alias)
            number = call.model.sites[alias].number
            await log_compaction.amend_all(store, Title(name, filing.BOOK), partial(erasure.leave_batch, number=number))
            await log_compaction.amend_all(store, Title(name, receipts.BOOK), partial(receipts.without, site=number))
        if alias or is_known:
            await _leave_earlier_models(store, fence, name, site)
            await _leave_log(store, fence, name, site, alias or "a site of the deleted model")
        ending = partial(erasure_requests.next_write, fence=fence, name=name, site=site, alias=alias)
        while not erasure_requests.has_ended(store.mirror.view, fence):
            await _write(store, fence, ending, "erased")


async def _write(store: Store, fence: Fence, rule: Decide, step: str = "") -> None:
    await store.mirror.transact(partial(erasure_requests.until_ended, fence=fence, rule=rule), step)


def _no_namesake(view: View, name: str, site: str) -> Guard:
    if (model := view.models.get(name)) and site in model.sites and not model.sites[site].erased:
        raise Refused(f"model {name} has gained a site of that name during the erasure, and keeps it", "conflict")
    return view.unchanged(key_of.site(name, site))


async def _is_in_log(store: Store, name: str, site: str) -> bool:
    async for line in log_compaction.rows(store, books.LOG, Action):
        if name in models_with_site(line, site):
            return True
    return False


async def _leave_earlier_models(store: Store, fence: Fence, name: str, site: str) -> None:
    def leave(view: View) -> Transaction | None:
        guards = Transaction((_no_namesake(view, name, site),), ())
        return joined([guards, erasure.leave_earlier_models(view, name, site, logged, host.wall())])

    logged = list[str]()
    if by_detail := {f"{name}: id {model_id}": model_id for model_id in store.mirror.view.deletions}:
        lines = log_compaction.rows(store, books.LOG, Action)
        details = {line.detail.partition(",")[0] async for line in lines if line.action == "delete_model"}
        logged = [by_detail[detail] for detail in details & by_detail.keys()]
    await _write(store, fence, leave)


async def _leave_log(store: Store, fence: Fence, name: str, site: str, whose: str) -> None:
    through = ""

    def mark(view: View) -> Transaction | None:
        """The newest line stays in the ledger, so it must be one without the name."""
        nonlocal through
        through = f"{view.trail.lines:012}"
        marks = erasure.name_tombstone(name, site), erasure.any_name_tombstone(name)
        marking = Transaction((_no_namesake(view, name, site),), marks)
        return admin.logged(marking, host.wall(), "erase_name", f"{name}: of {whose}")

    await _write(store, fence, mark)
    if not erasure_requests.has_ended(store.mirror.view, fence):
        await log_compaction.amend(store, books.LOG, through, partial(erasure.leave_line, name=name, site=site))


async def _wait_for_fold(call: Call, number: int) -> None:
    """It needs the site's upload, and may take minutes. One that is stuck, or fails and stands still, ends the wait."""
    mirror, name, first_seen_at = call.services.mirror, call.model.name, dict[int, float]()
    while erasure.waits_for_fold(call.model, number):
        still_s = host.now() - first_seen_at.setdefault(folding.left(mirror.view, call.model), host.now())
        failures = status.fold_failures(mirror.view, call.model) if still_s > REWORD_S else ""
        if lacks := status.fold_lacks(mirror.view, call.model) or failures:
            raise Unavailable(f"the erasure waits for the fold of version {number}, which is stuck. {lacks}", "folding")
        call.services.hurry_fold(call.model)
        await mirror.signals(name).milestone.wait(LOOK_S)


async def _leave_version(call: Call, number: int, site: str, alias: str) -> None:
    model, catalog, store = call.model, call.services.catalog, call.services.store
    _, found = await catalog.document(old := model.version_blob(number), RECEIPTS, Receipts)
    if receipt := erasure.receipt_in(found, site):
        await _wait_for_fold(call, number)
        manifest, _ = await catalog.document(old, MANIFEST, Manifest)
        parts = [bytes(manifest), encode(erasure.without(found, site, alias))]
        placed = await store.writer.put(model.id, call.model.round.number, parts, kind="records")
        await store.mirror.transact(lambda view: erasure.leave_version(view, model.name, receipt, found, old, placed))
    elif renamed := erasure.receipt_in(found, alias):
        await store.mirror.transact(partial(erasure.leave_upload, name=model.name, receipt=renamed))
