"""The part of `Admin` that is about people: named admins, the log, and what is kept of a site."""

import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from exactmerge.client.admin import leaving
from exactmerge.client.admin.changing import change
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.units import whole_number
from exactmerge.errors import ExactMergeError, Refused, quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action, ClusterStatus, NewToken, Role
from exactmerge.formats.names import admin_named_in, check_name, check_site_name, new_admin_token, token_hash
from exactmerge.formats.people import LOG_PAGE, ROLES, AdminStatus, Erased, NewAdmin, SiteHistory

FOLLOW_S = 1.0
ERASE_S = 3600.0  # for which a node may be silent while it goes through the log and the scores


def _site(model: str, site: str, *segments: str) -> str:
    return route("models", check_name(model, "model"), "sites", check_site_name(site), *segments)


class Oversight(Client):
    def add_admin(self, name: str, role: Role) -> str:
        """Returns the token, which cannot be shown again. If a repeat finds the name taken, use `rotate_admin`."""
        if role not in ROLES:
            raise Refused(f"there is no role {quote(role)}; choose one of {', '.join(ROLES)}")
        token = new_admin_token(check_name(name, "admin"))
        request = NewAdmin(name=name, role=role, token_hash=token_hash(token))
        self.run(change(self.transport, "POST", route("admins"), object, request))
        return token

    def admins(self) -> list[AdminStatus]:
        return self.run(self.transport.get(route("admins"), list[AdminStatus]))

    def rotate_admin(self, name: str) -> str:
        """Returns a new token, which ends the old one. Any admin may do this to its own, and then connects anew."""
        token = new_admin_token(check_name(name, "admin"))
        request = NewToken(token_hash=token_hash(token))
        try:
            self.run(change(self.transport, "POST", route("admins", name, "token"), object, request))
        except ExactMergeError as error:
            if error.code != "unauthorized" or admin_named_in(self.transport.token) != name:
                raise
            # An attempt whose answer was lost may have ended the token that the next one carried.
            url, _, ca, patience_s = self._connect.args
            with Client(url, token, ca=ca, patience_s=patience_s) as renewed:
                renewed.whoami()
        return token

    def revoke_admin(self, name: str) -> None:
        self.run(change(self.transport, "DELETE", route("admins", check_name(name, "admin"), "token"), object))

    def log(self) -> list[Action]:
        return list(self.log_lines())

    def log_lines(self, after: int = 0, follow: bool = False) -> Iterator[Action]:
        """The lines after the one with that number, a page at a time. With `follow`, it waits for more for ever."""
        after, last = whole_number(after, "the number of a line", 0), None
        while True:
            page = self.run(self.transport.get(route("log", after=last.number - 1 if last else after), list[Action]))
            if last and not (page and page[0].hash == last.hash):
                raise ExactMergeError(
                    f"line {last.number} of the log has changed, as after a restore or a recovery; read it afresh",
                    "broken_log",
                )
            yield from page[bool(last) :]
            last = page[-1] if page else None
            if not (last and last.number and len(page) == LOG_PAGE):
                if not follow:
                    return
                time.sleep(FOLLOW_S)

    def verify_log(self, head: str | None = None) -> chain.Verified:
        """Raises an error with the code `broken_log` unless all hashes hold, and a line has `head` as its hash."""
        return chain.verify(self.log_lines(), head)

    def site_history(self, model: str, site: str) -> SiteHistory:
        return self.run(self.transport.get(_site(model, site, "history"), SiteHistory))

    def erase_site(
        self, model: str, site: str, backups: Sequence[str | Path] = (), *, key_file: str | Path | None = None
    ) -> Erased:
        """Remove a site's uploads, name, metrics and scores for good. Its upload to the round under way is set aside.

        The answer names the snapshots that still have it: those in `backups`, or else those that the log knows of.
        For a deleted model, this takes the name out of the log.
        """
        from exactmerge.client.admin.backup import snapshots  # It loads numpy.

        site, cluster = check_site_name(site), self.run(self.transport.get(route("status"), ClusterStatus))
        present = {each.name for each in cluster.models}
        before = self.site_history(model, site) if model in present else None
        found = [each for source in backups for each in snapshots(source, key_file=key_file)]
        ids = [name for name, saved in found if any(m.name == model and site in m.sites for m in saved.every_model)]
        ids = ids if backups else leaving.snapshots_in_log(self.log_lines(), model, site)
        self.run(change(self.transport, "DELETE", _site(model, site), object, hold_s=ERASE_S))
        stays = list(leaving.in_other_models(self.log_lines(), site, present))
        stays += leaving.elsewhere(ids, bool(backups), cluster)
        if before is None:
            return Erased(model, site, "", [], None, ids, ["What it taught the model, in every export.", *stays])
        after = self.site_history(model, before.alias)
        stays[:0] = leaving.in_the_model(after)
        set_aside = max({*after.set_aside} - {*before.set_aside}, default=None)
        return Erased(model, site, after.alias, [each.version for each in after.versions], set_aside, ids, stays)
