"""`exactmerge backup` and `restore`."""

import argparse
from typing import TYPE_CHECKING

from exactmerge.cli.common import Commands, add_command, exit_code, open_admin, show, spare_blas_threads, table
from exactmerge.cli.status import moment
from exactmerge.errors import Unavailable

if TYPE_CHECKING:
    from exactmerge.client.admin.backup import Summary


def register(commands: Commands) -> None:
    backup = add_command(commands, "backup", "copy a running cluster to a folder", _backup, connects=True)
    backup.add_argument("--out", required=True, metavar="FOLDER", help="a new folder, or an earlier backup to update")
    backup.add_argument(
        "--forget", action="append", default=[], metavar="ID", help="erase this deleted model from the backup"
    )
    restore = add_command(
        commands, "restore", "put a backup's models on a cluster that lacks them", _restore, connects=True
    )
    restore.add_argument("--from", dest="folder", required=True, metavar="FOLDER", help="the backup")
    restore.add_argument(
        "--model",
        action="append",
        default=[],
        metavar="NAME",
        help="only this model, by name or id; even a deleted one",
    )
    restore.add_argument("--check", action="store_true", help="only read and hash the backup; needs no cluster")


def _show(args: argparse.Namespace, summary: "Summary", done: str, *notes: str) -> None:
    from exactmerge.client.units import size_text

    sizes = f"{summary.blobs:,} blobs, {size_text(summary.bytes)}, of which {size_text(summary.moved_bytes)} copied now"
    rows = [(name, f"version {version}", summary.manifests[name]) for name, version in summary.versions.items()]
    lines = [f"{done} {summary.folder}, as of {moment(summary.time)}: {sizes}.", table(rows, "  "), *notes]
    lines += [
        f"It keeps the deleted model {name}: `restore --model {model_id}` brings that back, "
        f"and `backup --forget {model_id}` erases it."
        for model_id, name in summary.deleted.items()
    ]
    lines += [
        f"It lacks {len(sites)} accepted uploads to {name}, of which no copy could be reached when it was taken."
        for name, sites in summary.lost.items()
    ]
    show(args, summary, "\n".join(filter(None, lines)))


def _backup(args: argparse.Namespace) -> int:
    spare_blas_threads()
    from exactmerge.client.admin.backup import back_up

    summary = back_up(open_admin(args), args.out, args.forget)
    _show(args, summary, "Backed up to")
    return exit_code(Unavailable("the backup lacks uploads")) if summary.lost else 0


def _restore(args: argparse.Namespace) -> None:
    spare_blas_threads()
    from exactmerge.client.admin.backup import restore, verify

    if args.check:
        _show(args, verify(args.folder), "Nothing is wrong with")
        return
    summary = restore(open_admin(args), args.folder, args.model)
    notes = [
        f"Model {name} is there already, and was left as it is. To put the backup in its place, delete it first."
        for name in summary.versions
        if name not in summary.restored
    ]
    done = f"Restored {', '.join(summary.restored)} from" if summary.restored else "Nothing was restored from"
    _show(args, summary, done, *notes)
