"""Tokens with a role, for tests that read uploads."""

import secrets
import weakref

from exactmerge import Admin

_auditors = weakref.WeakKeyDictionary()


def auditor(admin):
    """With the same nodes and patience. It is added at the first call, and again if the cluster has lost it."""
    (urls, token, ca, patience_s), (name, made) = admin._connect.args, _auditors.get(admin, ("", None))
    with Admin(urls, token, ca=ca) as patient:
        if not any(each.name == name and not each.revoked for each in patient.admins()):
            name = f"auditor-{secrets.token_hex(4)}"
            made = Admin(urls, patient.add_admin(name, "auditor"), ca=ca, patience_s=patience_s, progress=False)
            _auditors[admin] = name, made
    return made


def as_auditor(admin):
    """The last arguments of a command."""
    return "--token", auditor(admin).transport.token
