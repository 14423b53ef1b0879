"""Uploads a base checkpoint as version 0 of a new model."""

import asyncio
import logging
import os
import re
import secrets
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from exactmerge.checkpoints import companions
from exactmerge.checkpoints.base import CONFIG, INDEX, PICKLED, PICKLES, Checkpoint
from exactmerge.checkpoints.peft.whole import BIAS
from exactmerge.client.admin.changing import change
from exactmerge.client.admin.costs import experts_cost
from exactmerge.client.admin.exporting import dtype_code
from exactmerge.client.http.attempt import Attempt
from exactmerge.client.http.download import Progress, together
from exactmerge.client.http.transport import Transport, route
from exactmerge.client.http.uploading import Body
from exactmerge.errors import ExactMergeError, Refused, quote
from exactmerge.formats.api import Draft, ModelStatus, NewModel, NewPolicy
from exactmerge.formats.layout import Chunk, Layout, runs_within
from exactmerge.formats.pack import Buffer, digest
from exactmerge.limits import MIB
from exactmerge.rounds import recipe, settings

log = logging.getLogger(__name__)

LANES = 8
BATCH_BYTES = 8 * MIB
STORING_S = 120.0  # for which a node may be silent while it makes a chunk or the first version durable
HUB_FILES = ["*.safetensors", INDEX, *companions.KNOWN, *companions.EMBEDDER]
HUB_CACHE = re.compile(r".*/models--([^/]+)/snapshots/([0-9a-f]{40})")
LOG_IN = "log in with `hf auth login` or set HF_TOKEN"


def base_folder(base: str | Path) -> Path:
    """A folder as it is; otherwise the download of the model of that name on the Hugging Face Hub."""
    folder = Path(base).expanduser()
    name = str(base)
    if folder.exists():
        return folder
    if isinstance(base, Path) or name.count("/") > 1 or name.startswith((".", "/", "~")) or name.endswith("/"):
        raise Refused(f"there is no folder {quote(name)}; give a checkpoint's folder or a model's name on the hub")
    try:
        from huggingface_hub import errors, list_repo_files, snapshot_download
    except ImportError:
        raise Refused(
            f"there is no folder {quote(name)}; if that is a model's name on the hub, `pip install huggingface_hub`"
        ) from None
    try:
        folder = Path(snapshot_download(name, allow_patterns=HUB_FILES, ignore_patterns=["*/*", "consolidated*"]))
        asked = {pattern for pattern in HUB_FILES if "/" not in pattern}
        while named := set(companions.patterns(folder)) - asked:  # Each config that arrives may name further files.
            # With the config, since the library warns if nothing matches.
            snapshot_download(name, revision=folder.name, allow_patterns=[CONFIG, *named])
            asked |= named
        pickled = not any(folder.glob("*.safetensors")) and any(
            file.endswith(PICKLES) for file in list_repo_files(name)
        )
    except Refused:
        raise
    except errors.GatedRepoError as error:
        raise Refused(f"{name} is a gated model: accept its terms on its page on the hub, and {LOG_IN}") from error
    except errors.RepositoryNotFoundError as error:
        raise Refused(
            f"there is no folder {quote(name)}, nor such a public model. For a private one, {LOG_IN}"
        ) from error
    except Exception as error:  # The library passes on the errors of whichever HTTP client it uses.
        cause = str(error).strip().partition("\n")[0]
        raise Refused(f"there is no folder {quote(name)}, and the hub did not give that model: {cause}") from error
    if pickled:
        raise Refused(PICKLED)
    return folder


def policy_like(model: ModelStatus, given: Mapping[str, Any]) -> NewPolicy:
    """That model's policy with the given changes. Given settings are added to its own, but an empty set stays empty."""
    fields: dict[str, Any] = asdict(model.policy) | {"paused": False, "ended": False}
    fields |= given
    if given.get("settings"):
        fields["settings"] = settings.changed(model.policy.settings, given["settings"])
        settings.check_count(fields["settings"])
    try:
        recipe.check(fields["settings"])  # An earlier release stored any value.
    except Refused as refusal:
        way_out = f"give another with --settings, or change it with `exactmerge model set {model.name}`"
        raise Refused(f"{refusal}. That value comes from the model in --like; {way_out}") from None
    return NewPolicy(**fields)


def extras_like(earlier: Layout, checkpoint: Checkpoint) -> list[str]:
    """What the earlier model's sites train whole, its head included. The new checkpoint must have it all."""
    extras = [*earlier.extras, *([BIAS] if earlier.biases else [])]
    if lacking := [extra for extra in extras if not checkpoint.has_extra(extra)]:
        raise Refused(
            f"the model in --like also trains {quote(','.join(lacking))}, which this checkpoint lacks. For a head, "
            "give --task and --labels again. If the names have changed, give --extras, or `--extras none` (extras=[])"
        )
    return extras


def served_in(layout: Layout, dtype: object) -> Layout:
    """The layout of a model whose sites get this dtype."""
    if (code := dtype_code(dtype)) == "F64":
        raise Refused("site_dtype must be bfloat16, float16 or float32")
    return replace(layout, site_dtype=code)


def with_source(layout: Layout, folder: Path) -> Layout:
    """Every site gets the layout, so it does not say where on the admin's machine the folder is."""
    if cached := HUB_CACHE.fullmatch(folder.resolve().as_posix()):
        return replace(layout, source=cached[1].replace("--", "/"), revision=cached[2])
    return replace(layout, source=os.fsencode(Path(os.path.abspath(folder)).name).decode(errors="replace"))


def batches(chunks: Sequence[Chunk], most: int) -> Iterator[range]:
    """The numbers of the chunks that share each request. A request costs a node more than a few megabytes do."""
    return runs_within([chunk.size for chunk in chunks], BATCH_BYTES, most)


async def create_model(
    transport: Transport,
    name: str,
    checkpoint: Checkpoint,
    layout: Layout,
    policy: NewPolicy,
    progress: Progress | None,
) -> ModelStatus:
    for sentence in checkpoint.remarks():
        log.warning("%s", sentence)
    if untrained := checkpoint.untrained(layout):
        log.warning("%s", untrained)
    if experts := checkpoint.experts_left_out(layout):
        log.warning("%s", experts_cost(layout, experts, bool(policy.upload_tolerance)))
    request = NewModel(name=name, layout=layout, policy=policy, id=secrets.token_hex(8))
    draft = await change(transport, "POST", route("models"), Draft, request)
    if draft.chunks != layout.chunks():
        raise ExactMergeError("the cluster cuts checkpoints differently; install the release that it runs")
    waiting = batches(draft.chunks, draft.together)

    def read(number: int) -> list[Buffer]:
        if number < len(layout.shards):
            return checkpoint.read_shard(layout, layout.shards[number])
        return list(map(checkpoint.read, layout.fixed_in(number)))

    def prepare(numbers: range) -> tuple[Body, str]:
        buffers = [buffer for number in numbers for buffer in read(number)]
        return Body(buffers, progress), digest(*buffers)

    async def send(numbers: range, lane: int) -> None:
        body, body_hash = await asyncio.to_thread(prepare, numbers)
        path = route("models", name, "chunks", numbers.start, count=len(numbers), id=draft.id, hash=body_hash)

        async def action(attempt: Attempt) -> None:
            await body.put(attempt, path)

        await transport.call(action, hold_s=STORING_S, lane=lane)

    async def work(lane: int) -> None:
        for numbers in waiting:
            await send(numbers, lane)

    await together(work(lane) for lane in range(LANES))
    return await transport.ask("POST", route("models", name, "ready", id=draft.id), ModelStatus, hold_s=STORING_S)
