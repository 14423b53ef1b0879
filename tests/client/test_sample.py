"""Sites take turns on a real cluster."""

import json
import os
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from exactmerge import Refused, Unavailable
from exactmerge.cli.main import run
from exactmerge.client.admin.backup.restoring import restore
from exactmerge.client.admin.backup.taking import back_up
from exactmerge.limits import CARRIED_VERSIONS
from tests.client.common.carry import step
from tests.client.federation import Federation, distance, weights, with_adapter
from tests.client.roles import auditor
from tests.ops.tools import until
from tests.recovery.scenes import OneMachine


def enrol(federation, names):
    federation.tokens |= federation.admin.add_sites(federation.model, list(names))
    return [federation.site(name) for name in names]


def by_turn(sites):
    return sorted(sites, key=lambda site: not site.latest().drawn)


def test_every_site_gets_its_turns_though_a_node_is_killed(start_cluster, tmp_path):
    cluster = start_cluster(nodes=3)
    federation = Federation(cluster, tmp_path, sample=3, close_at=3, min_sites=3, round_every="1h", max_rank=8)
    sites, expected = enrol(federation, "abcde"), weights(federation.base)

    def take_turns(site):
        for _ in range(3):
            start = site.pull(4, wait=True, timeout=200)
            trained = federation.train(start)
            yield start.version, with_adapter(start.base, start.adapter), with_adapter(start.base, trained)
            assert site.push(trained, 1).round == start.version + 1

    with ThreadPoolExecutor(len(sites)) as threads:
        working = [threads.submit(list, take_turns(site)) for site in sites]
        federation.site("a", folder="watching").wait(after=0, timeout=200)
        os.kill(cluster.nodes[0].pid, signal.SIGKILL)
        turns = [turn for each in working for turn in each.result()]
    assert Counter(version for version, _, _ in turns) == dict.fromkeys(range(5), 3)
    assert sites[0].wait(after=4, timeout=200) == 5
    for _, before, after in turns:
        expected = {key: value + (after[key] - before[key]) / 3 for key, value in expected.items()}
    assert distance(weights(federation.export(dtype="float64")), expected) < 1e-7


def test_a_round_whose_sites_are_away_draws_the_one_that_is_not(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, sample=1, round_every="1h", max_rank=8)
    site = by_turn(enrol(federation, "abcdefg"))[-1]
    assert not site.pull(4).drawn
    with pytest.raises(Unavailable, match="no round drew this site"):
        site.wait(timeout=0.1, turn=True)
    federation.admin.set_policy(federation.model, round_every=1.5)
    site.push(federation.train(site.pull(4, wait=True, timeout=200)), 1)
    assert site.wait(timeout=200) == 1


def test_a_round_whose_sites_are_revoked_draws_others_at_once(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, sample=1, round_every="1h", max_rank=8)
    drawn, other = by_turn(enrol(federation, "ab"))
    federation.admin.revoke_token(federation.model, drawn.name)
    assert other.wait(timeout=200, turn=True) == 0


@pytest.mark.parametrize("change", [{"round_every": 1}, {"sample": None}])
def test_a_round_that_asked_every_site_and_has_closed_is_no_turn(cluster, tmp_path, change):
    federation = Federation(cluster, tmp_path, sample=1, round_every="1h", hold=True, max_rank=8)
    drawn, early, resting = by_turn(enrol(federation, "abc"))
    assert not early.pull(4).drawn
    federation.admin.set_policy(federation.model, **change)
    until(lambda: early.latest().drawn and resting.latest().drawn, "the round to ask every site")
    drawn.push(federation.train(drawn.pull(4)), 1)
    federation.admin.close_round(federation.model, 1)
    for site in [early] if "sample" in change else [early, resting]:
        with pytest.raises(Unavailable, match="in the time given"):
            site.pull(4, wait=True, timeout=0.1)


def test_a_recovered_ledger_goes_on_with_the_same_turns(start_cluster, tmp_path):
    scene = OneMachine(start_cluster(nodes=1), tmp_path, sample=2, close_at=2, round_every="1h", max_rank=8)
    first, second, *others = by_turn(enrol(scene, "abcd"))
    copy = scene.copy_ledger()
    scene.push(first.name)
    scene.roll_back(copy)
    assert scene.recover()["is_lossless"]
    assert scene.admin.model_status(scene.model).drawn_awaited == (second.name,)
    scene.push(second.name)
    assert [site.wait(timeout=200, turn=True) for site in others] == [1, 1]


def test_a_restored_model_goes_on_with_the_same_turns(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, sample=3, round_every="1h", max_rank=8)
    sites, admin = enrol(federation, [*"abcdefghij", "other"]), federation.admin

    def next_draws():
        for _ in range(2):
            yield [site.name for site in sites if site.latest().drawn]
            federation.advance()

    federation.advance()
    back_up(auditor(admin), tmp_path / "backup")
    before = list(next_draws())
    admin.delete_model(federation.model, admin.model_status(federation.model).id)
    restore(admin, tmp_path / "backup", [federation.model], accept_exposure=True)
    federation.folder = tmp_path / "anew"
    sites = list(map(federation.site, federation.tokens))
    assert list(next_draws()) == before and list(map(len, before)) == [3, 3]


def test_late_work_counts_without_waiting_for_another_turn(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, sample=1, close_at=1, round_every="1h", max_rank=8)
    slow, *others = by_turn(enrol(federation, "abc"))
    start = others[0].pull(4)
    assert slow.pull(4, wait=True).drawn and not start.drawn
    trained = step(slow, 0)
    others[0].push(federation.train(start), 1)
    federation.close()
    with pytest.raises(Refused, match="round 1 is closed"):
        slow.push(trained, 1)
    start = slow.pull(4, wait=True, timeout=60, carry=trained)
    assert (start.drawn, start.carried.state) == (False, "late")
    assert slow.push(start.adapter, 1).round == 2 and slow.latest().open
    second = by_turn(others)[0]
    second.push(federation.train(second.pull(4)), 1)
    assert slow.wait(timeout=200) == 2
    assert federation.admin.model_status(federation.model).versions[-1].sites == 2
    with pytest.raises(Unavailable, match="no round drew this site"):
        slow.pull(4, wait=True, timeout=0.1, carry=trained)


def test_work_that_counted_is_not_called_dropped_after_a_long_rest(cluster, tmp_path, caplog):
    federation = Federation(cluster, tmp_path, max_rank=8, keep_versions=3)
    site = federation.site()
    site.pull(4)
    site.push(trained := step(site, 0), 1)
    federation.advance(CARRIED_VERSIONS + 1)
    assert site.pull(4, carry=trained).carried.state == "counted" and "not carried" not in caplog.text


@pytest.mark.parametrize(("rollbacks", "state"), [([0], "dropped"), ([1], "counted"), ([0, 2], "counted")])
def test_work_that_a_rollback_undid_is_not_called_counted(cluster, tmp_path, rollbacks, state):
    federation = Federation(cluster, tmp_path, max_rank=8)
    site = federation.site()
    site.pull(4)
    site.push(trained := step(site, 0), 1)
    federation.advance(2)
    for version in rollbacks:
        federation.admin.rollback(federation.model, version, wait=True)
    assert site.pull(4, carry=trained).carried.state == state


def test_the_commands_tell_of_turns_and_of_sites_that_keep_missing_the_close(cluster, tmp_path, capsys):
    federation = Federation(cluster, tmp_path, max_rank=8)

    def command(*arguments, token=cluster.admin_token, code=0):
        assert run([*map(str, arguments), "--url", cluster.url, "--token", token]) == code
        return capsys.readouterr()[bool(code)]

    slow = federation.site("slow")
    for _ in range(3):
        assert "keep missing" not in command("status", federation.model)
        trained = federation.train(slow.pull(4))
        federation.advance()
        with pytest.raises(Refused, match="is closed"):
            slow.push(trained, 1)
    assert "keep missing the close (1): slow\n" in command("status", federation.model)
    policy = ("model", "policy", federation.model, "--sample")
    assert "--round-every" in command(*policy, 1, code=3)
    assert all("sample" in command(*policy, size, "--round-every", "1h", code=3) for size in (0, 10_001))
    assert "draws 1 of the sites" in command(*policy, 1, "--round-every", "1h")
    federation.advance()
    drawn, other = by_turn([slow, federation.site("other")])
    shown = command("status", federation.model)
    assert "0 of 1 sites have uploaded" in shown and f"It drew 1 of the sites. Yet to upload: {drawn.name}\n" in shown
    token, pull = federation.tokens[other.name], ("pull", "--rank", 4, "--out", other.workspace.folder)
    assert all("does not ask this site to train" in command(*words, token=token) for words in (["status"], pull))
    assert json.loads(command(*pull, "--json", token=token))["drawn"] is False
    command(*policy, "none")
    assert other.latest().drawn
