"""`exactmerge backup` and `restore`."""

import argparse
from typing import TYPE_CHECKING

from exactmerge.cli.common import Commands, add_command, open_admin, show, table
from exactmerge.cli.status import moment

if TYPE_CHECKING:
    from exactmerge.client.admin.backup import Summary


def register(commands: Commands) -> None:
    backup = add_command(commands, "backup", "copy a running cluster to a folder", _backup, connects=True)
    backup.add_argument("--out", required=True, metavar="FOLDER", help="a new folder, or an earlier backup to update")
    restore = add_command(commands, "restore", "put a backup on a new cluster", _restore, connects=True)
    restore.add_argument("--from", dest="folder", required=True, metavar="FOLDER", help="the backup")
    restore.add_argument("--check", action="store_true", help="only read and hash the backup; needs no cluster")


def _show(args: argparse.Namespace, summary: "Summary", done: str) -> None:
    from exactmerge.client.units import size_text

    sizes = f"{summary.blobs:,} blobs, {size_text(summary.bytes)}, of which {size_text(summary.moved_bytes)} copied now"
    rows = [(name, f"version {version}", summary.manifests[name]) for name, version in summary.versions.items()]
    show(args, summary, f"{done} {summary.folder}, as of {moment(summary.time)}: {sizes}.\n{table(rows, '  ')}")


def _backup(args: argparse.Namespace) -> None:
    from exactmerge.client.admin.backup import back_up

    _show(args, back_up(open_admin(args), args.out), "Backed up to")


def _restore(args: argparse.Namespace) -> None:
    from exactmerge.client.admin.backup import restore, verify

    if args.check:
        _show(args, verify(args.folder), "Nothing is wrong with")
    else:
        _show(args, restore(open_admin(args), args.folder), "Restored")
