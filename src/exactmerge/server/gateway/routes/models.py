"""The admin's routes for one model: its policy, sites, rounds and versions."""

import asyncio
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from exactmerge.checkpoints import targets
from exactmerge.errors import Refused, Unavailable, quote, unless_landed
from exactmerge.formats import api
from exactmerge.formats.names import check_site_name, new_site_token, token_hash
from exactmerge.rounds import admin, recipe
from exactmerge.rounds.identity import tokens
from exactmerge.rounds.reports import status
from exactmerge.rounds.state import fencing
from exactmerge.rounds.state.facts import BlobId, Enrolment
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.gateway.admin_changes import (
    NAMES,
    POLICY,
    SITES,
    ChangeQuery,
    about,
    change,
    made_token,
    stated_revision,
)
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes
from exactmerge.server.gateway.renewing import dating
from exactmerge.server.gateway.reporter import same_model
from exactmerge.server.gateway.scores.ranker import rank_now
from exactmerge.server.gateway.services import Services
from exactmerge.server.store.holdings import Finding
from exactmerge.server.store.peers import ASK_S

CHECK_S = 120.0
CHECK_PASSES = 3
CHECKS_AT_ONCE = 4  # on each node, so that it hashes one copy while it reads another

routes = Routes()


class DeleteQuery(ChangeQuery, kw_only=True):
    id: api.ModelId


async def prepare_status(services: Services, name: str) -> Callable[[View], api.ModelStatus]:
    """Reads what the view does not hold. The result is for the reporter's thread."""
    model, layout = services.view.model(name, unfinished=True), None
    model_id = model.id
    with suppress(Unavailable, TimeoutError):  # The status is wanted most when blobs cannot be read.
        async with asyncio.timeout(ASK_S):
            layout = await services.catalog.layout(model)
    ranking, now, left = await services.standings.if_readable(model), host.wall(), services.just_left()
    return lambda view: status.model_status(view, same_model(view, name, model_id).ranked(ranking), layout, now, left)


async def status_of(services: Services, name: str) -> api.ModelStatus:
    return await services.reporter.read(await prepare_status(services, name))


@routes.add("GET", MODEL, Access.ADMINS, answer=api.ModelStatus)
async def model_status(call: Call) -> api.ModelStatus:
    """The round under way, what it waits for, and the versions that are kept."""
    return await status_of(call.services, call.path("model"))


@routes.add("DELETE", MODEL, Access.OWNER, query=DeleteQuery)
async def delete_model(call: Call) -> None:
    """Delete a model for good, with its versions, uploads and sites, even if its creation was never finished.

    `id` is the one in the model's status. So a repeat is safe, even once another model has the name.
    """
    name, model_id = call.path("model"), call.query(DeleteQuery).id
    await change(
        call, about(NAMES, name), lambda view: admin.delete_model(view, name, model_id, host.wall()), model_id, "delete"
    )


async def check_settings(call: Call, settings: Mapping[str, object]) -> None:
    """Only a change of the targets or rank waits for the layout, so that the others work while no blob can be read."""
    recipe.check(settings)
    if settings.get(targets.SETTING) or settings.get("rank"):
        layout = await call.services.catalog.layout(call.model)
        recipe.check(settings, layout.max_rank)
        targets.check_setting(layout, settings)


@routes.add("PATCH", MODEL + "/policy", Access.OWNER, query=ChangeQuery, body=api.NewPolicy, answer=api.Policy)
async def set_policy(call: Call) -> api.Policy:
    """Change the fields that are given. They apply to the round under way."""
    given = await call.json(dict[str, Any])
    try:
        checked = msgspec.convert(given, api.NewPolicy)
    except msgspec.ValidationError as error:
        raise Refused(f"the policy is not valid: {str(error)[:300]}") from error
    changes = {field: getattr(checked, field) for field in given}
    await check_settings(call, checked.settings)
    now = await dating(call, checked.token_lifetime_s)
    if changes.keys() & {"keep_versions", "keep_uploads"}:
        await rank_now(call.services, call.path("model"))
    await change(call, POLICY, lambda view: admin.set_policy(view, call.path("model"), changes, now), changes)
    return call.model.policy


def _token(call: Call, site: str, given_hash: str | None) -> tuple[str | None, str]:
    if given_hash:
        return None, given_hash
    model = call.model
    in_force = tokens.in_force(call.services.view, model, site)
    token = made_token(call, partial(new_site_token, model.name, site), in_force, model.round.model_id)
    return token, token_hash(token)


@routes.add("POST", MODEL + "/sites", Access.OWNER, query=ChangeQuery, body=api.NewSites, answer=list[api.Enrolled])
async def add_sites(call: Call) -> list[api.Enrolled]:
    """Enrol sites. Each token is shown only this once."""
    enrolled, sites = [], dict[str, Enrolment]()
    for new in (await call.json(api.NewSites)).sites:
        site = check_site_name(new.name)
        if site in sites:
            raise Refused(f"site {quote(site)} is listed twice")
        token, hashed = _token(call, site, new.token_hash)
        sites[site] = Enrolment(hashed, new.max_examples, unused=True)
        enrolled.append(api.Enrolled(site, token))

    def enrol(batch: dict[str, Enrolment], view: View) -> Transaction | None:
        for site in admin.new_sites(call.model, batch):
            tokens.check_new(view, batch[site].token_hash or "")
            if tokens.has_erased(view, call.model.id, site) and stated_revision(call) is None:
                raise fencing.revision_required()
        return admin.add_sites(view, call.model.name, batch, now)

    def landed() -> str | None:
        """By this attempt or by another."""
        model = call.services.view.models.get(call.path("model"))
        known = model.sites if model else {}
        found = sum(site in known and known[site].token_hash == new.token_hash for site, new in sites.items())
        return f"{max(done, found):,} of the {len(sites):,} sites were enrolled" if done or found else None

    done, now = 0, await dating(call, call.model.policy.token_lifetime_s)
    with unless_landed(landed):
        for batch in admin.enrolment_batches(call.services.view, admin.new_sites(call.model, sites)):
            await change(call, SITES, partial(enrol, {site: sites[site] for site in batch}), once=False)
            done += len(batch)
    return enrolled


@routes.add(
    "POST", MODEL + "/sites/{site}/token", Access.OWNER, query=ChangeQuery, body=api.NewToken, answer=api.Enrolled
)
async def rotate_token(call: Call) -> api.Enrolled:
    """Replace a site's token. This also lets a revoked site back in."""
    name, site = call.model.name, check_site_name(call.path("site"))
    token, hashed = _token(call, site, (await call.json(api.NewToken)).token_hash)
    now = await dating(call, call.model.policy.token_lifetime_s)

    def decide(view: View) -> Transaction | None:
        tokens.check_new(view, hashed)
        return admin.set_token(view, name, site, hashed, now)

    await change(call, about(SITES, site), decide, hashed)
    await call.services.confirm_change("the token has ended")
    return api.Enrolled(site, token)


@routes.add("DELETE", MODEL + "/sites/{site}/token", Access.OWNER, query=ChangeQuery)
async def revoke_token(call: Call) -> None:
    """Shut a site out. An upload that is already accepted still counts."""
    name, site = call.model.name, check_site_name(call.path("site"))
    await change(call, about(SITES, site), lambda view: admin.set_token(view, name, site, None, host.wall()))
    await call.services.confirm_change("the token has ended")


@routes.add("DELETE", MODEL + "/lock", Access.OWNER, query=ChangeQuery)
async def confirm_sites(call: Call) -> None:
    """Let the sites in again after a restore that could not know of every revocation."""
    name = call.model.name
    await change(call, "lock/", lambda view: admin.confirm_sites(view, name, host.wall()))


@routes.add("PUT", MODEL + "/sites/{site}/cap", Access.OWNER, query=ChangeQuery, body=api.SiteCap)
async def cap_site(call: Call) -> None:
    """Set the most examples that one site may claim, in place of the model's `max_examples`."""
    name, site, cap = call.model.name, check_site_name(call.path("site")), (await call.json(api.SiteCap)).max_examples
    await change(call, about(SITES, site), lambda view: admin.set_cap(view, name, site, cap, host.wall()), cap)


@routes.add("PUT", MODEL + "/versions/{version}/pin", Access.DECIDERS, query=ChangeQuery)
@routes.add("DELETE", MODEL + "/versions/{version}/pin", Access.DECIDERS, query=ChangeQuery)
async def pin(call: Call) -> None:
    """PUT keeps a version for ever; DELETE lets it expire."""
    name, number, pinned = call.model.name, call.number("version"), call.request.method == "PUT"
    if not pinned:
        await rank_now(call.services, name)
    await change(call, about("pin/", number), lambda view: admin.set_pin(view, name, number, pinned, host.wall()))


def _is_of(model: Model, number: int, blob: BlobId) -> bool:
    """An erasure stores a version's manifest anew, under the round that is then under way."""
    return blob == model.blob(blob.hash, number) or (number in model.versions and blob == model.version_blob(number))


def _lost(view: View, model: Model, number: int) -> list[BlobId]:
    """Those of a round's blobs, and of the base that every version rests on, that no node holds."""
    return [
        blob
        for blob, copies in view.blobs.items()
        if view.members.keys().isdisjoint(copies.holders)
        if _is_of(model, 0, blob) or _is_of(model, number, blob)
    ]


async def _disowned(services: Services) -> dict[str, list[str]]:
    """By blob, the nodes that have set a bad copy aside."""
    store, nodes = services.store, dict[str, list[str]]()
    answers = await store.peers.ask_all("GET", "aside", list[str])
    for node, blobs in (answers | {store.node: list(map(str, store.disk.aside))}).items():
        for blob in blobs:
            nodes.setdefault(blob, []).append(node)
    return nodes


@routes.add("POST", MODEL + "/versions/{version}/check", Access.AUDITOR | Access.OWNER, answer=list[api.CopyCheck])
async def check_copies(call: Call) -> list[api.CopyCheck]:
    """Read every copy of a version's blobs, and of its uploads while they are kept. Damaged ones get repaired."""
    model, number, services = call.model, call.number("version"), call.services
    model.stored(number)
    found: dict[tuple[str, BlobId], Finding] = {}

    async def check_on(node: str, blobs: list[BlobId]) -> None:
        for blob in blobs:
            is_up = node in services.view.live
            found[node, blob] = await services.store.reader.examine(node, blob, CHECK_S) if is_up else "unknown"

    for _ in range(CHECK_PASSES):
        held: dict[str, list[BlobId]] = {}
        listed = {blob: copies.holders for blob, copies in services.view.blobs.items() if _is_of(model, number, blob)}
        disowned = await _disowned(services)
        for blob, holders in listed.items():
            awaits_repair = 0 < len(holders) < services.view.copies
            for node in {*holders, *disowned.get(str(blob), ())} if awaits_repair else holders:
                if (node, blob) not in found:
                    held.setdefault(node, []).append(blob)
        await all_of(
            *(check_on(node, held[node][lane::CHECKS_AT_ONCE]) for node in held for lane in range(CHECKS_AT_ONCE))
        )
        await services.mirror.sync()
        if "absent" not in found.values():  # Otherwise copies have moved meanwhile, as in a drain.
            break
    checks = [
        api.CopyCheck(blob.hash, node, "unreachable" if finding == "unknown" else finding)
        for (node, blob), finding in sorted(found.items())
        if finding != "absent"
    ]
    return [*checks, *(api.CopyCheck(blob.hash, "", "lost") for blob in _lost(services.view, model, number))]
