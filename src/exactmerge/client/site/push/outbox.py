"""The uploads that a site keeps until their round is published, in case the cluster loses every copy.

A file is called MODEL_ID-ROUND.NAME, or ROUND.NAME if a release before 0.6.0 wrote it.
`train` keeps what a site's upload was trained on in MODEL_ID-ROUND.records-HASH, with a hash of the site's name.
"""

import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from operator import attrgetter
from pathlib import Path

from msgspec.structs import replace

from exactmerge.client.files import DRAFT, read_whole, sync, write_whole
from exactmerge.client.site.push.basis import Basis, Unjudged, Withdrawn
from exactmerge.errors import Damaged, Refused
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import Buffer, Header, digest
from exactmerge.formats.upload import Cover, factors_digest

ABANDONED_S = 3600  # A draft that nobody has written to for this long was left by a kill.


class Outbox:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.has_records: Callable[[Basis], bool | None] = Basis.is_in_its_file  # `train` asks its own file.

    def _paths(self, round: int, name: str = "?" * 64) -> list[Path]:
        """Of any model, since a name is a hash."""
        return [*sorted(self.folder.glob(f"*-{round}.{name}")), *self.folder.glob(f"{round}.{name}")]

    def names(self, round: int) -> list[str]:
        return [path.name.partition(".")[2] for path in self._paths(round)]

    def _covers(self, round: int) -> Iterator[tuple[str, Cover]]:
        """Of the uploads that are whole, each with its name."""
        for name in self.names(round):
            try:
                data = self.read(round, name)
                header = Header.parse(data, name)
                cover = decode(data[header.offsets[0] : header.offsets[1]], Cover, "a cover")
            except (Damaged, Refused):
                continue
            yield name, replace(cover, factors=factors_digest(header, cover))

    def find(self, wanted: Cover, exact: bool) -> str | None:
        """The name of a whole and durable upload of the same adapter with the same cover, however it was coded."""
        for name, cover in self._covers(wanted.version + 1):
            plain = replace(cover, format=wanted.format, values=wanted.values, rounding_norm=0.0, rounding_error=0.0)
            if plain == wanted and not (exact and cover.rounding_error):
                sync(self.folder)  # The push that wrote it may have been killed just before this.
                return name
        return None

    def has_adapter(self, wanted: Cover) -> bool:
        """Whatever its cover says of its start."""
        upload_of = attrgetter("site", "manifest", "factors", "examples")
        return any(upload_of(cover) == upload_of(wanted) for _, cover in self._covers(wanted.version + 1))

    def keep(self, model_id: str, round: int, name: str, buffers: Sequence[Buffer]) -> None:
        write_whole(self.folder / f"{model_id}-{round}.{name}", buffers, mode=0o600)

    def read(self, round: int, name: str) -> memoryview:
        """The whole pack, checked."""
        if not (paths := self._paths(round, name)):
            raise Damaged(f"{self.folder} has no copy of it")
        try:
            data = read_whole(paths[0])
        except OSError as error:
            raise Damaged(f"the copy in {self.folder} cannot be read: {error}") from error
        header = Header.parse(data, name)
        for part, size in enumerate(header.sizes):
            header.check(part, data[header.offsets[part] :][:size])
        return data[: header.total_size]

    def keep_basis(self, model_id: str, round: int, site: str, basis: Basis) -> None:
        """It replaces that of the site's earlier uploads to this round, so those go if they lack a record."""
        if (old := self._basis(model_id, round, site)) and old != basis and not self.has_records(old):
            for name in [name for name, cover in self._covers(round) if cover.site == site]:
                (self.folder / f"{model_id}-{round}.{name}").unlink(missing_ok=True)
            sync(self.folder)
        write_whole(self._basis_path(model_id, round, site), [encode(basis)], mode=0o600)

    def check_records(self, model_id: str, round: int, site: str) -> None:
        """Raises unless the site's upload to this round may be sent again."""
        if not (basis := self._basis(model_id, round, site)):
            return
        try:
            has_all = self.has_records(basis)
        except Refused as error:
            raise Unjudged(f"its records cannot be checked, since {error}") from None
        if has_all is None:
            raise Unjudged(
                "its file has changed, or `train` was given another. `exactmerge train` sends it again, given a file "
                "with all its records"
            )
        if not has_all:
            if basis.is_in_its_file():  # `train` has another file by now, and other commands would go by the old one.
                write_whole(self._basis_path(model_id, round, site), [encode(replace(basis, digest=None))], mode=0o600)
            raise Withdrawn("records that it was trained on have been removed")

    def bases(self, site: str) -> dict[tuple[str, int], Basis]:
        """Of the site's uploads to rounds that the folder has not seen published, by the model's id and the round."""
        named = (path.stem.rpartition("-") for path in self.folder.glob(f"*{self._basis_path('', 0, site).suffix}"))
        uploads = ((model_id, int(round)) for model_id, _, round in named)
        return {upload: basis for upload in uploads if (basis := self._basis(*upload, site))}

    def discard_basis(self, model_id: str, round: int, site: str) -> None:
        self._basis_path(model_id, round, site).unlink(missing_ok=True)

    def _basis(self, model_id: str, round: int, site: str) -> Basis | None:
        """None if the upload is not one of `train`."""
        path = self._basis_path(model_id, round, site)
        try:
            return decode(path.read_bytes(), Basis, str(path))
        except FileNotFoundError:
            return None

    def _basis_path(self, model_id: str, round: int, site: str) -> Path:
        return self.folder / f"{model_id}-{round}.records-{digest(site.encode())[:16]}"

    def discard(self, round: int, name: str) -> None:
        for path in self._paths(round, name):
            path.unlink(missing_ok=True)

    def discard_all(self, site: str) -> None:
        rounds = {path.stem.rpartition("-")[2] for path in self.folder.glob("*")}
        for round in map(int, filter(str.isdecimal, rounds)):
            for name in [name for name, cover in self._covers(round) if cover.site == site]:
                self.discard(round, name)

    def adopt(self, model_id: str) -> None:
        """Give this model the uploads that name none."""
        for path in self.folder.iterdir():
            if path.suffix != DRAFT and path.stem.isdecimal():
                with suppress(FileNotFoundError):
                    path.rename(path.with_name(f"{model_id}-{path.name}"))

    def discard_published(self, model_id: str, version: int) -> None:
        for path in self.folder.iterdir():
            owner, _, round = path.stem.rpartition("-")
            try:
                if path.suffix == DRAFT:
                    if time.time() - path.stat().st_mtime > ABANDONED_S:
                        path.unlink()
                elif owner == model_id and round.isdecimal() and int(round) <= version:
                    path.unlink()
            except FileNotFoundError:
                continue  # Another process of this site was quicker.
