"""Makes one proof of an adapter from what each process has verified of its own shard or copy.

The processes leave that in the store of their process group, where it can be read without waiting for them.
"""

import functools
import itertools
import math
import weakref
from collections.abc import Collection, Iterable
from typing import Any

import torch
import torch.distributed as dist
from msgspec.structs import replace

from exactmerge.arithmetic.types import Array, Factors
from exactmerge.checkpoints.experts.factors import pack
from exactmerge.formats.documents import decode, encode
from exactmerge.formats.pack import digest
from exactmerge.formats.proof import Extra, Proof, Trained, mark
from exactmerge.verify.trainer.comparing import as_tensor, casts_between
from exactmerge.verify.trainer.held import Held
from exactmerge.verify.trainer.shards import Weight

SILENT = "the adapter is sharded, and the verifier was not on in every process. Launch them with `exactmerge run`"

_engines: weakref.WeakKeyDictionary[Any, int] = weakref.WeakKeyDictionary()
_numbers = itertools.count()


def tell(own: Proof) -> None:
    if dist.is_initialized():
        dist.distributed_c10d._get_default_store().set(_key(own, dist.get_rank()), encode(own).decode())


def name_of_copies(held: Held, own: Proof) -> str:
    """The same in all processes that begin at these factors, and so train one adapter together. Otherwise empty."""
    return f"exactmerge/{own.stamp}/{mark(held.factors())}" if dist.is_initialized() and not held.is_sharded else ""


def name_before_a_step(model: Any) -> str:
    """Likewise, for processes that have yet to look at their start. It goes by the first factor alone."""
    first = next((each for name, each in model.named_parameters() if "lora_A" in name), None)
    if not dist.is_initialized() or type(first) is not torch.nn.Parameter:
        return ""
    return f"exactmerge/{digest(first.detach().float().cpu().numpy().tobytes())}"


def name_of_shards(held: Held, own: Proof) -> str:
    return f"exactmerge/{own.stamp}" if held.is_sharded else ""


def name_of_engine(engine: Any) -> str:
    """All processes make DeepSpeed's engines together, and so in the same order."""
    if engine not in _engines:
        _engines[engine] = next(_numbers)
    return f"exactmerge/engine {_engines[engine]}"


def tell_code(name: str, own_code: Collection[str]) -> None:
    _tell_words(name, "code", own_code)


def code_of_all(name: str) -> list[str]:
    return _words_of_all(name, "code")


def tell_reached(name: str, matrices: Iterable[int]) -> None:
    _tell_words(name, "reached", list(map(str, matrices)))


def reached_by_all(name: str) -> list[int]:
    return list(map(int, _words_of_all(name, "reached")))


def _tell_words(name: str, subject: str, words: Collection[str]) -> None:
    if name and words and dist.is_initialized():
        store: Any = dist.distributed_c10d._get_default_store()  # Its stub lacks `append`.
        store.append(f"{name}/{subject}", " ".join(words) + " ")


def _words_of_all(name: str, subject: str) -> list[str]:
    """They are under one key, since each step asks."""
    key = f"{name}/{subject}"
    if name and dist.is_initialized() and (store := dist.distributed_c10d._get_default_store()).check([key]):
        return list(store.get(key).decode().split())
    return []


def tell_copies(name: str, objection: str) -> None:
    if name and dist.is_initialized():
        dist.distributed_c10d._get_default_store().set(f"{name}/{dist.get_rank()}", objection)


def objection_of_copies(name: str) -> str | None:
    """Their gradients are averaged, so what is wrong in one process is in the adapter of each."""
    for rank in range(dist.get_world_size()) if name and dist.is_initialized() else ():
        store, key = dist.distributed_c10d._get_default_store(), f"{name}/{rank}"
        if rank != dist.get_rank() and store.check([key]) and (reason := store.get(key).decode()):
            return f"{reason} (in process {rank})"
    return None


def gathered(saved: Trained, held: Held, own: Proof) -> Proof | None:
    """The proof of what was saved, if this process's shard is a part of it."""
    if not dist.is_initialized() or not _holds_part_of(saved, held, own):
        return None
    store, keys = dist.distributed_c10d._get_default_store(), [_key(own, n) for n in range(dist.get_world_size())]
    if store.check(keys):
        told = [own, *(decode(store.get(key), Proof, "another process's proof") for key in keys)]
    else:
        told = [own, replace(own, state="unverified", reason=SILENT)]
    factors = {matrix: each for matrix, each in saved.items() if isinstance(each, Factors)}
    # A process may hold too little of an extra to show a cast.
    extras = sorted((extra for proof in told for extra in proof.extras), key=lambda extra: len(extra.casts))
    casts = {extra.matrix: extra.casts for extra in extras}
    return replace(
        next((proof for proof in told if proof.state != "verified"), own),
        marks=(mark(factors),),
        unreached=functools.reduce(_in_both, (proof.unreached for proof in told if proof.marks)),
        extras=tuple(Extra(at, (mark({at: saved[at]}),), casts[at], True) for at in saved if at not in factors),
    )


def _in_both(one: bytes, other: bytes) -> bytes:
    """A matrix has had no gradient if none of its shards has. Under ZeRO-3 one process proves, and has heard all."""
    return bytes(a & b for a, b in zip(one, other, strict=False)).rstrip(b"\0")


def _key(proof: Proof, rank: int) -> str:
    return f"exactmerge/{proof.stamp}/{rank}"


def _holds_part_of(saved: Trained, held: Held, own: Proof) -> bool:
    def is_part(weight: Weight, whole: Array) -> bool:
        return weight.shape == whole.shape and casts_between(weight.values(), weight.cut(as_tensor(whole))) is not None

    def agrees(matrix: int, item: Factors | Array) -> bool:
        if not isinstance(item, Factors):
            return matrix in held.extras and is_part(held.extras[matrix], item)
        if matrix != (stack := held.layout.stack(matrix)).start:
            return True
        if not (pair := held.pair(matrix)) or not math.isclose(pair.scale, item.scale):
            return False
        b, a = pack([(each.b, each.a) for each in map(saved.get, stack) if isinstance(each, Factors)])
        return is_part(held.adapted[matrix].b, b) and is_part(held.adapted[matrix].a, a)

    needed = {*held.adapted, *(extra.matrix for extra in own.extras if extra.moved)}
    return needed <= saved.keys() and all(agrees(matrix, item) for matrix, item in saved.items())
