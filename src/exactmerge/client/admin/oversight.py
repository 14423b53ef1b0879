"""The part of `Admin` that is about people: named admins, the log, and what is kept of a site."""

import time
from collections.abc import Iterator

from exactmerge.client.admin.changing import change
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.units import whole_number
from exactmerge.errors import ExactMergeError, Refused, quote
from exactmerge.formats import chain
from exactmerge.formats.api import Action, NewToken, Role, SiteStatus
from exactmerge.formats.names import admin_named_in, check_name, check_site_name, new_admin_token, token_hash
from exactmerge.formats.people import LOG_PAGE, ROLES, AdminStatus, NewAdmin, SiteHistory

FOLLOW_S = 1.0


def site_route(model: str, site: str, *segments: str) -> str:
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
        if follow and after and not self.run(self.transport.get(route("log", after=after - 1), list[Action])):
            raise ExactMergeError(
                f"the log has no line {after}, as after a restore or a recovery; read it afresh", "broken_log"
            )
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
        """Raises an error with the code `broken_log` unless all hashes hold, and a line has `head` as its hash.

        The code is `restored_log` if lines came in before that head, or moved, and only a restore can explain it.
        """
        return chain.verify(self.log_lines(), head)

    def sites(self, model: str) -> list[SiteStatus]:
        return self.run(self.transport.get(route("models", check_name(model, "model"), "sites"), list[SiteStatus]))

    def site_history(self, model: str, site: str) -> SiteHistory:
        return self.run(self.transport.get(site_route(model, site, "history"), SiteHistory))
