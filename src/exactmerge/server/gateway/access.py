"""Who may call what."""

import weakref

from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.formats.api import Role
from exactmerge.formats.names import SiteName, admin_named_in, named_in, token_hash, token_matches
from exactmerge.formats.people import ROOT
from exactmerge.rounds import admin
from exactmerge.rounds.identity import identities, takeover, tokens
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server import host
from exactmerge.server.gateway.admin_changes import request_name
from exactmerge.server.gateway.call import Access, Call, Route
from exactmerge.server.gateway.renewing import check_expiry

_NO_TOKEN = "0" * 64
REPEAT_S = 300.0  # for which an admin's old token can repeat the request that replaced it


def _unknown() -> Refused:
    return Refused(
        "the token is missing, wrong or revoked; send `Authorization: Bearer TOKEN`, or ask the admin for a new one",
        "unauthorized",
    )


def is_site_token(view: View, claimed: SiteName, token: str) -> bool:
    model = view.models.get(claimed.model)
    return token_matches(token, (model and tokens.in_force(view, model, claimed.site)) or _NO_TOKEN)


def check_site_token(view: View, claimed: SiteName, token: str) -> None:
    if not is_site_token(view, claimed, token):
        if (named := named_in(token)) and is_site_token(view, holder := takeover.holder(view, named, token), token):
            raise takeover.moved_to(holder.model)
        if tokens.is_awaited(view, claimed.model) and not tokens.has_ended(view, token_hash(token)):
            raise Unavailable("the token cannot be checked until the admin has finished `exactmerge restore`", "locked")
        raise _unknown()
    model = view.models[claimed.model]
    if model.round.model_id in view.locked:
        raise Unavailable(
            f"model {model.name} was restored, and its sites are locked until the admin has checked their tokens and "
            f"run `exactmerge site confirm {model.name}`",
            "locked",
        )


async def _note_use(call: Call, claimed: SiteName) -> None:
    """Before the site is given anything, so that a revocation either finds the record or shuts it out."""

    def decide(view: View) -> Transaction | None:
        check_site_token(view, claimed, call.token)
        return admin.join(view, *claimed, call.services.mirror.seen_open_s(claimed.model))

    model = call.services.view.model(claimed.model, unfinished=True)
    if obstacles.is_to_join(model, claimed.site):
        if not model.joined:  # The first site brings the draw, which goes by more keys than a write can guard.
            await call.services.mirror.sync()
        await call.services.mirror.transact(decide)
    check_site_token(call.services.view, claimed, call.token)


def require(call: Call, access: Access) -> None:
    """Refuses an admin who has none of these roles."""
    if not (roles := access & ~Access.SITE):
        raise Refused("this takes a site's token, not the admin's; `exactmerge site add` makes one", "forbidden")
    if Access[str(call.role).upper()] not in access:
        raise Refused(
            f"this takes the role {roles}, and {call.admin} has the role {call.role}; an owner makes such a token with "
            f"`exactmerge admin add NAME --role {next(iter(roles))}`",
            "forbidden",
        )


def _role_of(view: View, name: str, token: str) -> Role:
    person = view.admins.get(name)
    if not token_matches(token, (person and person.token_hash) or _NO_TOKEN) or person is None:
        raise _unknown()
    return person.role


def _repeats_own_rotation(call: Call, name: str) -> bool:
    """Whether this very request, with the same token, key and route, has just replaced the admin's token."""
    if (person := call.services.view.admins.get(name)) is None or abs(host.wall() - person.issued_at) > REPEAT_S:
        return False
    return person.request == request_name(call, ascii(call.token))


async def _admit_admin(call: Call, route: Route) -> None:
    """Only the token in the node's settings can be checked without the ledger."""
    services = call.services
    if token_matches(call.token, services.admin_token_hash):
        call.admin, call.role = ROOT, "owner"
        require(call, route.access)
        if route.current:
            services.check_serving()
            await services.mirror.sync()
        return
    if (name := admin_named_in(call.token)) is None:
        raise _unknown()
    services.check_serving()
    if route.current:
        await services.mirror.sync()

    held = weakref.proxy(call)  # The call keeps its check. In a cycle, both would stay for hours.

    def check_again() -> None:
        if not services.stopping:
            services.check_serving()
        held.role = _role_of(services.view, name, held.token)

    if _repeats_own_rotation(call, name):  # It can only be given its outcome, since a write is checked again.
        call.role = services.view.admins[name].role
    else:
        await services.mirror.check(lambda _: check_again())
    call.admin, call.check_access = name, check_again
    require(call, route.access)


def _may_have_left(view: View, claimed: SiteName, name: str) -> bool:
    """A new token is made for the site's present model, so only its record tells of the earlier ones."""
    record = identities.of(view, view.models[claimed.model], claimed.site)[1]
    return record.moved is not None or name in record.models.values()


def _check_may_repeat(view: View, claimed: SiteName, name: str) -> None:
    """Whether a site that has moved may repeat an upload at this model. There it can only get a receipt."""
    own, left = view.models[claimed.model], view.models.get(name)
    site_id, record = identities.of(view, own, claimed.site)
    enrolment = left.sites.get(claimed.site) if left and left.version >= 0 else None
    if enrolment and enrolment.id == site_id and enrolment.moved_to:
        return
    if name in record.models.values():
        raise ExactMergeError(f"{takeover.moved_to(own.name)}. Ask that model if an earlier push counted", "forgotten")
    raise takeover.moved_to(own.name)


async def admit(call: Call, route: Route) -> None:
    """Refuses a caller who may not use the route. A site's name is left in the call."""
    services = call.services
    if route.access is Access.ANYONE:
        return
    if route.access is Access.PEER:
        accepted = (services.peer_secret_hash, services.other_peer_secret_hash)
        if not any(token_matches(call.token, each) for each in accepted if each):
            raise _unknown()
        return
    if (named := call.caller) is None:
        return await _admit_admin(call, route)
    services.check_serving()
    if route.current:
        await services.mirror.sync()
    claimed = named

    def check(view: View) -> None:
        nonlocal claimed
        call.moved_to = None
        call.caller = claimed = takeover.holder(view, named, call.token)
        check_site_token(view, claimed, call.token)
        is_elsewhere = claimed.model != call.request.match_info.get("model", claimed.model)
        if Access.SITE not in route.access:
            return
        if is_elsewhere and _may_have_left(view, claimed, call.path("model")):
            if not route.final:
                raise takeover.moved_to(claimed.model)
            _check_may_repeat(view, claimed, call.path("model"))  # `moved` must not hide a receipt.
            call.moved_to = claimed.model
            return
        if is_elsewhere:  # A view that is behind may lack a takeover.
            raise Refused(f"the token is for model {claimed.model} only", "forbidden")

    await services.mirror.check(check)
    if call.moved_to and not route.current:  # A view that is behind may lack the site's return.
        await services.mirror.sync()
        check(services.view)
    if Access.SITE not in route.access:
        raise Refused("this takes the admin's token, not a site's", "forbidden")
    await check_expiry(call, claimed)
    await _note_use(call, claimed)
    token = call.token  # so that the check does not keep the call

    def check_again() -> None:
        if not services.stopping:  # Answers under way get a moment to end.
            services.check_serving()
        check_site_token(services.view, claimed, token)

    call.site, call.check_access = claimed.site, check_again
    call.generation = services.view.generation(
        services.view.model(call.path("model") if call.moved_to else claimed.model, unfinished=True)
    )
