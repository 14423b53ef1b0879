"""`exactmerge backup`, `restore` and `snapshot`."""

import argparse
import os
from typing import TYPE_CHECKING

from exactmerge.cli.common import (
    EXIT_ERROR,
    EXIT_UNAVAILABLE,
    Commands,
    add_command,
    add_group,
    open_admin,
    show,
    spare_blas_threads,
    table,
)
from exactmerge.cli.status import moment

if TYPE_CHECKING:
    from exactmerge.client.admin.backup import Summary

WHY_LACKING = {
    None: "of which no copy could be reached when it was taken",
    "role": "since it was not taken by an auditor",
    "sealed": "which are sealed",
}


def add_key_option(parser: argparse.ArgumentParser) -> None:
    # Off, since a lost key loses the backup. Give one wherever others can read the medium.
    # See journal/backup-encryption.md.
    parser.add_argument(
        "--key-file",
        default=os.environ.get("EXACTMERGE_BACKUP_KEY_FILE"),
        metavar="FILE",
        help="the key that the backup is encrypted with, from `openssl rand -hex 32` (EXACTMERGE_BACKUP_KEY_FILE)",
    )


def add_exposure_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--accept-exposure",
        action="store_true",
        help="do not hold a round that comes back, though publishing it again can give a site's update away",
    )


def register(commands: Commands) -> None:
    backup = add_command(commands, "backup", "add a snapshot of a running cluster to a backup", _backup, connects=True)
    backup.add_argument(
        "--out", required=True, metavar="PLACE", help="a folder or s3://BUCKET/PREFIX, new or with an earlier backup"
    )
    backup.add_argument(
        "--forget", action="append", default=[], metavar="ID", help="erase this deleted model from every snapshot"
    )
    restore = add_command(
        commands, "restore", "put a snapshot's models on a cluster that lacks them", _restore, connects=True
    )
    group = add_group(commands, "snapshot", "list, verify or prune a backup's snapshots; needs no cluster")
    listing = add_command(group, "list", "list the snapshots", _list)
    verify = add_command(group, "verify", "read and hash the snapshots", _verify)
    prune = add_command(group, "prune", "delete snapshots, and the blobs that no other needs", _prune)
    for parser in (restore, listing, verify, prune):
        parser.add_argument("--from", dest="folder", required=True, metavar="PLACE", help="a folder or s3:// URL")
    for parser in (backup, restore, listing, verify, prune):
        add_key_option(parser)
    restore.add_argument("--snapshot", metavar="ID", help="from `snapshot list` (by default the newest)")
    restore.add_argument(
        "--model",
        action="append",
        default=[],
        metavar="NAME",
        help="only this model, by name or id; even a deleted one",
    )
    add_exposure_option(restore)
    restore.add_argument("--check", action="store_true", help="the same as `snapshot verify`")
    verify.add_argument("--snapshot", metavar="ID", help="only this one")
    prune.add_argument("--keep", type=int, metavar="N", help="keep the newest N of each history")
    prune.add_argument("--drop", action="append", default=[], metavar="ID", help="delete this snapshot")


def _show(args: argparse.Namespace, summary: "Summary", done: str, *notes: str) -> None:
    from exactmerge.client.units import size_text

    sizes = f"{summary.blobs:,} blobs, {size_text(summary.bytes)}, of which {size_text(summary.moved_bytes)} copied now"
    rows = [(name, f"version {version}", summary.manifests[name]) for name, version in summary.versions.items()]
    lines = [f"{done} {summary.folder}: {sizes}.", f"Snapshot {summary.snapshot} is of {moment(summary.time)}."]
    lines += [table(rows, "  "), *(f"It lacks {gap}." for gap in summary.gaps)]
    lines += [
        f"It lacks {len(sites)} accepted uploads to {name}, {WHY_LACKING[summary.withheld.get(name)]}."
        for name, sites in summary.lost.items()
    ]
    lines += [
        f"The backup keeps the deleted model {name}: `restore --model {model_id}` brings that back, "
        f"and `backup --forget {model_id}` erases it."
        for model_id, name in summary.deleted.items()
    ]
    show(args, summary, "\n".join(filter(None, [*lines, *notes])))


def _backup(args: argparse.Namespace) -> int:
    spare_blas_threads()
    from exactmerge.client.admin.backup import back_up

    summary = back_up(open_admin(args), args.out, args.forget, key_file=args.key_file)
    _show(args, summary, "Backed up to")
    causes = {summary.withheld.get(name) for name in summary.lost}
    return EXIT_ERROR if "role" in causes else EXIT_UNAVAILABLE if None in causes else 0


def _restore(args: argparse.Namespace) -> int:
    if args.check:
        _verify(args)
        return 0
    spare_blas_threads()
    from exactmerge.client.admin.backup import restore
    from exactmerge.rounds.identity.tokens import how_to_unlock

    admin, accepts = open_admin(args), args.accept_exposure
    summary = restore(admin, args.folder, args.model, args.snapshot, key_file=args.key_file, accept_exposure=accepts)
    notes = [
        f"Model {name} is there already, and was left as it is. To put the backup in its place, delete it first."
        for name in summary.versions
        if name not in summary.restored
    ]
    notes += [
        f"The sites of {name} are locked, since this cluster cannot know of all revocations after the snapshot. "
        f"To let them in, {how_to_unlock(name)}."
        for name in summary.locked
    ]
    if summary.unread:
        notes.append("A part of the log could not be read. Run the restore again, before any prune, to add it.")
    done = f"Restored {', '.join(summary.restored)} from" if summary.restored else "Nothing was restored from"
    _show(args, summary, done, *notes)
    return EXIT_UNAVAILABLE if summary.unread else 0


def _verify(args: argparse.Namespace) -> None:
    spare_blas_threads()
    from exactmerge.client.admin.backup import verify

    _show(args, verify(args.folder, args.snapshot, key_file=args.key_file), "Nothing is wrong with")


def _list(args: argparse.Namespace) -> None:
    spare_blas_threads()
    from exactmerge.client.admin.backup import snapshots
    from exactmerge.rounds.archive.snapshots import tips, versions_text

    found = snapshots(args.folder, key_file=args.key_file)
    newest = {each.id for each in tips(found)}
    mark = "newest" if len(newest) == 1 else f"newest of one of {len(newest)} rival histories"
    rows: list[tuple[object, ...]] = [("snapshot", "taken", "models", "uploads", "")]
    listed = []
    for name, backup in found:
        uploads = {model.name: len(model.uploads) - len(model.lost) for model in backup.models}
        notes = [mark] * (name in newest) + [f"lacks {gap}" for gap in backup.gaps]
        rows.append((name, moment(backup.time), versions_text(backup), sum(uploads.values()), "; ".join(notes)))
        listed.append(
            {
                "id": name,
                "time": backup.time,
                "position": str(backup.lineage.position),
                "versions": {model.name: model.version for model in backup.models},
                "uploads": uploads,
                "gaps": backup.gaps,
                "newest": name in newest,
            }
        )
    show(args, listed, table(rows))


def _prune(args: argparse.Namespace) -> None:
    spare_blas_threads()
    from exactmerge.client.admin.backup import prune
    from exactmerge.client.units import size_text
    from exactmerge.rounds.review.obstacles import counted

    done = prune(args.folder, args.keep, args.drop, key_file=args.key_file)
    dropped, freed = counted(len(done.dropped), "snapshot"), size_text(done.freed_bytes)
    text = f"Deleted {dropped}, kept {len(done.kept):,}, and freed {freed}."
    if args.keep and len(done.kept) > args.keep:
        text += (
            " --keep counts only whole snapshots. It also spares rival histories, a model's last snapshot before a "
            "deletion with any that links it to the newest, and an earlier release's; --drop deletes those."
        )
    show(args, done, text)
