"""Recovering a ledger that is a SQLite file. The files that it replaces stay in FILE.left/NUMBER-ID/."""

import asyncio
import os
import shutil
import sqlite3
from collections.abc import Collection
from contextlib import closing
from pathlib import Path

from exactmerge import durable, failpoints
from exactmerge.errors import ExactMergeError, Refused, Unavailable
from exactmerge.recovery import founding
from exactmerge.recovery.survey import Candidate, Survey, name_of
from exactmerge.rounds.state.ledger import Snapshot, Transaction
from exactmerge.rounds.state.view import View
from exactmerge.server.ledger.sqlite_tables import Tables

JOURNALS = ("-wal", "-shm")


def read(path: Path) -> View:
    if not path.is_file():
        raise Refused(f"there is no file {path}", "not_found")
    try:
        with closing(Tables(path)) as tables:
            if damage := tables.damage("entries"):  # An index that lacks a row would only hide it.
                raise Refused(damage)
            return View.of(tables.snapshot())
    except (sqlite3.Error, UnicodeDecodeError, ExactMergeError) as error:
        raise Refused(f"{path} cannot be read as a SQLite ledger: {error}") from error


def _damage(path: Path) -> str | None:
    with closing(Tables(path)) as tables:
        return tables.damage()


class _Unfinished:
    """A file that nothing else uses yet, so that all its writes can share one sync."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables

    async def snapshot(self) -> Snapshot:
        return Snapshot(self._tables.revision(), [])

    async def commit(self, transaction: Transaction) -> int | None:
        return self._tables.commit(transaction)


class SqliteHome:
    needs_stopped_nodes = True  # They would keep the old file open.

    def __init__(self, path: Path) -> None:
        self._path = path.resolve()
        self._left = Path(f"{self._path}.left")

    async def survey(self, survey: Survey) -> None:
        for path in (self._path, *sorted(self._left.glob(f"*/{self._path.name}"), reverse=True)):
            try:
                view = await asyncio.to_thread(read, path)
            except Refused as error:
                survey.unreadable.append(str(error))
                continue
            candidate = Candidate(name_of("ledger", path.name, view.founding.id), view, is_quorate=path == self._path)
            survey.add(candidate)
            if candidate.is_quorate and (damage := await asyncio.to_thread(_damage, path)):
                survey.unreadable.append(f"{path} has all its facts, but nodes cannot use it: {damage}")
            elif candidate.is_quorate and candidate in survey.candidates:
                survey.in_use = candidate

    def check(self, survey: Survey, lost: Collection[str]) -> None:
        if lost:
            raise Refused("--lost names members of an etcd ledger, and this one is a SQLite file")

    async def retire(self, lost: Collection[str]) -> None:
        """Only nodes write to the file, and they are stopped."""

    async def found(self, view: View) -> None:
        path, new = self._path, Path(f"{self._path}.new")
        # Numbered, so that of several copies of one ledger the last keeps the name that it was chosen by.
        left = self._left / f"{len(view.founding.replaces):04}-{view.founding.id}"
        left.mkdir(mode=0o700, parents=True)
        for ending in ("", *JOURNALS):
            Path(f"{new}{ending}").unlink(missing_ok=True)
        try:
            with closing(Tables(new)) as tables:
                tables.prepare()
                with tables.transaction("IMMEDIATE"):
                    await founding.fill(_Unfinished(tables), view)
        except sqlite3.Error as error:
            raise Unavailable(f"cannot write {new} ({error}); mend that, and run this again") from error
        for old in filter(durable.exists, (Path(f"{path}-wal"), path)):
            shutil.copyfile(old, left / old.name)
        durable.sync_tree(self._left)
        durable.sync(path.parent)
        for ending in JOURNALS:
            Path(f"{path}{ending}").unlink(missing_ok=True)
        durable.sync(path.parent)  # The old file's journal must never meet the new file.
        failpoints.reach("before_replacing_file")
        os.replace(new, path)
        durable.sync(path.parent)

    async def prune(self) -> None:
        if durable.exists(self._left):
            shutil.rmtree(self._left)

    async def aclose(self) -> None:
        """Nothing stays open."""
