"""At each step of a recovery, the command, or a member and a node, are killed or paused. No receipt may be lost."""

import threading
import time
from contextlib import ExitStack, suppress

import pytest

from exactmerge import ExactMergeError, failpoints
from exactmerge.client.admin.audit import audit
from exactmerge.deploy import processes
from exactmerge.recovery import command
from exactmerge.recovery.settings import Settings
from tests.client.roles import auditor
from tests.drivers import programs
from tests.ledger.members import pause
from tests.ops.tools import until

STEPS = (
    "after_retiring_nodes",
    "after_retiring_members",
    "after_seat_founded",
    "after_founding",
    "filling",
    "before_opening",
    "after_opening",
)
PAUSE_S = 4  # longer than a lease, and than an election


def attempt(hosts, show=id, **request):
    """Whether the command succeeds."""
    with suppress(ExactMergeError):
        command.recover(Settings.of_folder(hosts.cluster.dir), command.Request(**request), show)
        return True
    return False


def kill_the_command(hosts, choice, step):
    hosts.recover("--from", choice, killed_at=step)


def at_the_step(fault):
    def run(hosts, choice, step):
        left = [step]
        with ExitStack() as ending, pytest.MonkeyPatch.context() as patch:
            hooks = [lambda reached: reached in left and fault(hosts, ending, "abc"[STEPS.index(left.pop()) % 3])]
            patch.setattr(failpoints, "hooks", hooks)
            until(lambda: attempt(hosts, source=choice) or not left, f"the step {step}")
        assert not left

    run.__name__ = fault.__name__
    return run


@at_the_step
def restart_a_host(hosts, _, node):
    hosts.kill(node, f"m{node}")
    hosts.start(node, f"m{node}")


@at_the_step
def pause_the_command_and_then_a_host(hosts, ending, node):
    time.sleep(PAUSE_S)
    (pausing := ExitStack()).enter_context(programs.paused([hosts.programs[node], hosts.programs[f"m{node}"]]))
    (waking := threading.Timer(PAUSE_S, pausing.close)).start()
    ending.callback(waking.join)


def furthest(hosts):
    surveys = []
    until(lambda: attempt(hosts, surveys.append, only_list=True) and not surveys[-1].unreachable, "every host")
    return surveys[-1].furthest().name


@pytest.mark.long
@pytest.mark.parametrize("steps", [STEPS[:4], STEPS[4:]], ids=["early", "late"])
@pytest.mark.parametrize("fault", [kill_the_command, restart_a_host, pause_the_command_and_then_a_host])
def test_a_recovery_that_is_disturbed_and_repeated_keeps_every_receipt(hosts, fault, steps):
    hosts.admin.set_policy(hosts.model, keep_uploads=1)
    receipts = {"first": hosts.push("first")}
    for step in steps:
        fault(hosts, choice := furthest(hosts), step)
        until(lambda: attempt(hosts, source=choice), "the repeat")
        hosts.wait_for('"ready"')
        hosts.unlock()
        receipts[step] = hosts.push(step)
        assert {site: hosts.site(site).latest().receipt for site in receipts} == receipts, step
        attempt(hosts, prune=True)  # Only so that the next survey has less to read.
    assert hosts.admin.model_status(hosts.model).accepted == len(receipts)
    hosts.close()
    assert audit(auditor(hosts.admin), hosts.model).verdict == "passed"


@pytest.mark.long
def test_a_repeat_takes_no_lagging_members_data_and_drops_nothing_while_there_is_no_quorum(hosts):
    hosts.push("a")
    choice = min(hosts.candidates())
    pause(processes.find(hosts.home("ma") / "data/etcd.pid"))
    receipts = {"b": hosts.push("b")}
    kill_the_command(hosts, choice, "after_retiring_members")
    kill_the_command(hosts, choice, "after_opening")
    hosts.wait_for('"ready"')
    hosts.unlock()
    assert hosts.site("b").latest().receipt == receipts["b"]
    receipts["c"] = hosts.push("c")
    hosts.lose("mb", "mc")
    hosts.start("mb", "mc")
    hosts.wait_until_reachable()
    hosts.recover("--from", choice)
    hosts.unlock()
    assert {site: hosts.site(site).latest().receipt for site in receipts} == receipts
