"""Fills a workspace from the site's own copy of the base, as far as that matches. See journal/own-base.md."""

import contextlib
import logging
import os
from collections.abc import Sequence
from pathlib import Path

from exactmerge.checkpoints.local import LocalCopy, hub_cache, snapshots
from exactmerge.client.http.download import Span
from exactmerge.client.site.pull.pieces import Pieces, name_of
from exactmerge.client.units import size_text
from exactmerge.errors import Refused, quote
from exactmerge.formats.layout import Layout
from exactmerge.formats.pack import Buffer, digest

log = logging.getLogger(__name__)


class OwnBase:
    """`base` is a folder, or a name in the hub's cache. By default it is the name that the model was created from."""

    def __init__(self, base: str | Path | None, layout: Layout) -> None:
        self._base, self._layout, self._chunks = base, layout, layout.fixed_chunks()
        if base and os.path.isdir(folder := os.path.expanduser(base)):
            folders = [Path(folder), *sorted(Path(folder).glob("snapshots/*"))]
        else:
            folders = snapshots(str(base or layout.source), layout.revision) if base or layout.revision else []
        self._found = [LocalCopy(folder, layout) for folder in folders]
        self.copies = [copy for copy in self._found if copy.entries]

    def check_found(self, is_first: bool) -> None:
        """A mistake in the name would cost a first pull hours. A later one must go on after the copy is deleted."""
        if not self._base or self.copies:
            return
        troubles = [*(trouble for copy in self._found for trouble in copy.troubles), "no safetensors file"]
        absent = f"is neither a folder nor a model in the hub's cache, {hub_cache()}"
        message = f"the base {quote(str(self._base))} " + (f"has no weights: {troubles[0]}" if self._found else absent)
        if is_first:
            raise Refused(message)
        log.warning("%s; fetching what the workspace lacks", message)

    def take(self, span: Span, pieces: Pieces) -> bool:
        """Copy a piece of the base or a fixed chunk into the workspace, if it matches its hash."""
        for copy in self.copies:
            if (buffers := self._read(copy, span)) and digest(*buffers) == span.hash:
                pieces.write(name_of(span), buffers)
                return True
        return False

    def _read(self, copy: LocalCopy, span: Span) -> list[Buffer] | None:
        with contextlib.suppress(LookupError, OSError, Refused):
            if span.kind == "fixed":
                return [copy.chunk(self._chunks[span.item])]
            return [copy.tile(tile) for tile in self._layout.shards[span.item].tiles]
        return None

    def tell(self, wanted: Sequence[Span], missed: Sequence[Span]) -> None:
        missed_bytes, copy = sum(span.size for span in missed), self.copies[0]
        took = f"took {size_text(sum(span.size for span in wanted) - missed_bytes)} of the base from {copy.folder}"
        if not missed:
            return log.info("%s", took)
        log.warning(
            "%s; fetching the other %s, which is missing or different there, such as %s%s",
            *(took, size_text(missed_bytes), self._name(max(missed, key=lambda span: span.size))),
            f" ({copy.troubles[0]})" if copy.troubles else "",
        )

    def _name(self, span: Span) -> str:
        if span.kind == "fixed":
            return quote(self._chunks[span.item].name)
        matrices = self._layout.shards[span.item].matrices
        return quote(self._layout.matrices[matrices.start].key) + (" or one after it" if len(matrices) > 1 else "")
