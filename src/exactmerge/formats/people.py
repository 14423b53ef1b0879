"""Named admins, and what is kept of a site, as the HTTP API has them."""

from typing import get_args

from msgspec import Struct

from exactmerge.formats.api import Digest, Request, Role

ROLES: tuple[Role, ...] = get_args(Role)
LOG_PAGE = 10_000  # the most lines in one answer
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


class SiteVersion(Struct, frozen=True):
    version: int
    published_at: float
    undone: bool  # by a rollback, so that the newest version is not built on it


class SiteHistory(Struct, frozen=True):
    model: str
    site: str
    versions: list[SiteVersion]  # that it counted in
    set_aside: list[int]  # the rounds in which its upload was accepted and then set aside
    incomplete_until: int = 0  # the last version that expired with no record of who counted, as before 0.7.0
