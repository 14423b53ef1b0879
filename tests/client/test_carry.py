"""Work that no round has is carried on, and no step counts twice.

Each step here changes a row of B that no other step does. So a round's update shows which steps it holds.
"""

import contextlib
import itertools
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from exactmerge import Refused, Site, Unavailable
from exactmerge.arithmetic.carry import Trail, carry
from exactmerge.client.admin.backup.restoring import restore
from exactmerge.client.admin.backup.taking import back_up
from exactmerge.client.site.fates import Work
from exactmerge.client.site.push.judging import read_saved
from exactmerge.errors import ExactMergeError
from exactmerge.formats.documents import encode
from exactmerge.formats.proof import Verdict
from exactmerge.formats.upload import name_of
from exactmerge.limits import CARRIED_VERSIONS
from exactmerge.verify import proofs
from exactmerge.verify.judging import declare, read_trained
from exactmerge.verify.pulls import pull_in
from tests.client.common.carry import MODULE, step
from tests.client.federation import WEIGHTS, Federation, weights


@pytest.fixture
def federation(cluster, tmp_path, real_default):
    made = Federation(cluster, tmp_path, max_rank=16)
    made.advance()
    made.merged = merged(made)
    yield made
    proofs.recent.clear()


def merged(federation):
    return weights(federation.export(dtype="float64"))[f"{MODULE}.weight"]


def close(federation):
    """The steps that the round holds. Another site sends no change, so that it can always close."""
    other = federation.site("other")
    other.push(other.pull(4).adapter, 1, assume_start=True)
    federation.close()
    before, federation.merged = federation.merged, merged(federation)
    return np.flatnonzero(np.linalg.norm(federation.merged - before, axis=1) > 3e-6).tolist()


@pytest.fixture
def site(federation):
    site = federation.site()
    site.pull(4)
    return site


def refusal(call, *arguments, **options):
    with pytest.raises(Refused) as raised:
        call(*arguments, **options)
    return raised.value.code


def test_late_work_counts_in_the_next_round_and_never_again(federation, site):
    late = step(site, 0)
    assert close(federation) == []
    assert refusal(site.push, late, 1) == "round_closed"
    twin = federation.site(folder=shutil.copytree(site.workspace.folder, federation.folder / "twin", symlinks=True))
    for rank in (4, 8):  # A repeat does not add it again.
        assert site.pull(rank, carry=late).carried.state == "late"
    pushed = step(site, 1)
    assert site.push(pushed, 1).unverified is False
    assert close(federation) == [0, 1]
    for each, folder, state in ((site, pushed, "counted"), (site, late, "dropped"), (twin, late, "dropped")):
        assert each.pull(4, carry=folder).carried.state == state
        assert refusal(each.push, each.workspace.adapter, 1) == "untrained"


def test_the_commands_carry_and_push_at_once_without_torch(federation, site):
    def command(*words):
        script = "import sys, runpy; sys.modules['torch'] = None; runpy.run_module('exactmerge', run_name='__main__')"
        login = ["--url", federation.urls[0], "--token", federation.tokens["a"], "--json"]
        return json.loads(subprocess.check_output([sys.executable, "-c", script, *words, *login]))

    late = step(site, 0)
    assert close(federation) == close(federation) == []
    assert command("pull", "--rank", "4", "--out", site.workspace.folder, "--carry", late)["carried"]["state"] == "late"
    assert command("push", site.workspace.adapter, "--from", site.workspace.folder, "--examples", "1")["round"] == 4
    assert close(federation) == [0]


def test_work_that_is_late_again_and_again_keeps_the_age_of_its_oldest_step(federation, site):
    states = []
    for row in range(CARRIED_VERSIONS + 2):
        late = site.workspace.adapter if row == 1 else step(site, row)
        close(federation)
        states.append(site.pull(4, carry=late).carried.state)
    assert states == ["late"] * CARRIED_VERSIONS + ["dropped", "late"]
    site.push(site.workspace.adapter, 1)
    assert close(federation) == [CARRIED_VERSIONS + 1]


def test_nothing_is_carried_before_its_round_is_published(site):
    with pytest.raises(Unavailable, match="round 2 is not published"):
        site.pull(4, carry=step(site, 0))


def excluded(federation, site, folder):
    site.push(folder, 1)
    federation.admin.exclude(federation.model, ["a"])
    close(federation)


def discarded(federation, site, folder):
    federation.admin.discard_round(federation.model, wait=True)


def rolled_back(federation, site, folder):
    close(federation)
    federation.admin.rollback(federation.model, 0, wait=True)
    close(federation)


def refused(federation, site, folder):
    federation.admin.set_policy(federation.model, max_update=1e-6)
    assert refusal(site.push, folder, 1) == "invalid"
    federation.admin.set_policy(federation.model, max_update=1.0)
    close(federation)


def refused_and_then_late(federation, site, folder):
    refused(federation, site, folder)
    assert refusal(site.push, folder, 1) == "round_closed"


def refused_unheard(federation, site, folder):
    refused(federation, site, folder)
    (site.workspace.folder / ".exactmerge/pushes.json").unlink()


def refused_unheard_and_then_late(federation, site, folder):
    refused_unheard(federation, site, folder)
    assert refusal(site.push, folder, 1) == "round_closed"


def restored(federation, site, folder):
    close(federation)
    back_up(admin := federation.admin, federation.folder / "backup")
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, federation.folder / "backup", [federation.model])


@pytest.mark.parametrize("has_counted", [True, False])
def test_an_erased_site_that_is_enrolled_again_carries_nothing_from_before(federation, site, has_counted):
    twin = shutil.copytree(site.workspace.folder, federation.folder / "twin", symlinks=True)
    copied = step(federation.site(folder=twin), 0)  # That folder knows of no push.
    site.push(pushed := step(site, 0), 1)
    if has_counted:
        assert close(federation) == [0]
    federation.admin.erase_site(federation.model, "a")
    del federation.tokens["a"]
    (site := federation.site()).latest()
    assert close(federation) == []
    for each, folder in ((site, pushed), (federation.site(folder=twin), copied)):
        fate = each.pull(4, carry=folder).carried
        assert fate.state == "dropped" and "erased" in fate.reason
    late = step(site, 1)
    close(federation)
    site.push(site.pull(4, carry=late).adapter, 1)
    assert close(federation) == [1]


def test_work_for_a_model_of_other_shapes_is_dropped_after_a_take_over(federation, site, cluster):
    trained, wider = step(site, 0), Federation(cluster, federation.folder, width=128)
    wider.admin.take_over_sites(wider.model, federation.model)
    for _ in range(2):
        assert "another model" in federation.site().pull(4, carry=trained).carried.reason


def test_work_that_began_after_a_restore_is_carried(federation):
    back_up(admin := federation.admin, federation.folder / "backup")
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, federation.folder / "backup", [federation.model], accept_exposure=True)
    (site := federation.site()).pull(4)
    late = step(site, 0)
    close(federation)
    site.push(site.pull(4, carry=late).adapter, 1)
    assert close(federation) == [0]


def test_the_steps_after_a_pushed_checkpoint_are_carried(federation, site):
    site.push(pushed := step(site, 1, first := step(site, 0)), 1)
    later, branch = step(site, 3, step(site, 2, pushed)), step(site, 4, first)
    shutil.rmtree(pushed)
    assert close(federation) == [0, 1]
    assert refusal(site.push, later, 1) in ("duplicate", "round_closed")
    assert [site.pull(4, carry=each).carried.state for each in (first, branch, later)] == ["dropped", "dropped", "late"]
    site.push(site.workspace.adapter, 1)
    assert close(federation) == [2, 3]
    assert site.pull(4, carry=later).carried.state == "dropped"


@pytest.mark.parametrize("was_refused", [True, False])
def test_but_not_if_they_were_refused_or_would_be(federation, site, was_refused):
    later = step(site, 1, pushed := step(site, 0))
    if was_refused:
        federation.admin.set_policy(federation.model, max_update=1e-6)
        assert refusal(site.push, later, 1) == "invalid"
        federation.admin.set_policy(federation.model, max_update=1.0)
    site.push(pushed, 1)
    close(federation)
    federation.admin.set_policy(federation.model, max_update=1.0 if was_refused else 1e-6)
    assert site.pull(4, carry=later).carried.state == "dropped"


def test_a_copy_of_an_adapter_that_names_no_start_gets_its_receipt_after_a_pull(federation, site):
    receipt = site.push(pushed := federation.train(site.pull(0), fresh_rank=4), 1, assume_start=True)
    close(federation)
    site.pull(0)
    copy = shutil.copytree(pushed, federation.folder / "copy", copy_function=shutil.copy)
    assert site.push(copy, 1, assume_start=True) == receipt


def test_a_repeat_gets_its_receipt_whatever_the_time_of_its_files(federation, site):
    receipt = site.push(pushed := step(site, 0), 1)
    close(federation)
    site.pull(4)
    assert site.push(shutil.copytree(pushed, federation.folder / "copy", copy_function=shutil.copy), 1) == receipt


@pytest.mark.parametrize("event", ["none", "closed", "excluded"])
def test_an_upload_that_a_restore_lost_is_sent_again_or_its_site_is_told(federation, site, event, caplog):
    back_up(admin := federation.admin, federation.folder / "backup")
    receipt = site.push(step(site, 0), 1, metrics={"epsilon": 3})
    if event == "excluded":
        admin.exclude(federation.model, ["a"])
        assert site.latest().set_aside
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, federation.folder / "backup", [federation.model], accept_exposure=True)
    if event == "closed":
        close(federation)
    for _ in range(2):
        latest = federation.site().latest()
        assert (latest.receipt, latest.metrics) == ((receipt, {"epsilon": 3}) if event == "none" else (None, {}))
    assert caplog.text.count("no longer has the upload that it accepted") == (event != "excluded")
    assert close(federation) == ([0] if event == "none" else [])


@pytest.mark.parametrize("steps", ["back up, seal, push", "back up, push, seal", "push, back up, seal"])
def test_a_sealed_upload_is_sent_again_only_under_the_seal(federation, site, caplog, steps):
    admin, trained = federation.admin, step(site, 0)
    for name in steps.split(", "):
        if name == "push":
            site.push(trained, 1)
        elif name == "seal":
            admin.set_policy(federation.model, seal_uploads=True)
        else:
            with contextlib.suppress(ExactMergeError):  # An owner's backup fails for want of the upload.
                back_up(admin, federation.folder / "backup")
    if name == "seal":
        site.latest()
    admin.set_policy(federation.model, seal_uploads=False)
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, federation.folder / "backup", [federation.model], accept_exposure=True)
    assert bool(site.latest().receipt) == steps.startswith("push")
    with pytest.raises(Unavailable, match="--seal-uploads"):
        site.push(trained, 1)
    assert "sent again" not in caplog.text and "sending it again" not in caplog.text
    with ThreadPoolExecutor() as thread:
        waiting = thread.submit(site.wait, timeout=120)
        admin.set_policy(federation.model, seal_uploads=True, close_at=1)
        assert waiting.result() == site.latest().receipt.round == 2


@pytest.mark.parametrize(
    ("event", "reason"),
    [
        (excluded, "set aside"),
        (discarded, "discarded"),
        (rolled_back, "rolled back"),
        (refused_and_then_late, "refused"),
        (refused_unheard, "refused"),
        (refused_unheard_and_then_late, "refused"),
        (restored, "restored"),
    ],
)
def test_anything_but_lateness_drops_the_work_and_the_steps_on_top_of_it(federation, site, event, reason, caplog):
    stamp, pushed = site.workspace.stamp(), step(site, 0)
    work = Work(stamp, stamp.version, name_of(read_saved(pushed, site.workspace, site.fetch(), stamp, False).records))
    on_top = step(site, 1, pushed)
    event(federation, site, pushed)
    for folder in (pushed, on_top):
        start = site.pull(4, carry=folder)
        for fate in (start.carried, site.fate(work, start.stamp)):
            assert fate.state == "dropped" and reason in fate.reason and fate.reason in caplog.text
        assert refusal(site.push, start.adapter, 1) == "untrained"


def test_carrying_makes_nothing_verified_that_was_not_and_takes_no_other_sites_work(federation, site):
    (neighbour := federation.site("b")).pull(4)
    neighbour.push(theirs := step(neighbour, 0), 1)
    wrong, unverified, edited = step(site, 1, state="wrong"), step(site, 2, state="unverified"), step(site, 3)
    shutil.copy(theirs / WEIGHTS, edited)
    right = step(site, 4)
    close(federation)
    codes = [refusal(site.pull, 4, carry=folder) for folder in (wrong, unverified, edited, theirs, wrong / "absent")]
    assert codes == ["wrong_start", "unverified", "unverified", "unverified", "invalid"]
    assert refusal(site.pull, 4, targets=["q_proj"], carry=right) == "invalid"
    assert site.workspace.stamp().version == 1
    site.pull(4, carry=right)
    assert refusal(site.push, right, 1, assume_start=True) == "wrong_start"


def test_another_site_with_a_copy_of_the_workspace_neither_pushes_nor_carries_its_work(federation, site):
    late = step(site, 0)
    copy = shutil.copytree(site.workspace.folder, federation.folder / "copy", symlinks=True)
    neighbour = federation.site("b", folder=copy)
    assert refusal(neighbour.push, late, 1) == "duplicate"
    assert close(federation) == []
    fate = neighbour.pull(4, carry=late).carried
    assert fate.state == "dropped" and "the work of site a" in fate.reason
    neighbour.push(step(neighbour, 1), 1)
    assert close(federation) == [1]
    renewed = Site(federation.urls, federation.admin.rotate_token(federation.model, "a"), site.workspace.folder)
    renewed.push(renewed.pull(4, carry=late).adapter, 1)
    assert close(federation) == [0]


def test_work_that_this_folder_pushed_as_another_site_is_not_carried(federation, site):
    site.push(pushed := step(site, 0), 1)
    on_top = step(site, 1, pushed)
    close(federation)
    assert federation.site("b", folder="a").pull(4, carry=on_top).carried.state == "dropped"


@pytest.mark.parametrize("lost", ["upload", "receipt"])
def test_a_trainer_that_went_on_after_an_unanswered_push_carries_just_what_did_not_count(federation, site, link, lost):
    def records_of(folder):
        return read_saved(folder, site.workspace, site.fetch(), site.workspace.stamp(), True).records

    def rule(direction, data):
        if (b"PUT " if lost == "upload" else b'"upload":') in data:
            relay.rule = lambda *_: None
            return None
        return data

    stamp, first = site.workspace.stamp(), step(site, 0)
    begun, pushed, now = map(records_of, (site.workspace.adapter, first, step(site, 1, first)))
    (relay := link(federation.urls[0])).rule = rule
    while relay.rule is rule:
        with pytest.raises(Unavailable):
            federation.site(urls=[relay.url], patience_s=2).push_factors(pushed, 1, stamp)
    work = msgspec.json.decode(encode(Work(stamp, stamp.version, name_of(pushed))), type=Work)
    assert site.fate(work, stamp).state == "unknown"
    counted = close(federation)
    fate = site.fate(work, onto := site.pull(4).stamp)
    assert (fate.state, counted) == (("late", []) if lost == "upload" else ("counted", [0]))
    assert site.fate(Work(stamp, stamp.version), onto).state == ("late" if lost == "upload" else "dropped")
    trails = map(Trail, begun, pushed if fate.state == "counted" else itertools.repeat(None), now)
    records = list(map(carry, trails, records_of(site.workspace.adapter)))
    declare(records, onto, Verdict("verified"))
    site.push_factors(records, 1, onto)
    assert counted + close(federation) == [0, 1]
    assert site.fate(work, replace(onto, model_id="other")).state == "dropped"


def carry_and_push(urls, token, folder, late, events):
    """For a process of its own, which is killed as it is about to change the folder after that many changes."""
    site, left = Site(urls, token, folder), iter(range(events, 0, -1))

    def count(event, arguments):
        is_change = event in ("os.rename", "os.symlink", "shutil.rmtree") or (event == "open" and arguments[1] == "a")
        if is_change and "/pieces/" not in str(arguments[0]) and not next(left, 0):
            os.kill(os.getpid(), signal.SIGKILL)

    sys.addaudithook(count)
    site.push(site.pull(4, carry=late).adapter, 1)
    count("os.rename", [""])  # The receipt has come, and nobody has seen it.


@pytest.mark.parametrize("first", [0, 1])
@pytest.mark.parametrize("repeats", [False, True])
def test_a_step_counts_exactly_once_wherever_its_carrying_is_killed(federation, site, repeats, first):
    """The site comes back within the round and `repeats` both commands, or only after the round."""
    late, rounds = step(site, 0), [close(federation)]
    for row, events in enumerate(itertools.count(first, 2)):
        arguments = (federation.urls, federation.tokens["a"], site.workspace.folder, late, events)
        (process := multiprocessing.get_context("spawn").Process(target=carry_and_push, args=arguments)).start()
        process.join()
        if not repeats:
            rounds.append(close(federation))
        if (start := site.pull(4, carry=late)).carried.state == "late":
            site.push(start.adapter, 1)
        rounds.append(close(federation))
        assert site.pull(4, carry=late).carried.state == "dropped"
        assert list(itertools.chain(*rounds)) == list(range(row + 1))
        if process.exitcode != -signal.SIGKILL:
            break
        late = step(site, row + 1)
        rounds.append(close(federation))
    assert process.exitcode == 0 and events > 8


@pytest.mark.parametrize(
    "left",
    [{"adapter_config.json": 0}, {WEIGHTS: 0}, {WEIGHTS: -9}, {"adapter_config.json": None}, {"*": None}],
    ids=str,
)
def test_a_save_that_was_cut_short_does_not_stop_a_loop_that_carries(federation, site, left):
    trained = step(site, 0)
    [(name, size)] = left.items()
    for path in trained.glob(name):
        path.unlink() if size is None else path.write_bytes(path.read_bytes()[:size])
    close(federation)
    fate = site.pull(4, carry=trained).carried
    assert fate.state == "dropped" and "cut short" in fate.reason
    assert refusal(site.pull, 4, carry=trained.parent) == "invalid"


def test_a_counted_push_is_not_called_lost_or_refused_after_an_erasure(federation, site, caplog):
    site.push(pushed := step(site, 0), 1)
    assert close(federation) == [0]
    federation.admin.erase_site(federation.model, "a")
    del federation.tokens["a"]
    with pytest.raises(ExactMergeError) as raised:
        federation.site().push(pushed, 1)
    assert raised.value.code == "forgotten" and not isinstance(raised.value, Refused)
    federation.site().latest()
    assert "will not count" not in caplog.text


@pytest.mark.parametrize("rounds", [0.5, 1, 2])  # of the site's, in the history that comes back
def test_a_site_is_told_when_a_restore_puts_another_of_its_uploads_in_the_place(federation, site, rounds, caplog):
    def go_back(name):
        admin.delete_model(federation.model, admin.model_status(federation.model).id)
        restore(admin, federation.folder / name, [federation.model])

    back_up(admin := federation.admin, federation.folder / "older")
    site.push(step(site, 0), 1)
    if rounds >= 1:
        close(federation)
    if rounds == 2:
        site.pull(4)
        site.push(step(site, 1), 1)
    back_up(admin, federation.folder / "newer")
    go_back("older")
    (moved := federation.site(folder="moved")).pull(4)
    moved.push(step(moved, 2), 1)
    go_back("newer")
    for each in (site, moved, moved):
        each.latest()
    assert caplog.text.count("it will not count") == 1


def test_a_trainer_that_left_only_checkpoints_does_not_stop_a_loop_that_carries(federation, site):
    (trained := federation.folder / "output").mkdir()
    (trained / "runs").mkdir()
    shutil.copytree(step(site, 0).rename(trained / "checkpoint-2"), trained / "checkpoint-10")
    (trained / "checkpoint-12").mkdir()
    close(federation)
    fate = site.pull(4, carry=trained).carried
    assert fate.state == "dropped" and fate.reason.endswith("['checkpoint-10', 'checkpoint-2']")
    assert site.pull(4, carry=trained / "checkpoint-2").carried.state == "late"


@pytest.mark.parametrize("other", ["train.log", "completions/completions_00001.parquet", "trainer_log.jsonl"])
def test_nor_does_one_that_left_other_files_too(federation, site, other):
    (path := (trained := federation.folder / "output") / other).parent.mkdir(parents=True)
    path.touch()
    saved = step(site, 0)
    close(federation)
    assert refusal(site.pull, 4, carry=trained) == "invalid"  # So far it may be any folder.
    (trained / "tmp-checkpoint-1").mkdir()
    assert "cut short" in site.pull(4, carry=trained).carried.reason
    saved.rename(trained / "checkpoint-2")
    assert site.pull(4, carry=trained).carried.reason.endswith("['checkpoint-2']")
    (trained / "checkpoint-2").rename(trained / "final")
    assert refusal(site.pull, 4, carry=trained) == "invalid"


def test_nor_do_arrays_among_its_runs(federation, site):
    ((trained := federation.folder / "output") / "runs").mkdir(parents=True)
    (trained / "runs" / "evaluations.npz").touch()
    assert "cut short" in site.pull(4, carry=trained).carried.reason


def test_but_an_adapter_among_its_runs_shows_a_wrong_folder(federation, site):
    (runs := federation.folder / "output" / "runs").mkdir(parents=True)
    step(site, 0).rename(runs / "monday")
    close(federation)
    assert refusal(site.pull, 4, carry=runs.parent) == "invalid"
    assert site.pull(4, carry=runs / "monday").carried.state == "late"


@pytest.mark.xfail(strict=True, raises=Refused, reason="a wrong folder can have the same files")
def test_nor_does_a_log_from_before_its_first_checkpoint(federation, site):
    (trained := federation.folder / "output").mkdir()
    (trained / "train.log").touch()
    assert site.pull(4, carry=trained).carried.state == "dropped"


@pytest.mark.parametrize("has_a_checkpoint", [False, True])
def test_an_adapter_in_another_format_is_not_called_cut_short(site, has_a_checkpoint):
    saved = step(site, 0)
    (saved / "adapter_model.safetensors").rename(saved / "adapter_model.pt")
    if has_a_checkpoint:
        (saved / "checkpoint-2").mkdir()
    assert refusal(site.pull, 4, carry=saved) == "invalid"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a push sends its folder as it is")
def test_carried_work_does_not_take_the_new_steps_past_max_update(federation, site):
    late = step(site, 0)
    close(federation)
    site.pull(4, carry=late)
    pull = pull_in(site.workspace.folder)
    own = next(
        each for at, each in read_trained(late, pull.layout).items() if pull.layout.matrices[at].module == MODULE
    )
    one_step = 1e-4 * own.scale * np.linalg.norm(own.a.sum(0)) / np.linalg.norm(federation.merged)
    federation.admin.set_policy(federation.model, max_update=1.2 * float(one_step))
    try:
        site.push(step(site, 1), 1)
    except Refused as refused:
        if "max_update" not in str(refused):
            raise
        # Two steps must be too large, and one not, or this test shows nothing.
        site.push(step(site, 1, site.pull(4).adapter), 1)
        raise AssertionError("the round's own step was refused with the late one") from refused
    assert close(federation) == [1]
