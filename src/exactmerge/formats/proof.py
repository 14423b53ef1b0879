"""What a trainer measured of an adapter's start, and what follows from it for a push. See docs/starts.md."""

import secrets
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from typing import Annotated, ClassVar, Literal

import numpy as np
from blake3 import blake3
from msgspec import Meta, Struct
from msgspec.structs import force_setattr

from exactmerge import limits
from exactmerge.arithmetic.types import FLOATS, Array, Factors, raw_bytes
from exactmerge.formats.documents import Document
from exactmerge.formats.own_code import UNSEEN, Names, patterns_of

PROOF_FILE = "exactmerge-proof.json"
PROOF_BYTES = limits.MIB
STAMP_LETTERS = limits.MATRICES // 4 + 256  # It may have a bit for each matrix, in hex.

State = Literal["verified", "unverified", "wrong"]
Casts = Annotated[tuple[Literal["F32", "F16", "BF16"], ...], Meta(max_length=8)]
Marks = Annotated[tuple[Annotated[str, Meta(max_length=32)], ...], Meta(max_length=3)]  # as held, and in 16 bits
# Drawn as a run leaves the pulled start, and kept by each run that goes on from it. It counts for one site only.
TrainingId = Annotated[str, Meta(pattern=r"^([0-9a-f]{16})?\Z")]
Mask = Annotated[bytes, Meta(max_length=limits.MATRICES // 8)]  # a bit for each matrix, the first in the highest
Trained = Mapping[int, Factors | Array]  # by matrix: its factors, or an extra's values


class Extra(Struct, frozen=True, array_like=True):
    matrix: int
    marks: Marks
    casts: Casts  # the dtypes that its start went through
    moved: bool


class _OfFormat2(Document, frozen=True, kw_only=True):
    """A new one states that format. msgspec lets only a class without positional fields change the default."""

    NEWEST: ClassVar[int] = 2
    format: int = NEWEST


class Proof(_OfFormat2, frozen=True):
    """Of one state of an adapter. Format 2 adds fields by which a push may be refused."""

    stamp: Annotated[str, Meta(max_length=STAMP_LETTERS)]  # of the pull that the model was compared with
    marks: Marks  # of the factors
    state: State
    reason: Annotated[str, Meta(max_length=2048)] = ""
    extras: Annotated[tuple[Extra, ...], Meta(max_length=limits.MATRICES)] = ()
    borrowed: Marks = ()  # of the first factors, if they were taken out of the base, as PiSSA's are
    base: Annotated[str, Meta(max_length=32)] = ""  # then, of a sample of what was left of it
    training: TrainingId = ""
    since: Annotated[int, Meta(ge=0)] | None = None  # the version under its oldest step, if work was carried into it
    site: Annotated[str, Meta(max_length=256)] = ""  # on whose pull the training began; none for pull.tar
    parent: Annotated[str, Meta(max_length=32)] = ""  # the mark of the last saved state that its steps went through
    own_code: Names = ()  # all that was on the model during its steps, and is not the libraries'
    allowed_code: Names = ()  # the patterns that those runs were given
    unreached: Mask = b""  # the matrices that had a gradient in none of its steps
    carried: Annotated[str, Meta(pattern=r"^([0-9a-f]{32})?\Z")] = ""  # the mark of the extras that a carry began it at

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.format < 2:  # It named no code. The site cannot know that either, so only a policy may object.
            force_setattr(self, "own_code", (UNSEEN,))
            force_setattr(self, "allowed_code", (UNSEEN,))
        force_setattr(self, "format", self.NEWEST)  # One that was read in an older format may be added to.


@dataclass(frozen=True)
class Verdict:
    state: State
    reason: str = ""  # unless it is verified
    casts: Mapping[int, Casts] = field(default_factory=dict)
    training: TrainingId = field(default="", compare=False)
    site: str = field(default="", compare=False)  # whose training that is
    own_code: tuple[str, ...] = field(default=(), compare=False)  # these three as in a proof
    allowed_code: tuple[str, ...] = field(default=(), compare=False)
    unreached: bytes = field(default=b"", compare=False)
    carried: str = field(default="", compare=False)  # as in a proof
    carried_extras: Mapping[int, Array] | None = field(default=None, compare=False)  # those, if they are at hand
    since: int | None = field(default=None, compare=False)  # as in a proof

    def allowing(self, own_code: str | Iterable[str]) -> "Verdict":
        return replace(self, allowed_code=self.allowed_code + patterns_of(own_code))

    @np.errstate(all="ignore")
    def start_of(self, matrix: int, pulled: Array) -> Array:
        """An extra as the trainer began with it. Its update is the trained values less these, plus `carried_work`."""
        values = (self.carried_extras or {}).get(matrix, pulled).reshape(pulled.shape)
        for dtype in self.casts.get(matrix, ()):
            values = values.astype(np.float32).astype(FLOATS[dtype])
        return values

    def carried_work(self, matrix: int, pulled: Array) -> Array | None:
        """What a carry added to an extra, before a trainer loaded it and so may have rounded that away."""
        if (carried := (self.carried_extras or {}).get(matrix)) is None:
            return None
        work: Array = carried.reshape(pulled.shape).astype(np.float64) - pulled.astype(np.float64)
        return work


def verdict_of(proof: Proof) -> Verdict:
    casts = {extra.matrix: extra.casts for extra in proof.extras}
    of_steps = (proof.training, proof.site, proof.own_code, proof.allowed_code, proof.unreached)
    return Verdict(proof.state, proof.reason, casts, *of_steps, proof.carried, since=proof.since)


def proof_of(verdict: Verdict, stamp: str, marks: Marks = ()) -> Proof:
    """The proof of values that take over this verdict. It has no extras."""
    return Proof(
        stamp,
        marks,
        verdict.state,
        verdict.reason,
        training=verdict.training,
        site=verdict.site,
        own_code=verdict.own_code,
        allowed_code=verdict.allowed_code,
        unreached=verdict.unreached,
    )


def new_training() -> TrainingId:
    return secrets.token_hex(8)


def worst(verdicts: Iterable[Verdict]) -> Verdict:
    return max(verdicts, key=lambda each: ("verified", "unverified", "wrong").index(each.state))


def mark(trained: Trained) -> str:
    """A hash of every entry and scale. Widening the dtype leaves it as it is."""
    hasher = blake3()
    for matrix in sorted(trained):
        item = trained[matrix]
        arrays, scale = ((item.b, item.a), item.scale) if isinstance(item, Factors) else ((item.reshape(-1),), 1)
        hasher.update(f"{matrix} {scale:.6g} {[values.shape for values in arrays]}".encode())
        for values in arrays:
            hasher.update(raw_bytes(values.astype(np.float32, copy=False)))
    return hasher.hexdigest(16)


def match(trained: Trained, proofs: Iterable[Proof]) -> list[tuple[Proof, Verdict]]:
    """The proofs that are of these very values, each with what it says of them."""
    factors = {matrix: item for matrix, item in trained.items() if isinstance(item, Factors)}
    extras = {matrix: mark({matrix: item}) for matrix, item in trained.items() if matrix not in factors}
    if not (proofs := [proof for proof in proofs if _has_extras(proof, extras)]):
        return []
    whole = mark(factors)
    ends, starts = map(mark, _halves(factors)) if any(proof.borrowed for proof in proofs) else ("", "")
    found = []
    for proof in proofs:
        if whole in proof.marks and proof.borrowed:
            found.append((proof, Verdict("wrong", NOT_CONVERTED)))
        elif whole in proof.marks or (ends in proof.marks and starts in proof.borrowed):
            found.append((proof, verdict_of(proof)))
    return found


NOT_CONVERTED = (
    "the factors began as a part of the base itself, as with PiSSA, OLoRA, CorDA or LoRA-GA, which the merge would add "
    "to it again. Convert the adapter with save_pretrained(folder, path_initial_model_for_weight_conversion=...)"
)


def _has_extras(proof: Proof, saved: Mapping[int, str]) -> bool:
    return saved.keys() <= {extra.matrix for extra in proof.extras} and all(
        saved[extra.matrix] in extra.marks if extra.matrix in saved else not extra.moved for extra in proof.extras
    )


def _halves(factors: Mapping[int, Factors]) -> tuple[Trained, Trained]:
    """The last and the first factors, if PEFT has converted them to [B, -B0] and [A; A0]."""
    ends, starts = {}, {}
    for matrix, each in factors.items():
        half = each.rank // 2
        ends[matrix] = Factors(each.b[:, :half], each.a[:half], each.scale, 0)
        starts[matrix] = Factors(-each.b[:, half:], each.a[half:], each.scale, 0)
    return ends, starts
