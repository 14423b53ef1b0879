"""Named admins. A name keeps its role for good, so that a line of the log means the same in later years."""

from msgspec.structs import replace

from exactmerge import limits
from exactmerge.errors import Refused, quote
from exactmerge.formats.documents import encode
from exactmerge.formats.people import ROOT, AdminStatus
from exactmerge.rounds.admin import logged
from exactmerge.rounds.state import key_of
from exactmerge.rounds.state.facts import Person
from exactmerge.rounds.state.ledger import Put, Transaction
from exactmerge.rounds.state.view import View


def _set(view: View, name: str, person: Person, now: float, action: str) -> Transaction | None:
    return logged(view.guarded(Put(key_of.admin(name), encode(person))), now, action, f"{name}, {person.role}")


def _check_not_root(name: str) -> None:
    if name.lower() == ROOT:
        raise Refused(f"{ROOT} stands for the token in the nodes' settings (admin_token_hash), and is changed there")


def add(view: View, name: str, person: Person) -> Transaction | None:
    _check_not_root(name)
    if known := view.admins.get(name):
        if (known.role, known.token_hash) == (person.role, person.token_hash):
            return None
        raise Refused(
            f"there is an admin {name} already, with the role {known.role}; `admin rotate` gives it a new token, and "
            "another role takes another name",
            "conflict",
        )
    if len(view.admins) >= limits.ADMINS:
        raise Refused(f"a cluster takes at most {limits.ADMINS:,} admins, revoked ones included", "too_large")
    return _set(view, name, person, person.issued_at, "add_admin")


def set_token(
    view: View, name: str, token_hash: str | None, by: str, now: float, request: str = ""
) -> Transaction | None:
    _check_not_root(name)
    if (known := view.admins.get(name)) is None:
        raise Refused(f"there is no admin {quote(name)}; `exactmerge admin list` shows them", "not_found")
    if known.token_hash == token_hash:
        return None
    if token_hash is None:
        return _set(view, name, replace(known, token_hash=None, request=""), now, "revoke_admin")
    return _set(view, name, Person(known.role, token_hash, by, now, request), now, "rotate_admin")


def statuses(view: View) -> list[AdminStatus]:
    return [
        AdminStatus(name, person.role, person.token_hash is None, person.issued_by, person.issued_at)
        for name, person in sorted(view.admins.items())
    ]


def restore(view: View, saved: AdminStatus, now: float) -> Transaction | None:
    """Without its token, which may have been revoked since the snapshot."""
    _check_not_root(saved.name)
    if saved.name in view.admins or len(view.admins) >= limits.ADMINS:
        return None
    return _set(view, saved.name, Person(saved.role, None, saved.issued_by, saved.issued_at), now, "restore_admin")
