"""Routes about the cluster as a whole."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import ClusterStatus, Identity, ModelStatus, Usage
from exactmerge.formats.layout import Layout
from exactmerge.rounds import admin
from exactmerge.rounds.cluster import zones
from exactmerge.rounds.reports import status
from exactmerge.rounds.state.fencing import shown_revision
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.asyncio_tools import all_of
from exactmerge.server.gateway.admin_changes import ChangeQuery, about, change
from exactmerge.server.gateway.call import Access, Call, Routes
from exactmerge.server.gateway.renewing import renew
from exactmerge.server.gateway.routes.models import prepare_status
from exactmerge.server.gateway.services import Services

routes = Routes()


class ForgetQuery(ChangeQuery):
    disk_lost: bool = False  # go on although the node has the only copy of something


@routes.add("GET", "/live", Access.ANYONE, answer=str)
async def live(call: Call) -> str:
    """Whether the process is running. Restart a node that fails this."""
    return "live"


@routes.add("GET", "/ready", Access.ANYONE, answer=str)
async def ready(call: Call) -> str:
    """Whether the node is part of a working quorum and is not draining. Send traffic only to nodes that pass."""
    services = call.services
    if problem := services.problem():
        raise Unavailable(problem, "not_ready")
    if services.store.node in services.view.draining:
        raise Unavailable("the node is draining", "draining")
    if (told := services.view.presence.get(services.store.node)) and told.failed:
        raise Unavailable("the node's disk hangs or cannot be written", "not_ready")
    if services.store.node not in services.view.fit:
        raise Unavailable("the node is slow", "not_ready")
    return "ready"


@routes.add("GET", "/v1/me", Access.SITE | Access.ROLES, answer=Identity)
async def me(call: Call) -> Identity:
    """Whom the token stands for."""
    if call.site and (name := call.caller):
        return Identity("site", *name, host.wall(), expires_at=renew(call))
    revision = shown_revision(call.services.view, call.revision)
    return Identity(
        "admin",
        None,
        None,
        host.wall(),
        revision,
        layout_format=Layout.NEWEST,
        admin=call.admin,
        admin_role=call.role,
    )


async def status_of_models(services: Services) -> list[ModelStatus]:
    """All at once, since each may wait some seconds for its files, and from one copy of the view."""

    async def prepare(name: str) -> Callable[[View], ModelStatus] | None:
        with suppress(Refused):
            return await prepare_status(services, name)
        return None

    def of_all(view: View) -> list[ModelStatus]:
        found = []
        for status_in in filter(None, prepared):
            with suppress(Refused):  # It was deleted meanwhile.
                found.append(status_in(view))
        return found

    prepared = await all_of(*map(prepare, sorted(services.view.models)))
    return await services.reporter.read(of_all)


async def status_of_cluster(services: Services, with_models: bool) -> ClusterStatus:
    problem = None
    try:
        await services.mirror.sync()
    except Unavailable as error:
        problem = str(error)
    of_peers, members = await asyncio.gather(
        services.store.peers.ask_all("GET", "usage", Usage), services.mirror.ledger.members()
    )
    usage = {services.store.node: services.usage(), **of_peers}
    models = await status_of_models(services) if with_models else []
    problem = services.mirror.whole_problem or problem or services.problem()
    node = services.store.node
    found = await services.reporter.read(lambda view: status.cluster_status(view, node, problem, usage, models))
    return zones.with_members(found, members)


@routes.add("GET", "/v1/status", Access.ADMINS, answer=ClusterStatus, current=False)
async def cluster_status(call: Call) -> ClusterStatus:
    """Nodes, ledger members, copies and models. It answers without a quorum too, and then says so in `problem`."""
    return await status_of_cluster(call.services, with_models=True)


@routes.add("PUT", "/v1/nodes/{node}/drain", Access.OWNER, query=ChangeQuery)
@routes.add("DELETE", "/v1/nodes/{node}/drain", Access.OWNER, query=ChangeQuery)
async def drain(call: Call) -> None:
    """PUT moves a node's work and copies to the others; DELETE puts it back in service."""
    draining = call.request.method == "PUT"
    await change(
        call,
        about("node/", call.path("node")),
        lambda view: admin.set_drain(view, call.path("node"), draining, host.wall()),
    )


@routes.add("DELETE", "/v1/nodes/{node}", Access.OWNER, query=ForgetQuery)
async def forget_node(call: Call) -> None:
    """Remove a node that is down or drained. Refused if it has the only copy of a version or an upload."""
    node, disk_lost = call.path("node"), call.query(ForgetQuery).disk_lost
    await change(call, about("node/", node), lambda view: admin.forget_node(view, node, host.wall(), disk_lost))
