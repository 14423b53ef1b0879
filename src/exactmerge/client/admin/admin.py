"""The admin's side: models, sites, rounds, versions and nodes. Every call is safe to repeat after Unavailable."""

import contextlib
import functools
import logging
import math
import os
import re
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from exactmerge import limits
from exactmerge.client.admin import history
from exactmerge.client.admin.changing import change, enrol_all
from exactmerge.client.admin.erasing import Erasing
from exactmerge.client.admin.exported import Exported
from exactmerge.client.admin.scores import Scores
from exactmerge.client.http.transport import parse, route
from exactmerge.client.http.versions import POLL_S, best_version, get_latest, get_origin, get_version
from exactmerge.client.units import seconds, whole_number
from exactmerge.errors import ExactMergeError, Refused, Unavailable, quote
from exactmerge.formats import api
from exactmerge.formats.layout import Layout
from exactmerge.formats.manifest import Manifest
from exactmerge.formats.names import check_name, check_site_name, new_site_token, token_hash
from exactmerge.formats.review import Refusal, RoundMetrics, RoundReport, SettingChanges, Settings
from exactmerge.formats.scores import BEST, FEWEST_VERSIONS, HELD, VersionScores
from exactmerge.rounds.recipe import remarks

log = logging.getLogger(__name__)

T = TypeVar("T")
EXPLAIN_EVERY_S = 30.0
CHECK_S = 3600.0  # for which a node may be silent while every copy of a version is read
ALLOW_UNVERIFIED = "EXACTMERGE_ALLOW_UNVERIFIED"


class _Aim(msgspec.Struct):
    """The round of a call that raised Unavailable."""

    model_id: str
    round: int
    seen_published: bool = False  # by the caller since, who may then mean the round after


def _plain(value: Any) -> Any:
    if isinstance(value, Mapping):
        return {name: _plain(item) for name, item in value.items()}
    return value.item() if hasattr(value, "item") else value


def _request(kind: type[T], fields: Mapping[str, Any]) -> T:
    """Checked here too, since JSON would turn NaN into null, which means something else."""
    try:
        return msgspec.convert(_plain(fields), kind)
    except msgspec.ValidationError as error:
        raise Refused(f"the settings are not valid: {str(error).replace('$.', '')}") from error


def _policy_fields(fields: Mapping[str, Any]) -> dict[str, Any]:
    changes = dict(fields)
    for name in changes.keys() & {"round_every", "token_lifetime"}:
        given = changes.pop(name)
        changes[f"{name}_s"] = None if given is None else seconds(given)
    policy = _request(api.NewPolicy, changes)
    for remark in remarks(policy.settings):
        log.warning("%s", remark)
    return {name: getattr(policy, name) for name in changes}


def _model(model: str, *segments: object, **query: object) -> str:
    return route("models", check_name(model, "model"), *segments, **query)


class Admin(Erasing, Scores):
    """Takes an admin's token. A call that its role may not make is refused with the code `forbidden`."""

    @functools.cached_property
    def _seen(self) -> dict[str, int]:
        return {}

    @functools.cached_property
    def _ids(self) -> dict[str, str]:
        """Of the models that those versions were seen of."""
        return {}

    @functools.cached_property
    def _unsettled(self) -> dict[tuple[str, object], _Aim]:
        """By model and call, so that the caller's own retry is the same request too."""
        return {}

    @functools.cached_property
    def _unshown(self) -> dict[tuple[str, str], str]:
        """By model and site, tokens that may be in force and that no call has returned."""
        return {}

    def _aim_again(self, model: str, call: object) -> _Aim:
        aim, status = self._unsettled[model, call], self._get(_model(model), api.ModelStatus)
        moved_on = status.round > aim.round + 1 or (aim.seen_published and status.accepted)
        if status.id != aim.model_id or moved_on:
            del self._unsettled[model, call]
            raise ExactMergeError(
                f"the same call got no answer in round {aim.round}, and model {model} is now in round {status.round}. "
                "Nothing was changed this time; say which round is meant (round=)",
                "unknown",
            )
        return aim

    @contextlib.contextmanager
    def _round(
        self, call: object, model: str, round: int | None, was_done: Callable[[int], bool] = lambda _: False
    ) -> Iterator[int]:
        """Fixed before the first attempt, so that no retry can reach the round after. `call` includes its arguments.

        What cannot be undone is refused if it `was_done` to the last round, since it may be a repeat.
        """
        if round is not None:
            self._unsettled.pop((model, call), None)
            yield whole_number(round, "the round", 1)
            return
        if (model, call) in self._unsettled:
            aim = self._aim_again(model, call)
        else:
            latest = self.latest(model)
            aim = _Aim(latest.model_id, latest.version + 1)
            if latest.version and was_done(latest.version):
                raise Refused(
                    f"this was already done to round {latest.version}, so nothing was changed. To do it to round "
                    f"{aim.round} too, name that round: --round {aim.round}",
                    "conflict",
                )
        self._unsettled.pop((model, call), None)
        try:
            yield aim.round
        except Unavailable as error:
            self._unsettled[model, call] = aim
            raise Unavailable(f"{error}. To repeat this, name the round: --round {aim.round}", error.code) from None

    def _shown(self, model: str, version: int) -> None:
        for (name, _), aim in self._unsettled.items():
            aim.seen_published |= name == model and aim.round <= version

    def _get(self, path: str, kind: type[T]) -> T:
        return self.run(self.transport.get(path, kind))

    def _ask(self, method: str, path: str, kind: type[T], body: object = None, hold_s: float = 0.0) -> T:
        return self.run(self.transport.ask(method, path, kind, body, hold_s))

    def _do(self, method: str, path: str, body: object = None) -> None:
        self._change(method, path, object, body)

    def _change(self, method: str, path: str, kind: type[T], body: object = None, hold_s: float = 0.0) -> T:
        return self.run(change(self.transport, method, path, kind, body, hold_s))

    def _warn_of(self, model: str, *codes: str) -> list[str]:
        """Says what a change has put in the round's way. Returns the sites that are named."""
        status = self.model_status(model)
        found = [item for item in status.obstacles if item.code in codes or not status.open]
        for obstacle in found:
            log.warning("round %d waits for a decision: %s", status.round, obstacle.message)
        return [site for obstacle in found if obstacle.code in codes for site in obstacle.sites]

    def create_model(
        self,
        name: str,
        base: str | Path,
        targets: Sequence[str] | None = None,
        *,
        like: str | None = None,
        max_rank: int | None = None,
        extras: Sequence[str] | None = None,
        task: str | None = None,
        labels: Sequence[str] | int | None = None,
        site_dtype: object = None,
        tile_weights: int | None = None,
        group_weights: int | None = None,
        **policy: Any,
    ) -> api.ModelStatus:
        """Publish a checkpoint as version 0. `base` is its folder, or its name on the Hugging Face Hub.

        `like` is a model whose settings, policy, `extras` and `max_rank` (else 64) hold where none are given.
        `extras` are modules that sites train whole, or "bias" for every bias. `task` gives the model that task's head
        for these `labels`, names or a number, and makes it an extra.
        `site_dtype` is the dtype of what sites pull, by default the checkpoint's.
        Matrices over `tile_weights` are cut, and neighbours share a shard up to `group_weights`.
        `policy` takes the fields of `Policy`, and `round_every` in seconds or as text such as "20m".
        `allow_unverified` is by default whether the environment has EXACTMERGE_ALLOW_UNVERIFIED=1.
        """
        # These load numpy, which most admin commands can start without.
        from exactmerge.checkpoints.base import Checkpoint
        from exactmerge.client.admin.creating import (
            base_folder,
            create_model,
            extras_like,
            policy_like,
            served_in,
            with_source,
        )
        from exactmerge.client.site.pull.unfolded import target_list

        check_name(name, "model")
        given = _policy_fields(policy)
        if given.get("allow_unverified") is None:
            given.pop("allow_unverified", None)
        if like is None:
            given.setdefault("allow_unverified", os.environ.get(ALLOW_UNVERIFIED) == "1")
            rules, earlier = api.NewPolicy(**given), None
        else:
            rules, earlier = policy_like(self.model_status(like), given), self._layout(like)
        usual_rank = earlier.max_rank if earlier else 64
        max_rank = whole_number(usual_rank if max_rank is None else max_rank, "max_rank", 1, limits.RANK)
        sizes = [
            None if value is None else whole_number(value, option, least, limits.MATRIX_ENTRIES)
            for option, value, least in (("tile_weights", tile_weights, 1), ("group_weights", group_weights, 0))
        ]
        checkpoint = Checkpoint(base_folder(base), task, target_list(labels) if isinstance(labels, str) else labels)
        if earlier and extras is None:
            extras = extras_like(earlier, checkpoint)
        layout = checkpoint.layout(target_list(targets), max_rank, extras or ())
        layout = with_source(served_in(layout, site_dtype), checkpoint.folder)
        (layout := layout.sharded(*sizes)).check()
        for sentence in checkpoint.skipped(target_list(targets)):
            log.warning("%s", sentence)
        with self.progress_bar("upload", sum(chunk.size for chunk in layout.chunks())) as bar:
            created = self.run(create_model(self.transport, name, checkpoint, layout, rules, bar))
        self._seen[name], self._ids[name] = 0, created.id
        return created

    def round_cost(self, model: str) -> str:
        """In words: about what a round of this model costs a site each way."""
        from exactmerge.client.admin.costs import round_cost

        return round_cost(self._layout(model), self.model_status(model).policy.upload_tolerance > 0)

    def _layout(self, model: str) -> Layout:
        return self.run(get_origin(self.transport, self.run(get_version(self.transport, model, 0)).manifest)).layout

    def delete_model(self, model: str, id: str) -> None:
        """Delete a model for good, with its versions, uploads and sites. `id` is `model_status(model).id`.

        A repeat does nothing, even once another model has the name.
        """
        self._do("DELETE", _model(model, id=id))
        if self._ids.get(model, id) == id:
            self._seen.pop(model, None)
        for call in [call for call, aim in self._unsettled.items() if aim.model_id == id]:
            del self._unsettled[call]

    def status(self) -> api.ClusterStatus:
        return self._get(route("status"), api.ClusterStatus)

    def model_status(self, model: str) -> api.ModelStatus:
        status = self._get(_model(model), api.ModelStatus)
        self._shown(model, status.round - 1)
        return status

    def latest(self, model: str) -> api.Latest:
        """Never older than a version that this object has been shown."""
        latest = self.run(get_latest(self.transport, check_name(model, "model")))
        if self._ids.get(model) == latest.model_id and latest.version < self._seen.get(model, 0):
            latest = self.run(get_latest(self.transport, model, self._seen[model]))
        self._saw(model, latest.model_id, latest.version)
        return latest

    def _saw(self, model: str, model_id: str, version: int) -> None:
        before = self._seen.get(model, 0) if self._ids.get(model) == model_id else 0  # A name can pass to another.
        self._seen[model], self._ids[model] = max(version, before), model_id
        self._shown(model, version)

    def set_policy(self, model: str, **changes: Any) -> api.Policy:
        """Change the given fields only. None switches off `close_at`, `round_every` or `max_examples`."""
        policy = self._change("PATCH", _model(model, "policy"), api.Policy, _policy_fields(changes))
        if "max_examples" in changes:
            self._warn_of(model, "over_cap")
        return policy

    def change_settings(self, model: str, changes: Mapping[str, Any], *, site: str | None = None) -> Settings:
        """Change these of the model's settings, or of one site's own, and return them all. None removes one."""
        checked = _request(SettingChanges, changes)
        for remark in remarks({name: value for name, value in checked.items() if value is not None}):
            log.warning("%s", remark)
        owner = () if site is None else ("sites", check_site_name(site))
        return self._change("PATCH", _model(model, *owner, "settings"), Settings, checked)

    def pause(self, model: str) -> None:
        """The sites push what they have and then wait, and no round closes by itself."""
        self.set_policy(model, paused=True)

    def resume(self, model: str) -> None:
        """The open round gets its whole time again."""
        self.set_policy(model, paused=False)

    def pause_site(self, model: str, site: str) -> None:
        """No round asks the site, waits for it or takes its uploads. One that is accepted already still counts."""
        self._do("PUT", _model(model, "sites", check_site_name(site), "pause"))

    def resume_site(self, model: str, site: str) -> None:
        self._do("DELETE", _model(model, "sites", check_site_name(site), "pause"))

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
        is_repeat = any((model, name) in self._unshown for name in names)
        in_parts = len(names) > limits.SITES_PER_REQUEST  # A node checks only one request's names before it begins.
        if in_parts and not is_repeat and (taken := {site.name for site in self.sites(model)}.intersection(names)):
            raise Refused(f"model {model} already has {quote(min(taken))}; rotate a token to get a new one", "conflict")
        # Made here, a token survives a lost answer.
        tokens = {name: self._unshown.setdefault((model, name), new_site_token(model, name)) for name in names}
        entries = [replace(entry, token_hash=token_hash(tokens[entry.name])) for entry in entries]
        self.run(enrol_all(self.transport, check_name(model, "model"), entries))
        for name in names:
            self._unshown.pop((model, name), None)
        return tokens

    def take_over_sites(self, model: str, source: str, *, accept_differences: bool = False) -> api.TakenOver:
        """Move the sites of `source` to `model`, with their tokens, caps and privacy records. It is safe to repeat.

        If the two models' settings, safeguards or extras differ, that takes `accept_differences`.
        """
        request = _request(
            api.TakeOver, {"source": check_name(source, "model"), "accept_differences": accept_differences}
        )
        return self._change("POST", _model(model, "takeover"), api.TakenOver, request)

    def rotate_token(self, model: str, site: str) -> str:
        """Give a site a new token, which ends the old one. This also lets a revoked site back in."""
        site = check_site_name(site)
        token = new_site_token(model, site)
        self._do("POST", _model(model, "sites", site, "token"), api.NewToken(token_hash=token_hash(token)))
        return token

    def revoke_token(self, model: str, site: str) -> None:
        """Warns if too few sites remain for a round: the minimum does not fall when a site that has pulled leaves."""
        from exactmerge.rounds.review.obstacles import too_few_remain  # It loads numpy, which most calls do not need.

        self._do("DELETE", _model(model, "sites", check_site_name(site), "token"))
        if (left := self.model_status(model)).sites < left.min_sites:
            log.warning("%s", too_few_remain(model, left.sites, left.min_sites, left.policy.close_at))
        elif isinstance(left.policy.close_at, int) and left.sites < left.policy.close_at:
            log.warning("only %d sites can still take part, so lower --close-at (%d)", left.sites, left.policy.close_at)

    def confirm_sites(self, model: str) -> None:
        """Unlock the sites after a restore. First revoke or rotate each token that was ended after its snapshot."""
        self._do("DELETE", _model(model, "lock"))

    def cap_site(self, model: str, site: str, max_examples: int | None) -> list[str]:
        """Returns the sites whose accepted uploads are now over a cap. The round waits until none is."""
        cap = _request(api.SiteCap, {"max_examples": max_examples})
        self._do("PUT", _model(model, "sites", check_site_name(site), "cap"), cap)
        return self._warn_of(model, "over_cap")

    def close_round(
        self, model: str, round: int | None = None, wait: bool = False, timeout: float | str | None = None
    ) -> api.Closed:
        """Close a round: by default the one after the newest version. With `wait`, until it is published or held."""
        limit_s = math.inf if timeout is None else seconds(timeout)
        wait_s = min(POLL_S, limit_s) if wait else 0.0
        deadline = time.monotonic() + limit_s
        with self._round("close", model, round) as number:
            path = _model(model, "rounds", number, "close", wait=f"{wait_s:.3f}")
            return self._follow(model, self._change("POST", path, api.Closed, hold_s=wait_s), wait, deadline).merging()

    def rollback(
        self,
        model: str,
        version: int,
        *,
        round: int | None = None,
        discard_uploads: bool = False,
        give_up: int | None = None,
        wait: bool = True,
    ) -> api.Closed:
        """End the open round by publishing the weights of `version` as the next version.

        That waits for the newest version's fold. Name that version as `give_up` to go on without, which deletes it.
        """
        request = _request(api.Rollback, {"version": version, "discard_uploads": discard_uploads, "give_up": give_up})
        with self._round(request, model, round, lambda last: self._restores(model, last) == version) as number:
            path = _model(model, "rounds", number, "rollback")
            closed = self._change("POST", path, api.Closed, request)
            if version < number - 1:
                log.warning(
                    "sites keep the versions that they have pulled. If the round after this one repeats round %d with "
                    "one site more or less, the two versions give away that site's update",
                    version + 1,
                )
            return self._follow(model, closed, wait, math.inf).restoring(request.version)

    def _restores(self, model: str, version: int) -> int | None:
        return self.run(get_version(self.transport, model, version)).manifest.restores

    def drop(
        self, model: str, sites: Sequence[str], round: int | None = None, *, accept_exposure: bool = False
    ) -> None:
        """Let a round go on without these sites, whose accepted uploads are lost."""
        self._set_aside("drop", model, sites, round, accept_exposure)

    def exclude(
        self, model: str, sites: Sequence[str], round: int | None = None, *, accept_exposure: bool = False
    ) -> None:
        """Set these sites' uploads aside for good, at any time before the publish. The round is merged without them.

        Once a site has fetched the held version, that would show it their updates, and so takes `accept_exposure`.
        """
        self._set_aside("exclude", model, sites, round, accept_exposure)

    def _set_aside(self, action: str, model: str, sites: Sequence[str], round: int | None, accepts: bool) -> None:
        names = [check_site_name(site) for site in ([sites] if isinstance(sites, str) else sites)]

        def was_done(last: int) -> bool:
            excluded = {row.site for row in self.round_report(model, last).sites if row.excluded}
            return action == "exclude" and excluded >= set(names)

        with self._round((action, frozenset(names)), model, round, was_done) as number:
            self._do(
                "POST",
                _model(model, "rounds", number, action),
                _request(api.Drop, {"sites": names, "accept_exposure": accepts}),
            )
            self._warn_of(model, "exposed_update", "dominant_site")

    def approve(
        self,
        model: str,
        round: int | str | None = None,
        manifest: str | None = None,
        *,
        accept_exposure: bool = False,
        keep_withdrawn: bool = False,
    ) -> api.Closed:
        """Publish the held version; with `manifest`, only if it is that merge. Unavailable while it is merged again.

        A version that gives an update away takes `accept_exposure`. So does a round that has come back, and while that
        is open, it then goes on by its policy.
        With the round "all", no later round is held for that reason either.
        A version with an upload that its site has withdrawn takes `keep_withdrawn`.
        """
        if round == "all" and (manifest is not None or not accept_exposure):
            raise Refused("--round all ends the hold after a restore: it takes --accept-exposure, and no --manifest")
        if round is not None:
            round = limits.ALL_ROUNDS if round == "all" else whole_number(round, "the round", 1)
        if manifest is not None and not re.match(api.MANIFEST_START, str(manifest)):
            raise Refused(f"{manifest!r} is no manifest: give at least the first 12 characters that `export` printed")
        words = {"accept_exposure": accept_exposure, "keep_withdrawn": keep_withdrawn}
        request = _request(api.Approval, {"manifest": manifest, **words})
        if manifest and round is None and (latest := self.latest(model)).open and latest.manifest.startswith(manifest):
            round = latest.version or None  # A repeat
        with self._round(request, model, round) as number:
            closed = self._change("POST", _model(model, "rounds", number, "approve"), api.Closed, request)
        if closed.published:
            self._saw(model, closed.model_id, number)
        return closed

    def discard_round(self, model: str, round: int | None = None, wait: bool = True) -> api.Closed:
        """Set all of a round's uploads aside. Its version repeats the weights of the one before."""
        with self._round("discard", model, round, lambda last: self._restores(model, last) == last - 1) as number:
            return self.rollback(model, number - 1, round=number, discard_uploads=True, wait=wait)

    def clear_precedent(self, model: str, round: int | None = None) -> None:
        """Judge the open round's claims and updates by each other alone, as after a real jump in data or rate."""
        with self._round("clear_precedent", model, round) as number:
            self._change("POST", _model(model, "rounds", number, "clear-precedent"), object)

    def round_report(self, model: str, round: int | None = None) -> RoundReport:
        """Of the round under way or a kept version's: by default the former if it has uploads, or else the newest."""
        if round is None:
            status = self.model_status(model)
            round = status.round if status.accepted or status.returned else max(1, status.round - 1)
        return self._get(_model(model, "rounds", whole_number(round, "the round", 1), "report"), RoundReport)

    def metrics(self, model: str) -> list[RoundMetrics]:
        """The weighted means of the sites' metrics, for every published round that had any."""
        return self._get(_model(model, "metrics"), list[RoundMetrics])

    def refusals(self, model: str, site: str | None = None) -> list[Refusal]:
        """Each site's last few refused uploads, newest first."""
        return self._get(_model(model, "refusals", site=site and check_site_name(site)), list[Refusal])

    def _follow(self, model: str, closed: api.Closed, wait: bool, deadline: float) -> api.Closed:
        explain_at = time.monotonic() + EXPLAIN_EVERY_S
        while wait and not (closed.published or closed.held):
            wait_s = max(0.0, min(POLL_S, deadline - time.monotonic()))
            path = _model(model, "rounds", closed.round, wait=f"{wait_s:.3f}")
            closed = self.run(self.transport.get(path, api.Closed, hold_s=wait_s, probes=False))
            if closed.published or closed.held or time.monotonic() < min(deadline, explain_at):
                continue
            news = f"round {closed.round} is closed, and is waiting for {self.model_status(model).waiting_for}"
            if time.monotonic() >= deadline:
                raise Unavailable(news, "timeout")
            log.warning("%s", news)
            explain_at = time.monotonic() + EXPLAIN_EVERY_S
        if closed.published:
            self._saw(model, closed.model_id, closed.round)
        return closed

    def export(
        self,
        model: str,
        out: str | Path,
        version: int | str | None = None,
        dtype: object = None,
        *,
        adapter: bool = False,
        held: bool = False,
        lora: int | None = None,
    ) -> Exported:
        """Write a version, by default the newest, as a Hugging Face folder; with `adapter`, as base/ and adapter/.

        With `lora`, write only a PEFT adapter for the original base: the best of that rank.
        `version` may be "best". A held one is named by its number, or by `held`; its merge is waited for.
        `out` must be new, empty, or an earlier export that nobody has changed.
        """
        from exactmerge.client.admin.exporting import export

        find = functools.partial(self._to_export, model, version, held)
        return export(self, model, out, find, dtype, adapter, lora, self._history)

    def _history(self, merged: Manifest) -> str:
        status, scores = self.model_status(merged.model), list[VersionScores]()
        rounds = history.rounds_in(merged.version if merged.restores is None else merged.restores, status)
        shown = history.shown_of(rounds)
        for at in range(0, len(shown), FEWEST_VERSIONS):
            with contextlib.suppress(ExactMergeError):  # Lost scores must not cost the weights.
                scores += self.score_report(merged.model, versions=shown[at : at + FEWEST_VERSIONS]).versions
        return history.history_text(status, rounds, scores)

    def _to_export(self, model: str, version: int | str | None, held: bool) -> tuple[int, str | None]:
        """The version's number, and its manifest where that is known."""
        latest = self.latest(model)
        if version == HELD:
            version, held = None, True
        elif version == BEST:
            version = best_version(latest := self.run(get_latest(self.transport, model, latest.version, ranked=True)))
        number = latest.version + held if version is None else whole_number(version, "the version", 0)
        if number in latest.kept and not held:
            return number, latest.manifest if number == latest.version else None
        if number == latest.version + 1 and not latest.open:
            status = self.model_status(model)
            if status.held and status.held.version == number:
                return number, status.held.manifest
            if status.obstacles:
                raise Refused(f"version {number} waits for {status.waiting_for}", status.obstacles[0].code)
            if status.policy.hold or status.returned or status.exposed:
                self._follow(model, api.Closed(number, None, False), True, math.inf)
                return self._to_export(model, version, held)
        kept, which = ", ".join(map(str, latest.kept)), "held version" if held else "version"
        raise Refused(f"model {model} has no {which} {number} to export; it keeps {kept}", "not_found")

    def pin(self, model: str, version: int) -> None:
        """Keep a version however old it gets."""
        self._do("PUT", _model(model, "versions", version, "pin"))

    def unpin(self, model: str, version: int) -> None:
        self._do("DELETE", _model(model, "versions", version, "pin"))

    def check_copies(self, model: str, version: int) -> list[api.CopyCheck]:
        """Read and hash every copy of a version's blobs and of its kept uploads."""
        path = _model(model, "versions", version, "check")  # As a read, so that a lost answer leaves nothing in doubt.
        answer = self.run(self.transport.call(lambda attempt: attempt.read("POST", path), hold_s=CHECK_S))
        return parse(answer, list[api.CopyCheck])

    def drain(self, node: str) -> None:
        """Move a node's copies and work to the others."""
        self._do("PUT", route("nodes", check_name(node, "node"), "drain"))

    def undrain(self, node: str) -> None:
        self._do("DELETE", route("nodes", check_name(node, "node"), "drain"))

    def forget_node(self, node: str, *, disk_lost: bool = False) -> None:
        """Remove a node that is down or drained. If it has the only copy of something, that takes `disk_lost`."""
        self._do("DELETE", route("nodes", check_name(node, "node"), disk_lost="true" if disk_lost else None))
