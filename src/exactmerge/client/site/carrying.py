"""Carries a saved adapter that missed its round into the next pull."""

import json
import re
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from exactmerge.arithmetic.carry import Trail, carry, carry_whole
from exactmerge.arithmetic.head import starting_factors
from exactmerge.arithmetic.types import Array, Factors
from exactmerge.checkpoints.experts.factors import pack
from exactmerge.checkpoints.peft import starting
from exactmerge.checkpoints.peft.adapter import named_stamp, stamp_of, trained_keys
from exactmerge.checkpoints.peft.options import read_options
from exactmerge.checkpoints.peft.stamp import Stamp
from exactmerge.checkpoints.tensorfile import open_file, read_header
from exactmerge.client.files import disk_errors
from exactmerge.client.site.fates import Fate, Work
from exactmerge.client.site.pull.folding import ADAPTER, Scaling
from exactmerge.client.site.pull.unfolded import Unfolded
from exactmerge.client.site.push import dropped
from exactmerge.client.site.push.judging import check_records, check_saved_model, read_saved
from exactmerge.client.site.push.pushes import Pushed, saved_digest
from exactmerge.client.site.workspace import Workspace
from exactmerge.client.workers import in_runs, useful_threads
from exactmerge.errors import Refused, Unavailable, quote
from exactmerge.formats.api import Latest
from exactmerge.formats.layout import Layout
from exactmerge.formats.proof import Proof, Trained, Verdict
from exactmerge.formats.review import asked_epsilon
from exactmerge.limits import ADAPTER_CONFIG_BYTES
from exactmerge.verify import judging, proofs

UNFINISHED = re.compile(r"\.tmp.*|(tmp-)?checkpoint-\d+")  # Only these show that other files are a trainer's logs.
BEFORE_WEIGHTS = re.compile(rf"README\.md|runs|{UNFINISHED.pattern}")  # from PEFT and a Trainer
WEIGHTS_SUFFIXES = (".safetensors", ".bin", ".npz", ".gguf")


def checked_folder(path: str | Path) -> Path:
    """Before a pull waits for its version."""
    if not (folder := Path(path).expanduser()).is_dir():
        raise Refused(f"there is no folder {folder} to carry; name the one that the trainer saved")
    if not _is_cut_short(folder) and read_options(folder).from_mlx:
        raise Refused(f"{folder} cannot be carried, since {judging.FROM_MLX}; pull without --carry", "unverified")
    return folder


def _is_cut_short(folder: Path) -> bool:
    """As a crash leaves it. PEFT saves its card, the weights and the config, in that order."""
    weights, config = folder / starting.ADAPTER_WEIGHTS, folder / starting.ADAPTER_CONFIG
    if not weights.exists():
        with disk_errors(folder, "the work to carry"):
            paths = list(folder.iterdir())
            others = [path for path in paths if not BEFORE_WEIGHTS.fullmatch(path.name)]
            if others and not any(UNFINISHED.fullmatch(path.name) for path in paths):
                return False
            adapters = (folder / "runs").rglob(starting.ADAPTER_WEIGHTS)  # Logs there may have other arrays.
            # These would show a wrong folder, or another format.
            return not (config.exists() or any(adapters) or any(map(_holds_weights, others)))
    if not config.exists():
        return True
    with open_file(weights) as tensors, open_file(config) as options:
        try:
            read_header(tensors, weights.name)
            json.loads(options.read(ADAPTER_CONFIG_BYTES))
        except (Refused, ValueError, RecursionError):
            return True
    return False


def _holds_weights(path: Path) -> bool:
    return any(each.suffix in WEIGHTS_SUFFIXES for each in (path.rglob("*") if path.is_dir() else [path]))


def _why_unsaved(folder: Path) -> str:
    """A Trainer leaves the same folder whether it is killed or never saves its last state."""
    inner = (path for path in folder.glob("checkpoint-*") if path.is_dir() and not _is_cut_short(path))
    if not (whole := sorted((path.name for path in inner), key=lambda name: (len(name), name), reverse=True)):
        return "its save was cut short"
    return f"it has no whole adapter of its own. To carry a checkpoint, pull without --wait, with one of {quote(whole)}"


@dataclass(frozen=True)
class Late:
    """Work that no round has."""

    folder: Path
    fate: Fate
    verdict: Verdict
    factors: dict[int, Trail[Factors]]
    extras: dict[int, Trail[Array]]

    def put_into(self, start: Path, version: Unfolded, stamp: Stamp, scaling: Scaling, workspace: Workspace) -> None:
        """The adapter of a pull that is being written becomes a checkpoint of the same trainer, with its proof."""
        adapter = start / ADAPTER

        def carried(matrix: int) -> Factors:
            trail = self.factors[matrix]
            if not stamp.rank:
                return carry(trail, _zero(trail.now))
            scale = starting.scale(stamp.rank, scaling.alpha_at(stamp.rank), scaling.rslora)
            return carry(trail, _pulled(version, stamp, matrix, scale))

        with in_runs(useful_threads(version.layout)) as spread:
            factors = dict(zip(self.factors, spread(carried, self.factors), strict=True))
        extras = {matrix: carry_whole(trail, version.folded(matrix, stamp)) for matrix, trail in self.extras.items()}
        wholes = (matrix for matrix, spec in enumerate(version.layout.matrices) if spec.whole)
        untrained = {at: version.folded(at, stamp).astype(np.float32) for at in wholes if at not in extras}
        if not stamp.rank:
            self._write_config(adapter, workspace.base)
        # A pull's config names all the extras, and the trainer's only those that it has trained.
        self._write_weights(adapter, version.layout, factors, extras, untrained if stamp.rank else {})
        since, work = self.fate.since, workspace.folder
        judging.declare_carried(factors, extras, untrained, stamp, self.verdict, since, adapter, work)

    def _write_config(self, adapter: Path, base: Path) -> None:
        config = json.loads((self.folder / starting.ADAPTER_CONFIG).read_bytes())
        config |= {"base_model_name_or_path": str(base), "revision": None, "init_lora_weights": True}
        adapter.mkdir()
        (adapter / starting.ADAPTER_CONFIG).write_text(json.dumps(config | {"inference_mode": False}, indent=2) + "\n")

    def _write_weights(
        self,
        adapter: Path,
        layout: Layout,
        factors: dict[int, Factors],
        extras: dict[int, Array],
        untrained: dict[int, Array],
    ) -> None:
        keys, shapes = trained_keys(self.folder, layout), {tensor.key: tensor.shape for tensor in layout.tensors}
        arrays: dict[str, Array] = {}
        for stack in dict.fromkeys(map(layout.stack, factors)):
            arrays |= zip(keys[stack.start], pack([(factors[at].b, factors[at].a) for at in stack]), strict=True)
        for matrix, values in extras.items():
            arrays |= dict.fromkeys(keys[matrix], values.reshape(shapes[layout.matrices[matrix].key]))
        with open(adapter / starting.ADAPTER_WEIGHTS, "wb") as file:
            file.writelines(starting.weights_file(arrays | starting.whole_tensors(layout, untrained)))


@dataclass(frozen=True)
class Carrier:
    workspace: Workspace
    site: str
    fate: Callable[[Work, Stamp], Fate]
    load: Callable[[int, str], Unfolded]  # a version, by its number and manifest

    def judge(self, folder: Path, version: Unfolded, onto: Stamp, latest: Latest) -> tuple[Fate, Late | None]:
        """Before the pull changes anything. Only work that would be carried needs a proof."""
        if _is_cut_short(folder):
            return Fate("dropped", _why_unsaved(folder), onto.version), None
        if (named := named_stamp(folder)) and named.model_id != onto.model_id:  # Its shapes may not fit this one.
            return self.fate(Work(named, named.version), onto), None
        layout = version.layout
        trained = judging.read_trained(folder, layout)
        proof, verdict = judging.logged_for(trained, self.workspace.folder, proofs.beside(folder))
        stamp = Stamp.parse(proof.stamp) if proof else stamp_of(folder, layout)
        if stamp is None:
            raise self._unproven(folder, verdict)
        since = stamp.version if proof is None or proof.since is None else proof.since
        pushes = self.workspace.pushes.after(stamp.version, stamp.model_id)
        saved_as = saved_digest(folder)
        name = next((it.factors for it in pushes if it.saved_as == saved_as), "")
        counted = (
            self._counted_before(proof, trained, layout, pushes, latest) if proof and name != latest.factors else {}
        )
        fate = self.fate(
            Work(stamp, since, latest.factors if counted else name, goes_on=bool(counted), was_offered=True), onto
        )
        if counted and fate.state == "counted":
            fate = replace(fate, state="late", reason=f"round {stamp.version + 1} has only an earlier checkpoint of it")
        if fate.state == "unknown":
            raise Unavailable(
                f"{fate.reason}, so nothing tells yet whether {folder} counts there. Push it if the round is open, and "
                "pull with --wait (wait=True)",
                "unknown",
            )
        if fate.state != "late":
            return fate, None
        if others := [pushed.site for pushed in pushes if pushed.site != self.site]:
            return _dropped(fate, f"this folder has since pushed as site {others[0]}, perhaps the same steps"), None
        if dropped.has(self.workspace.folder, verdict.training):
            return _dropped(fate, dropped.REASON), None
        if asked_epsilon(latest.settings) is not None:
            return _dropped(fate, "the admin asks for private uploads, which hold only their planned steps"), None
        if stamp.version not in latest.kept:
            return _dropped(fate, f"the cluster no longer keeps version {stamp.version}"), None
        try:
            return self._gather(Late(folder, fate, verdict, {}, {}), trained, counted, stamp, onto, latest)
        except Refused as refusal:
            if not counted:
                raise
            return _dropped(fate, str(refusal)), None  # The round counted, so a loop that always carries must go on.

    def _gather(
        self, late: Late, trained: Trained, counted: Mapping[int, Any], stamp: Stamp, onto: Stamp, latest: Latest
    ) -> tuple[Fate, Late | None]:
        folder, fate, verdict = late.folder, late.fate, late.verdict
        if verdict.state != "verified":
            raise self._unproven(folder, verdict)
        if verdict.site != self.site:  # This site's receipt cannot show whether that one has brought the work in.
            return _dropped(fate, f"it is the work of {_named(verdict.site)}, and a site carries only its own"), None
        begun = self.load(stamp.version, stamp.manifest)
        self._check(folder, begun, stamp, latest)
        verdict = proofs.with_carried(verdict, stamp, self.workspace.folder)
        for matrix, now in trained.items():
            if not isinstance(now, Factors):
                began_at = verdict.start_of(matrix, folded := begun.folded(matrix, stamp)).astype(now.dtype)
                if (earlier := verdict.carried_work(matrix, folded)) is not None:
                    began_at = began_at.astype(np.float64) - earlier
                was = counted[matrix].reshape(began_at.shape) if matrix in counted else None
                late.extras[matrix] = Trail(began_at, was, now.reshape(began_at.shape))
            else:
                pulled = _pulled(begun, stamp, matrix, now.scale) if stamp.trains(matrix) else _zero(now)
                late.factors[matrix] = Trail(pulled, counted.get(matrix), now)
        if onto.rank and set(onto.matrices) != {*late.factors, *filter(stamp.trains, stamp.matrices)}:
            raise Refused(f"{folder} trains other modules than this pull would; name the same ones with --targets")
        return fate, late

    def _counted_before(
        self, proof: Proof, trained: Trained, layout: Layout, pushes: list[Pushed], latest: Latest
    ) -> Mapping[int, Any]:
        """The values of the site's last accepted upload, if this run went on from them."""
        kept, work = self.workspace.pushes.last_adapter, self.workspace.folder
        if not (stamp := Stamp.parse(proof.stamp)) or not latest.receipt or latest.receipt.round != stamp.version + 1:
            return {}
        if (saved_digest(kept), latest.factors) not in [(it.saved_as, it.factors) for it in pushes]:
            return {}
        earlier, verdict = judging.logged_for(pushed := judging.read_trained(kept, layout), work, [proof])
        if not earlier or verdict.state != "verified":
            return {}
        if _dtypes(pushed) != _dtypes(trained) or verdict.casts != {each.matrix: each.casts for each in proof.extras}:
            return {}  # The rounding of one would count as work.
        return pushed if judging.goes_on_from(proof, earlier, work) else {}

    def _check(self, folder: Path, begun: Unfolded, stamp: Stamp, latest: Latest) -> None:
        """A late push is turned away before anyone looks at it. What it would have been refused for is not carried."""
        read = read_saved(folder, self.workspace, begun, stamp, assume_start=True)
        check_saved_model(folder, self.workspace)
        check_records(read.records, begun, True, latest.max_update or np.inf)

    def _unproven(self, folder: Path, verdict: Verdict) -> Refused:
        return Refused(
            f"{folder} cannot be carried: {verdict.reason}. Only a verified run on a pull of {self.workspace.folder} "
            "can be, as under `exactmerge run`. Pull without --carry, and train again",
            "wrong_start" if verdict.state == "wrong" else "unverified",
        )


def _dtypes(trained: Trained) -> dict[int, object]:
    return {matrix: (each.b if isinstance(each, Factors) else each).dtype for matrix, each in trained.items()}


def _named(site: str) -> str:
    return f"site {site}" if site else "whoever unpacked a pull.tar here"


def _dropped(fate: Fate, reason: str) -> Fate:
    return replace(fate, state="dropped", reason=reason)


def _zero(like: Factors) -> Factors:
    return replace(like, b=np.zeros_like(like.b))


def _pulled(version: Unfolded, stamp: Stamp, matrix: int, scale: float) -> Factors:
    rank = stamp.start_rank(version.layout, matrix)
    return Factors(*starting_factors(version.start_of(matrix, rank), stamp.rank, scale, matrix), scale, rank)
