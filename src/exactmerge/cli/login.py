"""`exactmerge login` and `logout`."""

import argparse
import json
import os
import sys
from pathlib import Path

from exactmerge.cli.common import Commands, add_command, connection, login_file, show


def register(commands: Commands) -> None:
    add_command(commands, "login", "check a URL and token, and save them for later commands", _login, connects=True)
    add_command(commands, "logout", "delete the saved URL and token", _logout)


def _login(args: argparse.Namespace) -> None:
    import getpass
    import tempfile

    from exactmerge.client.http.blocking import Client

    if not (args.token or os.environ.get("EXACTMERGE_TOKEN")) and (args.url or os.environ.get("EXACTMERGE_URL")):
        # Asking keeps the token out of the shell's history and the process list.
        args.token = (getpass.getpass("Token: ") if sys.stdin.isatty() else sys.stdin.readline()).strip()
    url, token, ca = connection(args)
    with Client(url, token, ca=ca, patience_s=args.patience) as client:
        me = client.whoami()
    path = login_file()
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor, draft = tempfile.mkstemp(dir=path.parent)  # readable by its owner alone from the start
    with open(descriptor, "w") as file:
        json.dump({"url": url, "token": token.strip(), "ca": ca and str(Path(ca).expanduser().absolute())}, file)
    os.replace(draft, path)
    admin = f"{me.admin} ({me.admin_role})" if me.admin not in (None, "root") else "the admin"
    who = admin if me.role == "admin" else f"site {me.site} of model {me.model}"
    result = {"role": me.role, "model": me.model, "site": me.site, "file": path}
    show(args, result, f"Logged in as {who}. Saved in {path}.")


def _logout(args: argparse.Namespace) -> None:
    login_file().unlink(missing_ok=True)
    show(args, {"file": login_file()}, "Logged out.")
