"""Named admins and the log, as the HTTP API has them."""

from typing import get_args

from msgspec import Struct

from exactmerge.formats.api import Digest, Request, Role

ROLES: tuple[Role, ...] = get_args(Role)
ROOT = "root"  # the name of the token in the nodes' settings, which is an owner's


class NewAdmin(Request, frozen=True):
    name: str
    role: Role
    token_hash: Digest | None = None  # as for a site


class AdminStatus(Struct, frozen=True):
    name: str
    role: Role
    revoked: bool
    issued_by: str  # who made its latest token, and so has seen it
    issued_at: float
