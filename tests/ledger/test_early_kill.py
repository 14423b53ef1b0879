"""A member whose process alone has ended resumes, whenever that was."""

import pytest

from exactmerge.deploy.member.memory import Memory
from tests.ledger.members import Scene, eventually


def test_a_member_that_is_killed_as_etcd_opens_its_log_is_still_vouched_for(tmp_path):
    with Scene(tmp_path) as scene:
        scene.found()
        scene.write()
        scene.kill(0, 1, 2)
        [path] = scene.data(0).glob("etcd/member/wal/*.wal")
        for _ in range(5):  # The supervisor's next look may come first.
            before = path.stat().st_ctime_ns
            scene.start(0)
            supervisor = eventually(lambda: scene.supervisor(0))
            while path.stat().st_ctime_ns == before:
                assert supervisor.is_running()
            supervisor.kill()
            scene.kill(0)
            if not Memory(scene.config(0), scene.data(0) / "etcd").look()[1]:
                pytest.fail("it would wait for every other member")
