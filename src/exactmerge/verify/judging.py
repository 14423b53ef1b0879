"""Whether what a site pushes was trained from its pull."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from exactmerge.arithmetic.types import FLOATS, Array, Factors
from exactmerge.checkpoints.names import Names
from exactmerge.checkpoints.peft.adapter import _scaled_factors, _sort_tensors, checked_weights
from exactmerge.checkpoints.peft.mlx import MlxFile
from exactmerge.checkpoints.peft.options import read_options
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.tensorfile import TensorFile
from exactmerge.errors import Refused
from exactmerge.formats.documents import encode
from exactmerge.formats.layout import Layout
from exactmerge.formats.proof import (
    NOT_CONVERTED,
    PROOF_FILE,
    Casts,
    Extra,
    Proof,
    Trained,
    Verdict,
    mark,
    match,
    proof_of,
)
from exactmerge.verify import proofs

UNSEEN = "the verifier did not see this adapter being trained"
ALTERED = "the proof in the folder is of other values, so the adapter was edited or was saved without the verifier"
FROM_MLX = "the verifier cannot see into MLX"


def judge_folder(folder: Path, layout: Layout, stamp: Stamp, work: Path | None = None) -> Verdict:
    """By the proof in the folder, and at a site by those of its workspace. An unreadable adapter is refused."""
    if read_options(folder).from_mlx:
        return Verdict("unverified", FROM_MLX)
    try:
        own = proofs.beside(folder)
        otherwise = ALTERED if own else UNSEEN
    except Refused as damage:
        own, otherwise = [], str(damage)
    known = proofs.known(stamp, work) if work else []
    return _judge(read_trained(folder, layout), stamp, [*known, *own]) or Verdict("unverified", otherwise)


def judge_factors(records: Sequence[Factors | None], stamp: Stamp, work: Path | None = None) -> Verdict:
    """For factors that were taken from a model in memory."""
    trained = _by_matrix(records)
    if (verdict := _judge(trained, stamp, proofs.known(stamp, work))) and verdict.state == "verified":
        return verdict
    for prove in proofs.provers:
        prove()
    return _judge(trained, stamp, proofs.known(stamp, work)) or Verdict("unverified", UNSEEN)


def declare(records: Sequence[Factors | None], stamp: Stamp, verdict: Verdict, work: Path | None = None) -> None:
    """For this package's own code, where it has made these factors itself and so knows their start.

    If they are verified they may be pushed, and a run may begin at them on this pull's base. With `work`, other
    processes learn of it too.
    """
    proofs.add(proof_of(verdict, stamp.text(), (mark(_by_matrix(records)),)), stamp, work)


@np.errstate(over="ignore")
def declare_carried(
    factors: Mapping[int, Factors],
    extras: Mapping[int, Array],
    untrained: Mapping[int, Array],
    stamp: Stamp,
    verdict: Verdict,
    since: int,
    adapter: Path,
    work: Path,
) -> None:
    """A pull has carried work into its `adapter`, which is then like a checkpoint of a run on this pull.

    It inherits the `verdict` on that work, with its training, and may be loaded in any dtype. A model that
    loads it also has the `untrained` extras, as the version has them.
    """
    dtypes = [FLOATS[name] for name in ("F32", "F16", "BF16")]
    marks = tuple(
        mark({at: Factors(it.b.astype(dtype), it.a.astype(dtype), it.scale, 0) for at, it in factors.items()})
        for dtype in dtypes
    )
    proof = proof_of(verdict, stamp.text(), marks)
    proof = replace(proof, since=since, carried=proofs.keep_carried(extras, stamp, work))
    wholes = {**extras, **untrained}
    ways: list[Casts] = [("F16",), ("BF16",), ()] if wholes else [()]
    for casts in ways:
        loaded = Verdict("verified", casts=dict.fromkeys(wholes, casts)).start_of
        marked = tuple(Extra(at, (mark({at: loaded(at, it)}),), casts, at in extras) for at, it in wholes.items())
        proofs.add(proof := replace(proof, extras=marked), stamp, work)
    (adapter / PROOF_FILE).write_bytes(encode(proof))


def logged_for(trained: Trained, work: Path, like: Sequence[Proof]) -> tuple[Proof | None, Verdict]:
    """From whichever of this workspace's pulls. Only that workspace knows which pushes of the work were refused.

    Carried values can equal the trained ones. Then the pull of a proof in `like` goes first, and else the training's.
    """
    stamps = {proof.stamp for proof in like}
    found = match(trained, proofs.logged(work))
    found = sorted(found, key=lambda each: (each[0].stamp not in stamps, each[0].since is not None))
    unseen = Verdict("unverified", f"{work} has no proof of these values")
    return min(found, key=_soundness) if found else (None, unseen)


def goes_on_from(later: Proof, earlier: Proof, work: Path) -> bool:
    """Whether steps led through one state to the other. Two branches of one training share only some of theirs."""
    own = (each for each in proofs.logged(work) if each.state == "verified" and each.stamp == later.stamp)
    parents = {(each.training, each.marks[0]): each.parent for each in reversed(list(own)) if each.marks}
    at = later.parent
    while at and at not in earlier.marks:
        at = parents.pop((later.training, at), "")
    return bool(at)


def read_trained(folder: Path, layout: Layout) -> Trained:
    path, names, options = checked_weights(folder), Names(layout), read_options(folder)
    file = MlxFile(path, names) if options.from_mlx else TensorFile(path)
    pairs, copies = _sort_tensors(file, names, options)
    scaled = _scaled_factors(file, pairs, layout, options)
    trained: dict[int, Factors | Array] = {matrix: Factors(*each, 0) for matrix, each in scaled.items()}
    for base_key, keys in copies.items():
        # PEFT also saves the frozen original of a module that it trains whole.
        if names.is_whole(base_key) and (own := [key for key in keys if ".original_module." not in key]):
            trained[names.matrices[base_key]] = file.floats(own[0])
    return trained


def _by_matrix(records: Sequence[Factors | None]) -> Trained:
    return {matrix: factors for matrix, factors in enumerate(records) if factors}


def resumed(held: Trained, stamp: Stamp, known: Sequence[Proof]) -> Proof | None:
    """What a run inherits that begins at these values."""
    if not (found := deciding(held, stamp, known)):
        return None
    proof, verdict = found
    if proof.borrowed and proofs.is_of(proof, stamp):
        # Unconverted, it goes on over what was left of the base. Converted, it is an adapter like any other.
        return proof if verdict.reason == NOT_CONVERTED else replace(proof, borrowed=(), base="")
    return replace(proof, stamp=stamp.text(), state=verdict.state, reason=verdict.reason, borrowed=(), base="")


def unproven(layout: Layout, stamp: Stamp) -> Iterator[Proof]:
    """Of the loaded checkpoints that name this pull. They may be right, so a run that resumes one is not stopped."""
    for folder in list(proofs.unproven):
        with contextlib.suppress(Refused):
            if Stamp.parse(read_options(folder).revision) == stamp:
                factors = {at: each for at, each in read_trained(folder, layout).items() if isinstance(each, Factors)}
                yield Proof(stamp=stamp.text(), marks=(mark(factors),), state="unverified", reason=UNSEEN)


def deciding(trained: Trained, stamp: Stamp, known: Sequence[Proof]) -> tuple[Proof, Verdict] | None:
    """Values that one right run has led to are right, whatever else has led to them."""
    known = [proof for proof in known if proof.state == "verified" or proofs.is_of(proof, stamp)]
    found = [(proof, _for_pull(proof, verdict, stamp)) for proof, verdict in reversed(match(trained, known))]
    return min(found, key=_soundness, default=None)


def _soundness(found: tuple[Proof, Verdict]) -> int:
    return ("verified", "wrong", "unverified").index(found[1].state)


def _judge(trained: Trained, stamp: Stamp, known: Sequence[Proof]) -> Verdict | None:
    return found[1] if (found := deciding(trained, stamp, known)) else None


def _for_pull(proof: Proof, verdict: Verdict, stamp: Stamp) -> Verdict:
    if proofs.is_of(proof, stamp):
        return verdict
    if not (own := Stamp.parse(proof.stamp)):
        return Verdict("unverified", "the adapter's proof names no pull")
    if own.manifest == stamp.manifest and own.heeded != stamp.heeded:
        return Verdict(
            "wrong",
            "the adapter was trained before this site last withdrew records. Train again from the newest pull, and "
            "resume no checkpoint from before that",
        )
    if own.manifest == stamp.manifest:
        return Verdict("unverified", f"the adapter was trained from another pull of this version, at rank {own.rank}")
    source = f"version {own.version}" if own.version != stamp.version else "another model or history"
    return Verdict(
        "wrong",
        f"the adapter was trained from {source}, and not from this version {stamp.version}. Train again from the "
        "newest pull, and resume no checkpoint of an earlier round",
    )
