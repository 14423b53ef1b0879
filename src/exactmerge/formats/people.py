"""Named admins, and what is kept of a site, as the HTTP API has them."""

from typing import get_args

from msgspec import Struct

from exactmerge.formats.api import Digest, Request, Role

ROLES: tuple[Role, ...] = get_args(Role)
LOG_PAGE = 10_000  # the most lines in one answer
NO_CHANGES: tuple[str, ...] = ("refused", "without_quorum", "export", "read_uploads", "read_facts")  # of actions
NO_CHANGES += ("backup", "backup_versions", "backup_uploads")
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
    alias: str  # that stands for the site once it is erased
    versions: list[SiteVersion]  # that it counted in
    set_aside: list[int]  # the rounds in which its upload was accepted and then set aside
    incomplete_until: int = 0  # the last version with no record of who counted: it is lost, or from before 0.7.0


class Erased(Struct, frozen=True):
    model: str
    site: str
    alias: str
    versions: list[int]  # that it counted in
    set_aside: int | None  # the round whose upload this has set aside
    snapshots: list[str]  # that have the site: their ids in the backups that were named, or else how those begin
    stays: list[str]  # in words
