"""An upload holds steps only on records that the site still has, and claims just those that it holds."""

import contextlib
import json
import math
import random
import signal
from pathlib import Path
from unittest import mock

import pytest

from exactmerge import Site, Unavailable
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.client.http.body import Body
from exactmerge.deploy.local import down, up
from exactmerge.train import Round, carrier
from exactmerge.train.command import steps
from exactmerge.train.data.source import Source, Withdrawn
from tests.ops.tools import until
from tests.train.common.command import command
from tests.train.marked import COUNT, Marked

__all__ = ["command"]
pytestmark = pytest.mark.usefixtures("always_short_of_time")


@pytest.fixture
def federation(cluster, tmp_path):
    return Marked(cluster, tmp_path)


def test_a_record_that_is_removed_while_its_steps_await_their_version_is_not_sent(federation, command, monkeypatch):
    def await_version(round, real=Round.await_version):
        if round.is_ahead:
            until(lambda: federation.admin.model_status(federation.model).accepted, "the upload")
            federation.close()
            federation.write(range(1, COUNT))
        real(round)

    monkeypatch.setattr(Round, "await_version", await_version)
    code, lines, _ = command("--rounds", 2)
    federation.close()
    assert (code, [line["examples"] for line in lines]) == (0, [COUNT, COUNT - 1])
    assert federation.seen_in(2) == set(range(1, COUNT))


@pytest.mark.parametrize("rounds", [1, 2])  # With two, the upload is beside the next round.
def test_a_record_that_is_removed_during_an_outage_is_not_sent(federation, command, monkeypatch, rounds):
    def away(*_, real=Site.push_factors, **__):
        federation.write(range(1, COUNT))
        monkeypatch.setattr(Site, "push_factors", real)
        raise Unavailable("no answer")

    federation.admin.set_policy(federation.model, close_at=1)
    monkeypatch.setattr(Site, "push_factors", away)
    code, lines, _ = command("--rounds", rounds)
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (0, [(1, True), (2, True)][:rounds])
    until(lambda: federation.admin.latest(federation.model).version, "version 1")
    assert federation.seen_in(1) == set(range(1, COUNT))


class Killed(SystemExit):
    pass


def live_through(federation, command, monkeypatch, lives):
    """Each life of `train` has some steps, an end, and perhaps a close after it. Returns each receipt's records."""
    time_is_up, push, found = Round.time_is_up, Site.push_factors, []
    site = Site(federation.url, federation.token("site"), federation.folder / "onlooker")

    def step(round):
        nonlocal left
        left -= 1
        if not left and end == "sigterm":
            signal.raise_signal(signal.SIGTERM)
        is_up = time_is_up(round)
        round._learner.carrier.flush()
        if not left and end == "kill":
            raise Killed
        return is_up

    def send(*arguments, **options):
        if end == "kill in upload":
            raise Killed
        if end == "late":
            federation.close()
        return push(*arguments, **options)

    monkeypatch.setattr(carrier, "SAVE_EVERY_S", 0)
    monkeypatch.setattr(carrier, "SAVING_SHARE", math.inf)
    monkeypatch.setattr(Round, "time_is_up", step)
    monkeypatch.setattr(Round, "_own_left_s", property(lambda _: math.inf if left > 0 else 0.0))
    monkeypatch.setattr(Site, "push_factors", send)
    for life in lives:
        left, end, closes = life
        with contextlib.suppress(Killed):
            command("--rounds", 1, "--batch-size", 1)
        latest = site.latest()
        if (has_counted := latest.receipt and latest.receipt.round > latest.version) or closes:
            federation.close()
        if has_counted:
            found.append(len(federation.seen_in(latest.receipt.round)))
            assert latest.receipt.examples == found[-1], lives
    return found


@pytest.mark.parametrize(
    ("lives", "records"),
    [
        ([(8, "sigterm", True), (99, "stop", False)], COUNT),
        ([(8, "kill", True), (5, "stop", False)], 13),
        ([(6, "kill in upload", False), (4, "stop", False)], 10),
    ],
)
def test_a_restart_goes_on_with_the_records_that_are_left(federation, command, monkeypatch, lives, records):
    assert live_through(federation, command, monkeypatch, lives) == [records]


@pytest.mark.parametrize("seed", range(3))
def test_each_claim_is_the_records_in_its_upload_however_train_is_cut(federation, command, monkeypatch, seed):
    draw, ends = random.Random(seed), ["sigterm", "kill", "kill in upload", "late", "stop"]
    lives = [(draw.randint(1, 7), draw.choice(ends), draw.random() < 0.4) for _ in range(12)]
    assert live_through(federation, command, monkeypatch, [*lives, (3, "stop", False)])


def test_finished_steps_are_saved_before_any_wait_for_the_cluster(federation, command, monkeypatch):
    def push(round, *arguments, real=Round.push):
        round.before_upload = mock.Mock(side_effect=Killed)
        return real(round, *arguments)

    with mock.patch.object(Round, "push", push), pytest.raises(Killed):
        command("--rounds", 1)
    _, (line,), _ = command("--rounds", 1)
    assert (line["steps"], line["examples"], line["accepted"]) == (0, COUNT, True)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_answer_that_is_marked_after_its_step_is_not_sent(federation, command, monkeypatch, restarts):
    def write(weight):
        answers = [{"role": "assistant", "content": f"patient{n} coughs", "weight": n or weight} for n in range(2)]
        chats = ({"messages": [{"role": "user", "content": "coughs coughs"}, answer]} for answer in answers)
        (federation.folder / "notes.txt").write_text("\n".join(map(json.dumps, chats)))

    def send(*_, real=Site.push_factors, **__):
        write(0)
        monkeypatch.setattr(Site, "push_factors", real)
        raise Killed if restarts else Unavailable("no answer")

    write(1)
    monkeypatch.setattr(Site, "push_factors", send)
    for _ in range(1 + restarts):
        with contextlib.suppress(Killed):
            command("--rounds", 1)
    federation.close()
    assert federation.seen_in(1) == {1}


@pytest.mark.parametrize("rounds", [1, 2])
def test_a_record_that_is_removed_between_two_requests_is_not_sent(federation, command, monkeypatch, rounds):
    async def send(body, attempt, method, path, *arguments, real=Body.send, **options):
        if "/uploads/" not in path:
            return await real(body, attempt, method, path, *arguments, **options)
        federation.write(range(1, COUNT))
        monkeypatch.setattr(Body, "send", real)
        raise Unavailable("no quorum")

    federation.admin.set_policy(federation.model, close_at=1)
    monkeypatch.setattr(Body, "send", send)
    code, lines, _ = command("--rounds", rounds)
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (0, [(1, True), (2, True)][:rounds])
    until(lambda: federation.admin.latest(federation.model).version, "version 1")
    assert federation.seen_in(1) == set(range(1, COUNT))


@pytest.fixture
def lost(federation, command, tmp_path):
    """A site whose accepted upload for round 1 a restore has lost."""
    token = federation.token("site")
    federation.token("idle")
    back_up(admin := federation.admin, tmp_path / "backup")
    command("--rounds", 1)
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, tmp_path / "backup", [federation.model], accept_exposure=True)
    admin.set_policy(federation.model, close_at=1)
    with Site(federation.url, token, tmp_path / "site") as site:
        yield site


@pytest.mark.parametrize(("now", "trains"), [(range(1, COUNT), True), (range(COUNT)[::-1], False)], ids=str)
def test_an_upload_that_a_restore_lost_is_not_sent_again_with_removed_records(federation, command, lost, now, trains):
    federation.write(now)
    assert lost.latest().receipt is None
    _, lines, _ = command("--until", 1)
    until(lambda: federation.admin.latest(federation.model).version, "version 1")
    assert (federation.seen_in(1), bool(lines)) == (set(now), trains)


def test_any_command_sends_it_again_if_the_file_has_only_grown(federation, lost):
    with (federation.folder / "notes.txt").open("a") as notes:
        notes.write("coughs coughs")
    assert lost.latest().receipt.examples == COUNT


def test_train_awaits_a_lost_seal_and_trains_nothing_again(federation, command, tmp_path, monkeypatch):
    def seal(*_, is_on=True):
        admin.set_policy(federation.model, seal_uploads=is_on)

    federation.token("site")
    back_up(admin := federation.admin, tmp_path / "backup")
    seal()
    command("--rounds", 1)
    seal(is_on=False)
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, tmp_path / "backup", [federation.model])
    monkeypatch.setattr("exactmerge.train.schedule.Schedule._sit_out", wait := mock.Mock(side_effect=seal))
    assert command("--until", 1)[:2] == (0, []) and wait.called
    assert admin.model_status(federation.model).accepted


def lose_every_copy(cluster, site):
    name = site.latest().receipt.upload
    down(cluster.dir)
    next(Path(cluster.dir).rglob(f"blobs/*.{name}")).unlink()
    up(cluster.dir)
    until(lambda: site.latest().resend, "the call to send it again")


@pytest.mark.parametrize("are_back", [False, True])
def test_an_upload_without_a_copy_is_sent_again_only_while_its_records_are_there(
    start_cluster, tmp_path, command, are_back
):
    federation = Marked(cluster := start_cluster(nodes=1), tmp_path)
    site, onlooker = (Site(federation.url, federation.token("site"), tmp_path / name) for name in ("site", "onlooker"))
    command("--until", 1, of=federation)
    lose_every_copy(cluster, onlooker)
    federation.write(range(1, COUNT))
    site.latest()
    assert onlooker.latest().resend
    federation.write(range(COUNT)[::-1] if are_back else range(1, COUNT))
    said = command("--until", 1, of=federation)[2]
    assert (onlooker.latest().resend, "sent again" in said, "is withdrawn" in said) == (False, are_back, not are_back)


def test_an_upload_is_not_judged_by_the_records_of_the_one_that_replaced_it(federation, command, lost):
    [first] = lost.workspace.outbox.names(1)
    federation.write(range(1, COUNT))
    federation.admin.set_policy(federation.model, close_at=2)
    command("--until", 1)
    assert lost.workspace.outbox.names(1) == [lost.latest().receipt.upload] != [first]


def test_no_command_goes_by_the_old_file_once_train_has_found_fewer_records_in_another(lost, tmp_path):
    (tmp_path / "fewer.txt").write_text("patient1 coughs")
    with mock.patch.object(lost.workspace.outbox, "has_records", Source(tmp_path / "fewer.txt").has):
        model_id = next(lost.workspace.outbox.folder.iterdir()).stem.rpartition("-")[0]
        with pytest.raises(Withdrawn):
            lost.workspace.outbox.check_records(model_id, 1, "site")
    assert lost.latest().receipt is None


@pytest.mark.parametrize("trains", [False, True])
def test_the_next_batch_in_another_file_withdraws_no_record(federation, command, lost, tmp_path, trains):
    (path := tmp_path / "next.txt").write_text("coughs coughs")
    [first] = lost.workspace.outbox.names(1)
    with mock.patch.object(lost.workspace.outbox, "has_records", Source(path).has):
        assert lost.latest().receipt is None
    if trains:
        assert command("--until", 1, data=path)[0] == 0
    assert (lost.latest().receipt.upload != first) == trains


def test_a_learners_lost_upload_is_not_sent_again_with_removed_records(federation, tmp_path):
    learner = federation.learner("site", rank=2)
    back_up(admin := federation.admin, tmp_path / "backup")
    for round in learner.rounds(1):
        pieces = steps.tokenize((tmp_path / "notes.txt").read_text().splitlines(), learner.tokenizer, 8)
        steps.train(round.model, [pieces], 1, 1e-3)
        round.push(COUNT)
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, tmp_path / "backup", [federation.model])
    federation.write(range(1, COUNT))
    learner.withdraw()
    assert learner.site.latest().receipt is None
