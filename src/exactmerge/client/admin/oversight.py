"""The part of `Admin` that is about people: named admins, and the log of what they did."""

from exactmerge.client.admin.changing import change
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.errors import ExactMergeError, Refused, quote
from exactmerge.formats.api import NewToken, Role
from exactmerge.formats.names import admin_named_in, check_name, new_admin_token, token_hash
from exactmerge.formats.people import ROLES, AdminStatus, NewAdmin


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
