"""What all commands share: their common options, where they connect, and how they print."""

import argparse
import contextlib
import csv
import json
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.text import printable

if TYPE_CHECKING:
    from exactmerge.client.admin.admin import Admin
    from exactmerge.client.site.site import Site

Commands: TypeAlias = "argparse._SubParsersAction[Any]"
# A command returns its exit code, or None for success.
Run = Callable[[argparse.Namespace], int | None]

EXIT_ERROR, EXIT_REFUSED, EXIT_UNAVAILABLE = 1, 3, 4


class Connection(NamedTuple):
    url: str  # one, or several with commas between
    token: str
    ca: str | None


def add_command(commands: Commands, name: str, help: str, run: Run, connects: bool = False) -> argparse.ArgumentParser:
    parser: argparse.ArgumentParser = commands.add_parser(name, help=help, description=help)
    parser.set_defaults(run=run)
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    if connects:
        group = parser.add_argument_group(
            "connection", "By default from the environment, then from `exactmerge login`."
        )
        group.add_argument("--url", help="a node or a load balancer, or several with commas between (EXACTMERGE_URL)")
        group.add_argument("--token", help="the site's or the admin's token (EXACTMERGE_TOKEN)")
        group.add_argument("--ca", metavar="FILE", help="the cluster's CA certificate (EXACTMERGE_CA)")
        group.add_argument(
            "--patience",
            type=duration,
            default=30.0,
            metavar="TIME",
            help="how long to retry without progress before giving up (default 30s)",
        )
    return parser


def add_group(commands: Commands, name: str, help: str) -> Commands:
    """The subcommands of a command such as `site`. Several modules may add to one group."""
    parser = commands.choices.get(name) or commands.add_parser(name, help=help, description=help)
    if parser.get_default("subcommands") is None:
        parser.set_defaults(subcommands=parser.add_subparsers(title="commands", metavar="COMMAND", required=True))
    group: Commands = parser.get_default("subcommands")
    return group


def duration(text: str) -> float:
    """An argument such as 90, 90s, 20m or 1h30m, in seconds."""
    from exactmerge.client.units import seconds

    try:
        return seconds(text)
    except Refused as error:
        raise argparse.ArgumentTypeError(str(error)) from error


def names(text: str) -> list[str]:
    """An argument such as q_proj,v_proj. A name that has a comma goes in double quotes, as in CSV."""
    rows = csv.reader(text.splitlines(), skipinitialspace=True)
    found = [name.strip() for row in rows for name in row if name.strip()]
    if not found:
        raise argparse.ArgumentTypeError("give one name, or several with commas between")
    return found


def which_version(text: str) -> int | str:
    """An argument such as 12, best or held."""
    if not (text.isdecimal() or text in ("best", "held")):
        raise argparse.ArgumentTypeError("give a version's number, best or held")
    return int(text) if text.isdecimal() else text


def assignments(text: str) -> dict[str, Any]:
    """An argument such as loss=1.3,steps=40, or a JSON object. A value that is not a number, true or false is text."""

    def value_of(word: str) -> object:
        for parse in (int, float):
            with contextlib.suppress(ValueError):
                return parse(word)
        return {"true": True, "false": False}.get(word.lower(), word)

    if text.lstrip().startswith("{"):
        return dict(json.loads(text))
    found: dict[str, Any] = {}
    last = ""
    for item in [] if text.lower() in ("", "none") else names(text):
        name, sign, word = (part.strip() for part in item.partition("="))
        if not sign and isinstance(found.get(last), str):  # A list, as in targets=q_proj,v_proj
            found[last] += f",{name}"
        elif not sign or name in found:
            raise argparse.ArgumentTypeError("give NAME=VALUE, or several with commas between, and each name once")
        else:
            found[name], last = value_of(word), name
    return found


def login_file() -> Path:
    return Path(os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config") / "exactmerge" / "login.json"


def _saved_login() -> Connection | None:
    try:
        saved = json.loads(login_file().read_text(encoding="utf-8-sig"))
        return Connection(str(saved["url"]), str(saved["token"]), saved.get("ca"))
    except FileNotFoundError:
        return None
    except (ValueError, KeyError, TypeError) as error:
        raise Refused(f"{login_file()} cannot be read as a login; run `exactmerge login` again") from error


def connection(args: argparse.Namespace) -> Connection:
    """Each setting from its option, else the environment, else the saved login."""
    from exactmerge.client.http.addresses import parse_urls

    url, token, ca = (
        getattr(args, name) or os.environ.get(f"EXACTMERGE_{name.upper()}") for name in Connection._fields
    )
    try:
        saved = None if url and token and ca else _saved_login()
    except (Refused, OSError):
        if not (url and token):
            raise
        saved = None  # Only its CA would have been used, and `login` must be able to replace it.
    # A saved token is sent only to the cluster that it was saved for.
    if saved and (not url or set(parse_urls(url)) <= set(parse_urls(saved.url))):
        url, token, ca = url or saved.url, token or saved.token, ca or saved.ca
    if not url:
        raise Refused("no cluster is given: pass --url, set EXACTMERGE_URL or run `exactmerge login`")
    if not token:
        raise Refused("no token is given: pass --token, set EXACTMERGE_TOKEN or run `exactmerge login`")
    return Connection(url, token, ca)


def open_admin(args: argparse.Namespace) -> "Admin":
    from exactmerge.client.admin.admin import Admin

    url, token, ca = connection(args)
    return Admin(url, token, ca=ca, patience_s=args.patience, progress=sys.stderr.isatty())


def open_site(args: argparse.Namespace, folder: str | Path) -> "Site":
    spare_blas_threads()
    from exactmerge.client.site.site import Site

    url, token, ca = connection(args)
    return Site(url, token, folder, ca=ca, patience_s=args.patience, progress=sys.stderr.isatty())


@contextlib.contextmanager
def needing_server() -> Iterator[None]:
    try:
        yield
    except ModuleNotFoundError as error:
        if not (error.name or "").startswith("cryptography"):
            raise
        raise Refused(
            "certificates and backups need cryptography 50 or later; in a checkout, run pip install '.[server]'"
        ) from error


def spare_blas_threads() -> None:
    """Call before numpy loads. Its idle threads spin at start-up, and clients spread work by matrix instead."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")


def show(args: argparse.Namespace, value: object, text: str) -> None:
    """Print a command's result: `value` with --json, otherwise `text`."""
    if args.json:
        import msgspec

        print(json.dumps(msgspec.to_builtins(value, enc_hook=os.fspath), indent=2))
    elif text:
        print(text)


def table(rows: Sequence[Sequence[object]], indent: str = "") -> str:
    cells = [[printable(str(cell)) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    lines = ("  ".join(cell.ljust(width) for cell, width in zip(row, widths, strict=True)) for row in cells)
    return "\n".join(indent + line.rstrip() for line in lines)


def exit_code(error: Exception) -> int:
    if isinstance(error, Refused):
        return EXIT_REFUSED
    return EXIT_UNAVAILABLE if isinstance(error, Unavailable) else EXIT_ERROR


def report(args: argparse.Namespace, error: Exception) -> None:
    """Say on stderr why a command failed, and with --json also on stdout, in the form that the HTTP API uses."""
    outcome = {EXIT_REFUSED: "refused", EXIT_UNAVAILABLE: "unavailable", EXIT_ERROR: "error"}[exit_code(error)]
    print(f"exactmerge: {outcome}: {error}", file=sys.stderr)
    if getattr(args, "json", False):
        show(args, {"outcome": outcome, "code": getattr(error, "code", "error"), "message": str(error)}, "")
