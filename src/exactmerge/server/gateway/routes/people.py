"""The routes for named admins."""

from functools import partial

from exactmerge.formats.api import Enrolled, NewToken
from exactmerge.formats.names import check_name, new_admin_token, token_hash
from exactmerge.formats.people import AdminStatus, NewAdmin
from exactmerge.rounds.identity import people
from exactmerge.rounds.state.facts import Person
from exactmerge.server import host
from exactmerge.server.gateway.access import require
from exactmerge.server.gateway.admin_changes import ChangeQuery, about, change, made_token, request_name
from exactmerge.server.gateway.call import Access, Call, Routes

ADMINS = "/v1/admins"

routes = Routes()


def _token(call: Call, name: str, given_hash: str | None) -> tuple[str | None, str]:
    if given_hash:
        return None, given_hash
    known = call.services.view.admins.get(name)
    token = made_token(call, partial(new_admin_token, name), known.token_hash if known else None)
    return token, token_hash(token)


async def _set_token(call: Call, name: str, hashed: str | None) -> None:
    by, own = call.actor.name, request_name(call, ascii(call.token)) if name == call.admin else ""
    await change(
        call, about("admin/", name), lambda view: people.set_token(view, name, hashed, by, host.wall(), own), hashed
    )
    own_advice = " (an owner can give you another)" if name == call.admin else ""
    await call.services.confirm_change(f"the token has ended{own_advice}")


@routes.add("GET", ADMINS, Access.ADMINS, answer=list[AdminStatus])
async def list_admins(call: Call) -> list[AdminStatus]:
    """Every named admin, revoked ones too."""
    return people.statuses(call.services.view)


@routes.add("POST", ADMINS, Access.OWNER, query=ChangeQuery, body=NewAdmin, answer=Enrolled)
async def add_admin(call: Call) -> Enrolled:
    """Give a person or a program a token with one role. It is shown only this once."""
    new = await call.json(NewAdmin)
    token, hashed = _token(call, check_name(new.name, "admin"), new.token_hash)
    person = Person(new.role, hashed, call.actor.name, host.wall())
    await change(call, about("admin/", new.name), partial(people.add, name=new.name, person=person), [new, hashed])
    return Enrolled(new.name, token)


@routes.add("POST", ADMINS + "/{admin}/token", Access.ROLES, query=ChangeQuery, body=NewToken, answer=Enrolled)
async def rotate_admin(call: Call) -> Enrolled:
    """Replace one's own token. An owner may replace anyone's, which also lets a revoked admin back in."""
    if (name := call.path("admin")) != call.admin:
        require(call, Access.OWNER)
    token, hashed = _token(call, check_name(name, "admin"), (await call.json(NewToken)).token_hash)
    await _set_token(call, name, hashed)
    return Enrolled(name, token)


@routes.add("DELETE", ADMINS + "/{admin}/token", Access.OWNER, query=ChangeQuery)
async def revoke_admin(call: Call) -> None:
    """End an admin's token. Its name stays taken."""
    await _set_token(call, check_name(call.path("admin"), "admin"), None)
