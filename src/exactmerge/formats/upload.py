"""An upload is a pack. Part 0 is its cover, and part 1 + i is a bundle of the records of `Layout.parts[i]`.

The record of a matrix is empty if that is left out, and otherwise:

    rank (u16), start rank (u16), tag (4 ASCII bytes, padded with zeros), scale (f64), and then
    if it is plain:  A (rank, in), then B (out, rank), then zeros up to a multiple of 16 bytes
    if it is coded:  the size of B's stream (u32), B's stream, A's stream
    if it is counted: the weight (u64), each unit of A (bfloat16), each exponent (i16), and then as if it were coded

A record needs only its own matrix's head, so a merger reads only the parts for its own matrices.
"""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Annotated, Any, ClassVar

import numpy as np
from msgspec import Meta
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.arithmetic.sums.counts import Units
from exactmerge.arithmetic.types import BFLOAT16, FLOATS, Factors, raw_bytes
from exactmerge.errors import Damaged, Refused, quote
from exactmerge.formats import bundle
from exactmerge.formats.documents import Document, encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.own_code import COVER_NAME_BYTES, UNSEEN, Name, check_allowed_by_site, shortened
from exactmerge.formats.pack import ROW, Buffer, Header, digest
from exactmerge.formats.proof import Mask, TrainingId, Verdict

RECORD = struct.Struct("<HH4sd")
ALIGNMENT = 16
COVER_BYTES = 16384  # The mask of the largest model takes 11 KB.
UNVERIFIED = "unverified"  # the code of a refusal for want of proof
JOINED_BYTES = 1 << 18  # A record up to this is hashed quicker as one copy, since BLAKE3 is slow to regain its stride.
STREAM_BYTES = struct.Struct("<I")
WEIGHT = struct.Struct("<Q")
COUNTED = b"nI8\0"
FACTOR_DTYPES = {name.encode().ljust(4, b"\0"): FLOATS[name] for name in ("F32", "F16", "BF16")}
_TAGS = {dtype: tag for tag, dtype in FACTOR_DTYPES.items()}
# The dtype that a coded record decodes to, and whether it was rounded.
_CODED = {
    b"cF32": (FLOATS["F32"], False),
    b"cF16": (FLOATS["F16"], False),
    b"cB16": (FLOATS["BF16"], False),
    b"rF32": (FLOATS["F32"], True),
}
_CODED_TAGS = {kind: tag for tag, kind in _CODED.items()}


@dataclass(frozen=True, slots=True)
class Coded:
    """Factors as codec.change codes them."""

    rank: int
    start_rank: int
    scale: float
    dtype: np.dtype[Any]
    rounded: bool
    streams: tuple[Buffer, Buffer]  # of B and of A
    units: Units | None = None  # if the rounded change is rounded once more, to counts of these


class Cover(Document, frozen=True):
    """Uploads of format 1 have only plain records. Those that were stored are still read, and no new one is taken.

    Format 3 adds counted records, and format 4 adds fields by which a node may refuse an upload.
    """

    NEWEST: ClassVar[int] = 4
    site: str
    version: Annotated[int, Meta(ge=0)]  # that the site trained from; the upload belongs to the next round
    manifest: str  # the digest of that version's manifest
    examples: Annotated[int, Meta(ge=1, le=limits.EXAMPLES)]
    stamped: bool  # whether the adapter itself showed where it started
    vouched: bool = False  # it was pushed with --assume-start
    factors: Annotated[str, Meta(pattern=r"^([0-9a-f]{16})?\Z")] = ""  # `adapter_digest`, unless the header shows it
    rounding_norm: Annotated[float, Meta(ge=0, le=1e40)] = 0.0  # of the sent update less the exact one
    rounding_error: Annotated[float, Meta(ge=0, le=1)] = 0.0  # the same, relative to the exact one
    verified: bool = False  # its maker has matched the exact factors with a proof of their start
    training: TrainingId = ""  # of that proof
    values: Annotated[str, Meta(pattern=r"^([0-9a-f]{16})?\Z")] = ""  # the adapter's `values_digest`, if it has one
    own_code: Annotated[tuple[Name, ...], Meta(max_length=COVER_NAME_BYTES)] = ()  # that the site allows
    unreached: Mask = b""  # as in that proof
    cut_short: bool = False  # A pause, a signal or a late start left the site under half of a round's work.
    since: Annotated[int, Meta(ge=0)] | None = None  # as in that proof
    heeded: Annotated[str, Meta(max_length=16)] | None = None  # as in its pull's stamp; None before 0.11.0

    @property
    def oldest_start(self) -> int:
        """The first version that some of its steps may have been taken on."""
        if self.verified and UNSEEN in self.own_code:  # A verifier before 0.8.0 forgot a carry at the next step.
            return self.version - limits.CARRIED_VERSIONS
        return self.version if self.since is None else min(self.version, self.since)

    def with_verdict(self, verdict: Verdict, is_private: bool = False) -> "Cover":
        """A private upload must not show which matrices its records have reached."""
        cover = replace(self, own_code=shortened(verdict.own_code, COVER_NAME_BYTES), since=verdict.since)
        if verdict.state != "verified":
            return replace(cover, verified=False, training="")
        unreached = b"" if is_private else verdict.unreached
        return replace(cover, verified=True, training=verdict.training, unreached=unreached)


def check_format(cover: Cover) -> None:
    if cover.format == 1:
        raise Refused(
            "this upload was made by a release before 0.4.0; run `pip install -U exactmerge` and push again", "upgrade"
        )


def check_not_wrong(verdict: Verdict) -> None:
    """No option and no policy overrides proof of a wrong start."""
    if verdict.state == "wrong":
        raise Refused(verdict.reason, "wrong_start")


def check_verdict(verdict: Verdict, site: str, vouched: bool) -> None:
    """What a proof forbids this site to send, by whichever route."""
    check_not_wrong(verdict)
    if verdict.site not in ("", site) and not vouched:
        raise Refused(
            f"this adapter was trained on a pull of site {quote(verdict.site)}, which may push or carry it "
            "too, and then it would count twice. Begin each site's training at its own pull, with an output_dir "
            "of its own. Only if no other site will send it, push with --assume-start (assume_start=True)",
            "duplicate",
        )
    check_allowed_by_site(verdict.own_code, verdict.allowed_code)


def lack_of_proof(model: str, reason: str) -> Refused:
    return Refused(
        f"this push has no proof of its start: {reason}. Train with `exactmerge run -- python train.py`. Or, if you "
        "are sure that it was trained from this pull, send it as it is with --assume-start (assume_start=True). The "
        f"admin can take such pushes from all sites: `exactmerge model policy {model} --allow-unverified`",
        UNVERIFIED,
    )


def cover_part(cover: Cover) -> bytes:
    text = encode(cover)
    return text + b" " * (-len(text) % ALIGNMENT)


def record_buffers(factors: Factors | Coded | None) -> list[Buffer]:
    """A record as views of the factors' own memory."""
    if factors is None:
        return []
    if isinstance(factors, Coded):
        tag, (first, second) = _CODED_TAGS[factors.dtype, factors.rounded], factors.streams
        lead = RECORD.pack(factors.rank, factors.start_rank, COUNTED if factors.units else tag, factors.scale)
        if units := factors.units:
            lead += WEIGHT.pack(units.weight) + units.a.tobytes() + units.exponents.tobytes()
        return [lead + STREAM_BYTES.pack(len(first)), first, second]
    lead = RECORD.pack(factors.rank, factors.start_rank, _TAGS[factors.a.dtype], factors.scale)
    a, b = raw_bytes(factors.a), raw_bytes(factors.b)
    return [lead, a, b, bytes(-(len(a) + len(b)) % ALIGNMENT)]


def _digest(buffers: Sequence[Buffer]) -> str:
    return digest(b"".join(buffers)) if sum(map(len, buffers)) <= JOINED_BYTES else digest(*buffers)


def record_digest(record: Factors | Coded | None) -> str:
    return _digest(record_buffers(record))


def part_buffers(records: Sequence[Sequence[Buffer]]) -> list[Buffer]:
    """From the buffers of each of its records."""
    index = bundle.index([sum(map(len, record)) for record in records])
    return [buffer for buffers in ([index], *records) for buffer in buffers if len(buffer)]


def upload_buffers(
    cover: Cover, records: Sequence[Factors | Coded | None], digests: Sequence[str] = (), layout: Layout | None = None
) -> tuple[Header, list[Buffer]]:
    """The header of an upload, and the whole pack as buffers to send end to end.

    The records' `digests` may be known. Without a `layout`, each record has a part of its own.
    """
    runs = layout.parts if layout else [range(matrix, matrix + 1) for matrix in range(len(records))]
    digests = digests or list(map(record_digest, records))
    cover = replace(cover, format=Cover.NEWEST)
    if len(runs) < len(records) and not cover.factors:
        cover = replace(cover, factors=adapter_digest(digests))
    parts = [part_buffers([record_buffers(records[matrix]) for matrix in run]) for run in runs]
    hashes = [digests[run.start] if len(run) == 1 else _digest(part) for run, part in zip(runs, parts, strict=True)]
    lead, sizes = cover_part(cover), (sum(map(len, part)) for part in parts)
    header = Header.build([(len(lead), digest(lead)), *zip(sizes, hashes, strict=True)])
    return header, [header.raw, lead, *(buffer for part in parts for buffer in part)]


def records_in(data: Buffer, layout: Layout, part: int) -> dict[int, memoryview]:
    """The records in one part of an upload, by matrix."""
    return records_of(data, layout.parts[part - 1], part)


def records_of(data: Buffer, matrices: range, part: int) -> dict[int, memoryview]:
    """The same, from the matrices that the part has."""
    try:
        return dict(zip(matrices, bundle.split(data, len(matrices)), strict=True))
    except Damaged as error:  # Its hash was right, so it was made so.
        raise Refused(f"part {part} of the upload is malformed: {error}") from error


def adapter_digest(hashes: Iterable[str]) -> str:
    """From the digests of its plain records. So it is the same however the adapter was coded or rounded."""
    return digest(*(one.encode() for one in hashes))[:16]


def name_of(records: Sequence[Factors | None]) -> str:
    """The `adapter_digest` of an adapter, before any pack is made of it."""
    return adapter_digest(map(record_digest, records))


def factors_digest(header: Header, cover: Cover) -> str:
    """The same, read from a pack. `cover` must be the pack's own, to which `upload_buffers` may have added it."""
    return cover.factors or adapter_digest(map(header.hash_of, range(1, len(header.sizes))))


def adapter_name(known_by: str, examples: int) -> str:
    """From a digest of its factors or of its values. Equal for two pushes of one adapter with the same weight."""
    return known_by and f"{known_by}.{examples}"


def _check_types(factors: object, module: str) -> None:
    if not isinstance(factors, Factors):
        raise Refused(f"{module}: a record must be Factors or None, not {type(factors).__name__}")
    for factor in (factors.b, factors.a):
        if not isinstance(factor, np.ndarray) or isinstance(factor, np.matrix):
            raise Refused(f"{module}: the factors must be NumPy arrays, not {type(factor).__name__}; use np.asarray")
    if factors.a.dtype not in _TAGS or factors.b.dtype != factors.a.dtype:
        raise Refused(f"{module}: both factors must be float32, both float16 or both bfloat16")
    if not hasattr(factors.scale, "__float__"):
        raise Refused(f"{module}: the scale must be a number, not {type(factors.scale).__name__}")
    if not hasattr(factors.start_rank, "__index__"):
        raise Refused(f"{module}: the start rank must be an int, not {type(factors.start_rank).__name__}")


def check_shapes(records: Sequence[Factors | None], layout: Layout) -> None:
    if len(records) != len(layout.matrices):
        raise Refused(f"the upload has {len(records)} records and the model has {len(layout.matrices)} matrices")
    for matrix, (factors, spec) in enumerate(zip(records, layout.matrices, strict=True)):
        if factors is None:
            continue
        _check_types(factors, spec.module)
        rank = factors.rank if factors.a.ndim else 0
        if (factors.b.shape, factors.a.shape) != ((spec.rows, rank), (rank, spec.columns)):
            raise Refused(
                f"{spec.module}: B has shape {factors.b.shape} and A has shape {factors.a.shape}, but the base needs "
                f"({spec.rows}, r) and (r, {spec.columns})"
            )
        _check_lead(factors.rank, factors.start_rank, factors.scale, layout, matrix)


def _record_size(layout: Layout, matrix: int, rank: int, item_bytes: int) -> int:
    size = RECORD.size + rank * (layout.matrices[matrix].rows + layout.matrices[matrix].columns) * item_bytes
    return size + -size % ALIGNMENT


def _largest_part(layout: Layout, matrices: range) -> int:
    records = sum(_record_size(layout, matrix, layout.largest_rank(matrix), 4) for matrix in matrices)
    return bundle.index_bytes(len(matrices)) + records


def largest_upload(layout: Layout) -> int:
    records = sum(_largest_part(layout, matrices) + ROW.size for matrices in layout.parts)
    return min(limits.UPLOAD_BYTES, records + 2 * COVER_BYTES)


def check_sizes(header: Header, layout: Layout) -> None:
    """Refuse, from its header alone, an upload that cannot fit the model."""
    cover, *records = header.sizes
    if len(records) != len(layout.parts):
        grouped = f", in {len(layout.parts)} parts" if len(layout.parts) < len(layout.matrices) else ""
        raise Refused(
            f"the upload has {len(records)} records and the model has {len(layout.matrices)} matrices{grouped}"
        )
    if not 0 < cover <= COVER_BYTES:
        raise Refused(f"the upload's cover must have 1 to {COVER_BYTES} bytes")
    if not any(records):
        raise Refused("the upload is empty: it has no factors")
    if header.total_size > limits.UPLOAD_BYTES:
        raise Refused(f"the upload is over the limit of {limits.UPLOAD_BYTES} bytes", "too_large")
    for matrices, size in zip(layout.parts, records, strict=True):
        if size > _largest_part(layout, matrices):
            module = layout.matrices[matrices.start].module + (" or its neighbours" if len(matrices) > 1 else "")
            raise Refused(f"{module}: the factors exceed the model's largest rank, {layout.max_rank}", "too_large")


def _check_lead(rank: int, start_rank: int, scale: float, layout: Layout, matrix: int) -> None:
    module = layout.matrices[matrix].module
    if not 1 <= rank <= layout.largest_rank(matrix):
        raise Refused(f"{module}: rank {rank} is outside the model's range of 1 to {layout.max_rank}")
    if not 0 <= start_rank <= layout.head_rank(matrix):
        raise Refused(f"{module}: the start rank {start_rank} is larger than the head")
    if not abs(scale) <= limits.SCALE:
        raise Refused(f"{module}: the scale {scale} is not a finite number up to {limits.SCALE:g}")


def _streams(data: memoryview) -> tuple[Buffer, Buffer]:
    end = STREAM_BYTES.size + STREAM_BYTES.unpack_from(data)[0]
    return data[STREAM_BYTES.size : end], data[end:]


def parse_record(data: Buffer, layout: Layout, matrix: int) -> Factors | Coded | None:
    """Views of `data`. Values and streams are not looked at."""
    if not len(data):
        return None
    spec, rest = layout.matrices[matrix], memoryview(data)[RECORD.size :]
    if len(rest) <= STREAM_BYTES.size:
        raise Refused(f"{spec.module}: the record is cut short")
    rank, start_rank, tag, scale = RECORD.unpack_from(data)
    _check_lead(rank, start_rank, scale, layout, matrix)
    if tag in _CODED:
        return Coded(rank, start_rank, scale, *_CODED[tag], _streams(rest))
    if tag == COUNTED:
        if len(rest) <= (end := WEIGHT.size + 4 * rank) + STREAM_BYTES.size:
            raise Refused(f"{spec.module}: the record is cut short")
        fields = np.frombuffer(rest[WEIGHT.size : end], np.int16).copy()
        units = Units(WEIGHT.unpack_from(rest)[0], fields[:rank].view(BFLOAT16), fields[rank:])
        return Coded(rank, start_rank, scale, FLOATS["F32"], True, _streams(rest[end:]), units)
    dtype = FACTOR_DTYPES.get(tag)
    if dtype is None:
        raise Refused(f"{spec.module}: factors must be float32, float16 or bfloat16")
    if len(data) != _record_size(layout, matrix, rank, dtype.itemsize):
        raise Refused(f"{spec.module}: the record's size does not fit the shape of the matrix at rank {rank}")
    a = np.frombuffer(data, dtype, rank * spec.columns, RECORD.size)
    b = np.frombuffer(data, dtype, spec.rows * rank, RECORD.size + a.nbytes)
    return Factors(b.reshape(spec.rows, rank), a.reshape(rank, spec.columns), scale, start_rank)
