"""The admin's side: models, sites, rounds, versions and nodes. Every call is safe to repeat after Unavailable."""

import contextlib
import functools
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.client.http.blocking import Client
from exactmerge.client.http.transport import route
from exactmerge.client.http.versions import POLL_S, get_latest, get_origin, get_version, wait_for_version
from exactmerge.client.units import seconds, whole_number
from exactmerge.errors import Refused, Unavailable
from exactmerge.formats import api
from exactmerge.formats.names import check_name, check_site_name, new_site_token, token_hash

log = logging.getLogger(__name__)

T = TypeVar("T")
EXPLAIN_EVERY_S = 30.0
CHECK_S = 3600.0  # for which a node may be silent while every copy of a version is read


class Exported(msgspec.Struct, frozen=True):
    version: int
    manifest: str
    folder: Path


def _request(kind: type[T], fields: Mapping[str, Any]) -> T:
    """Checked here too, since JSON would turn NaN into null, which means something else."""
    plain = {name: value.item() if hasattr(value, "item") else value for name, value in fields.items()}
    try:
        return msgspec.convert(plain, kind)
    except msgspec.ValidationError as error:
        raise Refused(f"the settings are not valid: {str(error).replace('$.', '')}") from error


def _policy_fields(fields: Mapping[str, Any]) -> dict[str, Any]:
    changes = dict(fields)
    if "round_every" in changes:
        every = changes.pop("round_every")
        changes["round_every_s"] = None if every is None else seconds(every)
    policy = _request(api.Policy, changes)
    return {name: getattr(policy, name) for name in changes}


def _model(model: str, *segments: object, **query: object) -> str:
    return route("models", check_name(model, "model"), *segments, **query)


class Admin(Client):
    """Takes the admin token."""

    @functools.cached_property
    def _seen(self) -> dict[str, int]:
        return {}

    @functools.cached_property
    def _ids(self) -> dict[str, str]:
        """Of the models that those versions were seen of."""
        return {}

    @functools.cached_property
    def _unsettled(self) -> dict[object, Any]:
        return {}

    @contextlib.contextmanager
    def _same_on_repeat(self, call: object, choose: Callable[[], T]) -> Iterator[T]:
        """A choice that outlives Unavailable, so that the caller's own retry is the same request too."""
        choice: T = self._unsettled.pop(call) if call in self._unsettled else choose()
        try:
            yield choice
        except Unavailable:
            self._unsettled[call] = choice
            raise

    @contextlib.contextmanager
    def _round(self, action: str, model: str, round: int | None) -> Iterator[int]:
        """Fixed before the first attempt, so that no retry can reach the round after."""
        if round is not None:
            self._unsettled.pop((action, model), None)
            yield whole_number(round, "the round", 1)
            return
        with self._same_on_repeat((action, model), lambda: self.latest(model).version + 1) as current:
            try:
                yield current
            except Unavailable as error:
                raise Unavailable(f"{error}. To repeat this, name the round: --round {current}", error.code) from None

    def _get(self, path: str, kind: type[T]) -> T:
        return self.run(self.transport.get(path, kind))

    def _ask(self, method: str, path: str, kind: type[T], body: object = None, hold_s: float = 0.0) -> T:
        return self.run(self.transport.ask(method, path, kind, body, hold_s))

    def _do(self, method: str, path: str, body: object = None) -> None:
        self._ask(method, path, object, body)

    def create_model(
        self,
        name: str,
        base: str | Path,
        targets: Sequence[str] | None = None,
        *,
        max_rank: int = 64,
        extras: Sequence[str] = (),
        task: str | None = None,
        labels: Sequence[str] | int | None = None,
        **policy: Any,
    ) -> api.ModelStatus:
        """Publish a checkpoint as version 0. `base` is its folder, or its name on the Hugging Face Hub.

        `extras` are modules that sites train whole, or "bias" for every bias. `task` gives the model that task's head
        for these `labels`, names or a number, and makes it an extra.
        `policy` takes the fields of `Policy`, and `round_every` in seconds or as text such as "20m".
        """
        # These load numpy, which most admin commands can start without.
        from exactmerge.checkpoints.base import Checkpoint
        from exactmerge.client.admin.creating import base_folder, create_model
        from exactmerge.client.site.unfolded import target_list

        check_name(name, "model")
        rules = api.Policy(**_policy_fields(policy))
        max_rank = whole_number(max_rank, "max_rank", 1, limits.RANK)
        checkpoint = Checkpoint(base_folder(base), task, target_list(labels) if isinstance(labels, str) else labels)
        layout = checkpoint.layout(target_list(targets), max_rank, extras or ())
        for sentence in checkpoint.skipped(target_list(targets)):
            log.warning("%s", sentence)
        with self.progress_bar("upload", sum(chunk.size for chunk in layout.chunks())) as bar:
            created = self.run(create_model(self.transport, name, checkpoint, layout, rules, bar))
        self._seen[name], self._ids[name] = 0, created.id
        return created

    def delete_model(self, model: str, id: str) -> None:
        """Delete a model for good, with its versions, uploads and sites. `id` is `model_status(model).id`.

        A repeat does nothing, even once another model has the name.
        """
        self._do("DELETE", _model(model, id=id))
        if self._ids.get(model, id) == id:
            self._seen.pop(model, None)

    def status(self) -> api.ClusterStatus:
        return self._get(route("status"), api.ClusterStatus)

    def model_status(self, model: str) -> api.ModelStatus:
        return self._get(_model(model), api.ModelStatus)

    def latest(self, model: str) -> api.Latest:
        """Never older than a version that this object has been shown."""
        latest = self.run(get_latest(self.transport, check_name(model, "model")))
        if self._ids.get(model, latest.model_id) != latest.model_id:  # The name has passed to another model.
            self._seen.pop(model, None)
        self._ids[model] = latest.model_id
        if latest.version < self._seen.get(model, 0):
            latest = self.run(get_latest(self.transport, model, self._seen[model]))
        self._saw(model, latest.version)
        return latest

    def _saw(self, model: str, version: int) -> None:
        self._seen[model] = max(version, self._seen.get(model, 0))

    def set_policy(self, model: str, **changes: Any) -> api.Policy:
        """Change the given fields only. None switches off `close_at`, `round_every` or `max_examples`."""
        return self._ask("PATCH", _model(model, "policy"), api.Policy, _policy_fields(changes))

    def log(self) -> list[api.Action]:
        return self._get(route("log"), list[api.Action])

    def add_site(self, model: str, name: str, max_examples: int | None = None) -> str:
        """Enrol a site and return its token, which cannot be shown again."""
        (token,) = self.add_sites(model, {name: max_examples}).values()
        return token

    def add_sites(self, model: str, sites: Iterable[str] | Mapping[str, int | None]) -> dict[str, str]:
        """Enrol sites by name, or by name and weight cap. Returns their tokens by name."""
        caps = sites.items() if isinstance(sites, Mapping) else [(name, None) for name in sites]
        entries = [_request(api.NewSite, {"name": check_site_name(name), "max_examples": cap}) for name, cap in caps]
        names = tuple(entry.name for entry in entries)
        if twice := [name for name, count in Counter(names).items() if count > 1]:
            raise Refused(f"site {twice[0]} is listed twice")
        # Made here, a token survives a lost answer.
        with self._same_on_repeat((model, names), lambda: {n: new_site_token(model, n) for n in names}) as tokens:
            entries = [replace(entry, token_hash=token_hash(tokens[entry.name])) for entry in entries]
            for first in range(0, len(entries), limits.SITES_PER_REQUEST):
                batch = api.NewSites(sites=entries[first : first + limits.SITES_PER_REQUEST])
                self._ask("POST", _model(model, "sites"), list[api.Enrolled], batch, hold_s=limits.IDLE_S)
        return tokens

    def sites(self, model: str) -> list[api.SiteStatus]:
        return self._get(_model(model, "sites"), list[api.SiteStatus])

    def rotate_token(self, model: str, site: str) -> str:
        """Give a site a new token, which ends the old one. This also lets a revoked site back in."""
        site = check_site_name(site)
        token = new_site_token(model, site)
        self._do("POST", _model(model, "sites", site, "token"), api.NewToken(token_hash=token_hash(token)))
        return token

    def revoke_token(self, model: str, site: str) -> None:
        self._do("DELETE", _model(model, "sites", check_site_name(site), "token"))

    def cap_site(self, model: str, site: str, max_examples: int | None) -> None:
        cap = _request(api.SiteCap, {"max_examples": max_examples})
        self._do("PUT", _model(model, "sites", check_site_name(site), "cap"), cap)

    def close_round(
        self, model: str, round: int | None = None, wait: bool = False, timeout: float | str | None = None
    ) -> api.Closed:
        """Close a round: by default the one after the newest version. With `wait`, return once it is published."""
        limit_s = math.inf if timeout is None else seconds(timeout)
        wait_s = min(POLL_S, limit_s) if wait else 0.0
        deadline = time.monotonic() + limit_s
        with self._round("close", model, round) as number:
            path = _model(model, "rounds", number, "close", wait=f"{wait_s:.3f}")
            return self._follow(model, self._ask("POST", path, api.Closed, hold_s=wait_s), wait, deadline)

    def rollback(
        self, model: str, version: int, *, round: int | None = None, discard_uploads: bool = False, wait: bool = True
    ) -> api.Closed:
        """End the open round by publishing the weights of `version` as the next version."""
        request = _request(api.Rollback, {"version": version, "discard_uploads": discard_uploads})
        with self._round("rollback", model, round) as number:
            path = _model(model, "rounds", number, "rollback")
            return self._follow(model, self._ask("POST", path, api.Closed, request), wait, math.inf)

    def drop(self, model: str, sites: Sequence[str], round: int | None = None) -> None:
        """Let a round go on without these sites, whose accepted uploads are lost."""
        names = [check_site_name(site) for site in ([sites] if isinstance(sites, str) else sites)]
        with self._round("drop", model, round) as number:
            self._do("POST", _model(model, "rounds", number, "drop"), api.Drop(sites=names))

    def _follow(self, model: str, closed: api.Closed, wait: bool, deadline: float) -> api.Closed:
        while wait and not closed.published:
            left_s = max(0.0, deadline - time.monotonic())
            poll = wait_for_version(self.transport, model, closed.round - 1, timeout_s=min(left_s, EXPLAIN_EVERY_S))
            if self.run(poll).version >= closed.round:
                closed = replace(closed, published=True)
                break
            news = f"round {closed.round} is closed, and is waiting for {self.model_status(model).waiting_for}"
            if left_s <= EXPLAIN_EVERY_S:
                raise Unavailable(news, "timeout")
            log.warning("%s", news)
        if closed.published:
            self._saw(model, closed.round)
        return closed

    def export(
        self,
        model: str,
        out: str | Path,
        version: int | None = None,
        dtype: object = None,
        *,
        adapter: bool = False,
    ) -> Exported:
        """Write a version, by default the newest, as a Hugging Face folder; with `adapter`, as base/ and adapter/.

        `out` must be new, empty, or an earlier export that nobody has changed.
        """
        from exactmerge.client import files
        from exactmerge.client.admin import exporting

        code, folder = exporting.dtype_code(dtype), Path(out).expanduser().resolve()
        with files.disk_errors(folder, "the export"):
            exporting.check_replaceable(folder)
            latest = self.latest(model)
            number = latest.version if version is None else whole_number(version, "the version", 0)
            if number not in latest.kept:
                kept = ", ".join(map(str, latest.kept))
                raise Refused(f"model {model} has no version {number} to export; it keeps {kept}", "not_found")
            known = latest.manifest if number == latest.version else None
            wanted = self.run(get_version(self.transport, model, number, known))
            origin = self.run(get_origin(self.transport, wanted.manifest))
            job = exporting.Export(origin, self.run(get_version(self.transport, model, 0)), wanted, code, adapter)
            with exporting.replacing(folder, wanted) as draft, self.progress_bar("export", job.download_bytes) as bar:
                self.run(job.write(self.transport, draft, folder, bar))
        return Exported(number, wanted.digest, folder)

    def pin(self, model: str, version: int) -> None:
        """Keep a version however old it gets."""
        self._do("PUT", _model(model, "versions", version, "pin"))

    def unpin(self, model: str, version: int) -> None:
        self._do("DELETE", _model(model, "versions", version, "pin"))

    def check_copies(self, model: str, version: int) -> list[api.CopyCheck]:
        """Read and hash every copy of a version's blobs and of its kept uploads."""
        return self._ask("POST", _model(model, "versions", version, "check"), list[api.CopyCheck], hold_s=CHECK_S)

    def drain(self, node: str) -> None:
        """Move a node's copies and work to the others."""
        self._do("PUT", route("nodes", check_name(node, "node"), "drain"))

    def undrain(self, node: str) -> None:
        self._do("DELETE", route("nodes", check_name(node, "node"), "drain"))

    def forget_node(self, node: str) -> None:
        """Remove a node that is down or drained."""
        self._do("DELETE", route("nodes", check_name(node, "node")))
