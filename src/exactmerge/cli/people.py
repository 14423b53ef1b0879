"""`exactmerge admin`."""

import argparse

from exactmerge.cli.common import Commands, Run, add_command, add_group, open_admin, show, table
from exactmerge.cli.status import moment

ROLES = {
    "viewer": "reads statuses, reports and the log",
    "approver": "also steers rounds and exports",
    "auditor": "views, exports, backs up, and alone reads uploads",
    "owner": "does all but read uploads",
    "metrics": "reads only /metrics",
}


def register(commands: Commands) -> None:
    group = add_group(commands, "admin", "give people and programs tokens of their own")

    def add(name: str, help: str, run: Run) -> argparse.ArgumentParser:
        parser = add_command(group, name, help, run, connects=True)
        parser.add_argument("name", help="the admin's name, as the log will show it")
        return parser

    roles = "; ".join(f"{role} {text}" for role, text in ROLES.items())
    add("add", "add an admin and print its token", _add).add_argument(
        "--role", required=True, choices=ROLES, help=roles
    )
    add_command(group, "list", "list the admins and their roles", _list, connects=True)
    add("rotate", "print a new token for an admin, and end its old one", _rotate)
    add("revoke", "end an admin's token", _revoke)


def _add(args: argparse.Namespace) -> None:
    token = open_admin(args).add_admin(args.name, args.role)
    show(args, {"name": args.name, "role": args.role, "token": token}, token)


def _rotate(args: argparse.Namespace) -> None:
    token = open_admin(args).rotate_admin(args.name)
    show(args, {"name": args.name, "token": token}, token)


def _revoke(args: argparse.Namespace) -> None:
    open_admin(args).revoke_admin(args.name)
    show(args, {"name": args.name, "revoked": True}, f"Revoked the token of {args.name}.")


def _list(args: argparse.Namespace) -> None:
    admins = open_admin(args).admins()
    rows = [("name", "role", "token", "issued by", "issued")]
    for each in admins:
        rows.append(
            (each.name, each.role, "revoked" if each.revoked else "valid", each.issued_by, moment(each.issued_at))
        )
    show(args, admins, table(rows) if admins else "There are no named admins; add one with `exactmerge admin add`.")
