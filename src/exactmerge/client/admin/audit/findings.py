"""Gathers what an audit finds of one version's copies, papers and weights, and gives the verdict."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from exactmerge.client.admin.admin import Admin
from exactmerge.client.admin.audit.comparing import MatrixCheck
from exactmerge.client.admin.audit.recomputing import Counted, Manifests, Recomputation
from exactmerge.client.blas import one_blas_thread
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import Version, get_exact, get_origin, get_version, wait_for_fold
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats.api import CopyCheck, ModelStatus, VersionStatus
from exactmerge.formats.manifest import EMPTY, Manifest, Receipt, Receipts, Result


class Audit(Struct, frozen=True):
    model: str
    version: int
    manifest: str
    verdict: Literal["passed", "failed", "incomplete"]
    problems: list[str]
    not_recomputed: str | None  # why the weights could not be checked
    restores: int | None
    counted: list[Counted]
    dropped: list[Receipt]
    copies: list[CopyCheck]
    matrices: list[MatrixCheck]
    rounding_error: float = 0.0  # of the uploads together, relative to the mean update


def _paper_problems(version: Version, receipts: Receipts) -> Iterator[str]:
    manifest, counted = version.manifest, receipts.counted
    if (manifest.sites, manifest.examples) != (len(counted), sum(receipt.examples for receipt in counted)):
        yield "the manifest's totals do not match the receipts"
    if len({receipt.site for receipt in counted}) != len(counted):
        yield "a site is counted twice"
    if any(receipt.round != version.number for receipt in counted):
        yield "an upload of another round is counted"


def _is_fold_of(exact: Version, published: Version) -> bool:
    """Whether it changes nothing but what a fold makes."""

    def fixed(result: Result, is_deferred: bool) -> Result:
        result = replace(result, spill=EMPTY, update=(), deferred=False)
        made = replace(result, blob="", residual=EMPTY, packed_bytes=0, grid=EMPTY, patch=EMPTY)
        return replace(made, grid_hash="", counts_hash="", has_guide=False) if is_deferred else result

    def papers(manifest: Manifest) -> Manifest:
        rows = zip(manifest.shards, published.manifest.shards, strict=False)
        shards = tuple(fixed(result, was.deferred) for result, was in rows)
        return replace(manifest, format=Manifest.NEWEST, fold_of=None, shards=shards)

    return exact.manifest.fold_of == published.digest and papers(exact.manifest) == papers(published.manifest)


def _copy_problems(copies: list[CopyCheck], dropped: Sequence[Receipt]) -> Iterator[str]:
    needless = {receipt.upload for receipt in dropped}
    for copy in copies:
        if copy.state == "damaged":
            yield f"the copy of blob {copy.blob} on {copy.node} was damaged; the cluster replaces it from a good one"
        elif copy.state == "lost" and copy.blob not in needless:
            yield f"no node has a good copy of blob {copy.blob}; only a backup can bring it back"


def _kept(status: ModelStatus) -> dict[int, VersionStatus]:
    return {item.version: item for item in (*status.versions, status.held) if item}


class _Findings:
    """Of one version. They stand even if the audit cannot be taken to its end."""

    def __init__(self, admin: Admin, model: str, kept: Mapping[int, VersionStatus], number: int) -> None:
        self._admin, self._model, self._kept, self._number = admin, model, kept, number
        self.copies: list[CopyCheck] = []
        self.receipts = Receipts(())
        self.problems: list[str] = []
        self.matrices: list[MatrixCheck] = []

    @property
    def counted(self) -> list[Counted]:
        total = sum(receipt.examples for receipt in self.receipts.counted)
        return [
            Counted(item.site, item.examples, item.examples / total, item.upload, item.rounding_error)
            for item in self.receipts.counted
        ]

    @property
    def _before(self) -> int:
        restores = self._kept[self._number].restores
        return max(0, self._number - 1) if restores is None else restores

    def expired(self, kept: Mapping[int, VersionStatus]) -> str | None:
        """Why the weights cannot be checked, if the cluster keeps only these versions."""
        if self._number not in kept:
            return "it is no longer kept (keep_versions)"
        if self._before not in kept:
            return f"version {self._before}, which it was made from, is no longer kept (keep_versions)"
        if kept[self._number].sites and not kept[self._number].uploads_kept:
            return "its uploads have been deleted (keep_uploads)"
        return None

    def _load(self, number: int) -> Version:
        return self._admin.run(get_version(self._admin.transport, self._model, number, self._kept[number].manifest))

    def gather(self) -> None:
        admin, number = self._admin, self._number
        try:
            if self._kept[number].unfolded:
                admin.run(wait_for_fold(admin.transport, self._model, number))
        finally:  # Before any read, since that repairs the damage that it meets.
            self.copies = admin.check_copies(self._model, number)
        audited = self._load(number)
        path = route("models", self._model, "versions", number, "receipts")
        self.receipts = admin.run(admin.transport.get(path, Receipts))
        self.problems += _paper_problems(audited, self.receipts)
        if number - 1 in self._kept and audited.manifest.parent != self._kept[number - 1].manifest:
            self.problems.append(f"its parent is not version {number - 1}")
        if not self.expired(self._kept):
            self._recompute(audited)

    def _recompute(self, audited: Version) -> None:
        admin, counted = self._admin, self.counted
        layout = admin.run(get_origin(admin.transport, audited.manifest)).layout
        both = self._load(self._before), audited
        before, version = (Manifests(one, admin.run(get_exact(admin.transport, one))) for one in both)
        if audited.manifest.deferred and not _is_fold_of(version.exact, audited):
            self.problems.append("its exact manifest does not describe the version that sites get")
        job = Recomputation(admin.transport, layout, self._load(0), before, version)
        try:
            with admin.progress_bar("audit", sum(spec.size for spec in layout.matrices)) as bar, one_blas_thread():
                admin.run(job.run(counted, bar))
        finally:
            self.problems += job.problems
            self.matrices = job.matrices
        combined = math.hypot(*(item.weight * job.rounding_norms[item.site] for item in counted))
        stated = audited.manifest.rounding_error * (math.hypot(*job.update_norms) or 1.0)
        if not math.isclose(combined, stated, rel_tol=1e-3):
            self.problems.append("the rounding error that it states does not follow from those of its uploads")

    def all_problems(self) -> list[str]:
        return list(dict.fromkeys((*_copy_problems(self.copies, self.receipts.dropped), *self.problems)))


def audit(admin: Admin, model: str, version: int | None = None) -> Audit:
    status = admin.model_status(model)
    kept = _kept(status)
    number = status.version if version is None else version
    if number is None or number not in kept:
        raise Refused(f"model {model} has no version {number}; it keeps {', '.join(map(str, kept))}", "not_found")
    found = _Findings(admin, model, kept, number)
    obstacle = found.expired(kept)
    try:
        found.gather()
    except (Refused, Unavailable) as error:
        if found.all_problems() or error.code in ("sealed", "erased", "folding"):
            obstacle = str(error)
        elif (obstacle := found.expired(_kept(admin.model_status(model)))) in (None, found.expired(kept)):
            raise  # It was not for something that expired meanwhile.
    problems = found.all_problems()
    return Audit(
        model=model,
        version=number,
        manifest=kept[number].manifest,
        verdict="failed" if problems else "incomplete" if obstacle else "passed",
        problems=problems,
        not_recomputed=obstacle,
        restores=kept[number].restores,
        counted=found.counted,
        dropped=list(found.receipts.dropped),
        copies=found.copies,
        matrices=found.matrices,
        rounding_error=kept[number].rounding_error,
    )
