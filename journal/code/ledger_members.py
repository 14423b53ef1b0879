"""Times the etcd ledger and its failover, and tries other rules for starting a member.

Run from the repository's root: python -m journal.code.ledger_members
"""

import asyncio
import contextlib
import io
import tempfile
import time
from pathlib import Path

from exactmerge.errors import Unavailable
from exactmerge.rounds.state.ledger import Put, Transaction
from journal.code.ledger_sqlite import SECONDS, percentiles, write
from tests.ledger.members import Scene, eventually

WITH_RULE = """
from exactmerge.cli.main import main
from exactmerge.deploy.member import rules
rules.{} = lambda *_: rules.Decision(rules.Start.{}, "as this variant always does")
main()
"""
SHIPPED = ("-m", "exactmerge")
START_AT_ONCE = ("-c", WITH_RULE.format("without_quorum", "RESUME"))
ALWAYS_REJOIN = ("-c", WITH_RULE.format("beside_quorum", "REJOIN"))


@contextlib.contextmanager
def running():
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.redirect_stdout(io.StringIO()),
        Scene(Path(folder)) as scene,
    ):
        scene.found()
        scene.wait(0, 1, 2)
        scene.write()
        yield scene


async def throughput(scene):
    latencies = await write(scene.ledger(), "load", tasks=64)
    return f"{len(latencies) / SECONDS:.0f} commits/s, {percentiles(latencies)}"


async def failover(scene, victim, pause):
    """Seconds until a client of the harmed member has a commit acknowledged again."""
    ledger, transaction = scene.ledger(victim, (victim + 1) % 3, (victim + 2) % 3), Transaction((), (Put("a", b""),))
    await ledger.commit(transaction)
    started_s = time.monotonic()
    scene.etcd(victim).suspend() if pause else scene.kill(victim)
    while True:
        with contextlib.suppress(Unavailable):
            await ledger.commit(transaction)
            break
    await ledger.close()
    return round(time.monotonic() - started_s, 2)


def lost_writes(program):
    """Member 0 is rolled back, member 2 lags, and member 1, the only one with the writes, starts 4 s late."""
    with running() as scene:
        scene.copy_disk(0)
        scene.kill(2)
        scene.write(0, 1)
        scene.kill(0, 1)
        scene.roll_back(0)
        scene.start(0, 2, program=program)
        time.sleep(4)
        scene.start(1, program=program)
        return len(scene.written) - len(scene.held_by(2))


def restart_s(scene, program):
    """Until the restarted follower is a voter again."""
    follower = (scene.leader() + 1) % 3
    scene.kill(follower)
    started_s = time.monotonic()
    scene.start(follower, program=program)
    eventually(lambda: scene.serves(follower))
    return round(time.monotonic() - started_s, 2)


def main():
    results = {}
    with running() as scene:
        results["load"] = asyncio.run(throughput(scene))
        for role in ("follower", "leader"):
            for pause in (False, True):
                times = results[f"{role} {'paused' if pause else 'killed'}"] = []
                for _ in range(5):
                    victim = (scene.leader() + (role == "follower")) % 3
                    times.append(asyncio.run(failover(scene, victim, pause)))
                    scene.etcd(victim).resume() if pause else scene.start(victim)
                    scene.wait(0, 1, 2)
        for name, program in (("shipped", SHIPPED), ("always rejoin", ALWAYS_REJOIN)):
            results[f"restart, {name}"] = [restart_s(scene, program) for _ in range(3)]
    for name, program in (("shipped", SHIPPED), ("start at once", START_AT_ONCE)):
        results[f"writes lost of 20, {name}"] = [lost_writes(program) for _ in range(3)]
    for name, result in results.items():
        print(f"{name}: {result}")


if __name__ == "__main__":
    main()
