"""Pulling a version as one tar archive, for curl: the node folds the tail as the Python client would."""

import json
import tarfile
from dataclasses import dataclass, replace
from typing import Annotated

from aiohttp import web
from blake3 import blake3
from ml_dtypes import finfo
from msgspec import Meta, Struct

from exactmerge import limits
from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.types import FLOATS, Array, raw_bytes
from exactmerge.checkpoints import writer
from exactmerge.checkpoints.base import CONFIG
from exactmerge.checkpoints.own_code import naming_steps, refuse_unasked_code
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.targets import unmatched
from exactmerge.checkpoints.tensorfile import transpose
from exactmerge.errors import Refused
from exactmerge.flow.memory import start_bytes
from exactmerge.formats.layout import Layout, Tensor
from exactmerge.formats.pack import Buffer
from exactmerge.server.gateway import access_log
from exactmerge.server.gateway.call import MODEL, Access, Call, Routes
from exactmerge.server.gateway.routes.downloads import kept_version
from exactmerge.server.gateway.routes.multipart import stamp_for, starting_matrix
from exactmerge.server.store.catalog import Address
from exactmerge.verify.pulls import (
    HASH_DIGITS,
    PULL_FILE,
    SAMPLE_DIGITS,
    Sampler,
    describe,
    hash_of,
    hashed_files,
    sample,
)

routes = Routes()


class PullQuery(Struct):
    rank: Annotated[int, Meta(ge=0, le=limits.RANK)]
    alpha: float | None = None
    rslora: bool = False
    targets: str | None = None  # name endings, with commas between
    trust_code: bool = False  # of an embedder, which a library may run unasked


@dataclass
class _Sent:
    """For the verifier. Each is taken as its tensor or file is sent, and until then has a stand-in of its length."""

    samples: dict[str, str]
    hashes: dict[str, str]
    time: int  # of every file. Two versions' files have the same sizes, so rsync tells them apart only by this.


def _entry(name: str, size: int, time: int) -> bytes:
    info = tarfile.TarInfo(name)
    info.size, info.mtime = size, time
    return info.tobuf()


def _padding(size: int) -> bytes:
    return bytes(-size % tarfile.BLOCKSIZE)


def _member(name: str, content: list[Buffer], time: int) -> list[Buffer]:
    size = sum(map(len, content))
    return [_entry(name, size, time), *content, _padding(size)]


def _note_factors(layout: Layout, factors: dict[int, tuple[Array, Array]], sent: _Sent) -> None:
    for key, values in starting.factor_tensors(layout, factors).items():
        sent.samples[key], sent.hashes[key] = sample(values), hash_of(raw_bytes(values))


async def _adapter(call: Call, layout: Layout, stamp: Stamp, asked: PullQuery, sent: _Sent) -> list[Buffer]:
    alpha = starting.default_alpha(stamp.rank, asked.rslora) if asked.alpha is None else asked.alpha
    config = json.dumps(starting.adapter_config(layout, stamp, alpha, asked.rslora, "base"), indent=2).encode()
    scale, factors = starting.scale(stamp.rank, alpha, asked.rslora), {}
    for matrix in stamp.matrices:
        head = await call.services.catalog.head(call.model, stamp.version, matrix)
        factors[matrix] = await call.services.threads.run(starting_factors, head, stamp.rank, scale, matrix)
    await call.services.threads.run(_note_factors, layout, factors, sent)
    whole = {matrix: await starting_matrix(call, stamp, matrix) for matrix in starting.saved_whole(layout)}
    weights = await call.services.threads.run(starting.adapter_file, layout, factors, whole)
    return [
        *_member(f"adapter/{starting.ADAPTER_CONFIG}", [config], sent.time),
        *_member(f"adapter/{starting.ADAPTER_WEIGHTS}", weights, sent.time),
    ]


async def _file(call: Call, layout: Layout, name: str) -> bytes:
    """Empty if the model has none of that name."""
    text, addresses = b"", await call.services.catalog.fixed_addresses(call.model)
    for chunk, address in zip(layout.fixed_chunks(), addresses, strict=True):
        if (chunk.kind, chunk.name) == ("file", name):
            async with call.services.catalog.bases.hold(address) as data:
                text += data
    return text


async def _plan(call: Call, layout: Layout) -> writer.Plan:
    """A config that must be rewritten changes its size, so it is made first."""
    plan = writer.plan(layout, layout.site_dtype)
    if not (text := await _file(call, layout, CONFIG)):
        return plan
    text = writer.config_in(text, layout.site_dtype)
    config = writer.PlannedFile(CONFIG, len(text), text)
    return replace(plan, files=tuple(config if file.name == CONFIG else file for file in plan.files))


async def _check_range(call: Call, layout: Layout, stamp: Stamp) -> None:
    """Once the headers are out, a refusal could only cut the answer. So a start that may overflow is made before."""
    catalog = call.services.catalog
    for matrix in range(len(layout.matrices)):
        largest = float(finfo(FLOATS[layout.start_dtype(matrix)]).max)  # type: ignore[no-untyped-call]
        reaches = [await catalog.reach(call.model, stamp.version, tile) for tile in layout.tiles_of(matrix)]
        if not all(reach < largest / 2 for reach in reaches):
            await starting_matrix(call, stamp, matrix)


async def _send_base(call: Call, layout: Layout, stamp: Stamp, plan: writer.Plan, sent: _Sent) -> None:
    services = call.services
    stored = {tensor.key: tensor.dtype for tensor in layout.tensors}
    fixed: dict[tuple[str, str], list[Address]] = {}
    for chunk, address in zip(layout.fixed_chunks(), await services.catalog.fixed_addresses(call.model), strict=True):
        fixed.setdefault((chunk.kind, chunk.name), []).append(address)

    async def send(data: Buffer, hasher: blake3) -> None:
        await services.threads.run(hasher.update, data)
        await call.write(data)

    async def send_fixed(kind: str, name: str) -> str:
        hasher = blake3()
        for address in fixed.get((kind, name), []):
            async with services.catalog.bases.hold(address) as data:
                if kind == "tensor" and layout.site_dtype:
                    dtypes = (stored[name], plan.positions[name].dtype)
                    await send(await services.threads.run(writer.converted, data, *dtypes, name), hasher)
                else:
                    await send(data, hasher)
        return hasher.hexdigest()[:HASH_DIGITS]

    async def send_trained(tensor: Tensor) -> str:
        sampler, hasher = Sampler(tensor.size), blake3()
        for matrix in layout.trained[tensor.key]:
            spec, values = layout.matrices[matrix], await starting_matrix(call, stamp, matrix)
            if spec.transposed:
                values = await services.threads.run(transpose, values)
            sampler.add(data := raw_bytes(values.reshape(len(spec.keys), -1)[spec.keys.index(tensor.key)]))
            await send(data, hasher)
        sent.samples[tensor.key] = sampler.result()
        return hasher.hexdigest()[:HASH_DIGITS]

    for file in plan.files:
        await call.write(_entry(path := f"base/{file.name}", file.size, sent.time) + file.lead)
        found = hash_of(file.lead) if file.lead else await send_fixed("file", file.name)
        if path in sent.hashes:
            sent.hashes[path] = found
        for tensor in file.tensors:
            is_trained = tensor.key in layout.trained
            sent.hashes[tensor.key] = await (send_trained(tensor) if is_trained else send_fixed("tensor", tensor.key))
        await call.write(_padding(file.size))


def _end(layout: Layout, stamp: Stamp, sent: _Sent) -> bytes:
    """It comes last, so that an archive which was cut never names this version beside a part of the last base."""
    description = describe(layout, stamp, sent.samples, sent.hashes)
    return b"".join([*_member(PULL_FILE, [description], sent.time), bytes(2 * tarfile.BLOCKSIZE)])


@routes.add(
    "GET",
    MODEL + "/versions/{version}/pull.tar",
    Access.SITE | Access.EXPORTERS,
    query=PullQuery,
    answer="application/x-tar",
)
async def pull_archive(call: Call) -> web.StreamResponse:
    """The folders base/ and adapter/ for one rank, which plain PEFT loads, and what the verifier needs. No patch."""
    (model, version), asked = await kept_version(call), call.query(PullQuery)
    time = int(model.kept(version).published_at)
    layout = await call.services.catalog.layout(model)
    if not asked.trust_code:
        configs = [await _file(call, layout, name) for name in naming_steps(layout)]
        refuse_unasked_code(layout, configs, "add trust_code=true to the query")
    stamp, plan = stamp_for(call, layout, version, asked.rank, asked.targets), await _plan(call, layout)
    if problem := unmatched(layout, asked.targets):  # An archive has no place for a warning.
        raise Refused(f"these targets cannot be pulled: {problem}")
    await access_log.release_version(call, model, version)
    adapter_bytes = sum(
        # Packing the factors of experts copies them.
        spec.size if spec.whole else (8 if spec.parameter else 4) * stamp.rank * (spec.rows + spec.columns)
        for spec in layout.matrices
    )
    folding_bytes = max(start_bytes(layout, matrix) for matrix in range(len(layout.matrices)))
    async with call.services.archives.claim(adapter_bytes + folding_bytes, limits.QUEUE_S, party=call.model.name):
        await _check_range(call, layout, stamp)
        hashed = [*layout.by_key, *hashed_files(layout)]
        samples = dict.fromkeys(layout.trained, "0" * SAMPLE_DIGITS)
        sent = _Sent(samples, dict.fromkeys(hashed, "0" * HASH_DIGITS), time)
        adapter = await _adapter(call, layout, stamp, asked, sent) if stamp.rank else []
        base_bytes = sum(
            len(_entry(f"base/{file.name}", file.size, time) + _padding(file.size)) + file.size for file in plan.files
        )
        size = sum(map(len, adapter)) + base_bytes + len(_end(layout, stamp, sent))
        response = await call.start(size, Content_Type="application/x-tar")
        for buffer in adapter:
            await call.write(buffer)
        await _send_base(call, layout, stamp, plan, sent)
        await call.write(_end(layout, stamp, sent))
    return response
