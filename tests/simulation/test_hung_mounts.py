"""Any call under a node's folder may hang for good, so its event loop makes none."""

import time
import traceback

from greenlet import getcurrent

from exactmerge.server.files import File, Files
from tests.simulation import disk
from tests.simulation.common.folds import DEADLINE_S, federation
from tests.simulation.runner import simulate


def calls_on_the_loop(cluster):
    model, found = federation(cluster, keep_versions=2), set()

    def watched(call):
        def note(*arguments, **options):
            if getcurrent() is cluster.world.hub:
                found.add(f"{traceback.extract_stack()[-2].name} calls {call.__name__}")
            return call(*arguments, **options)

        return note

    for simulated, real in ((disk.Disk, Files), (disk.OpenFile, File)):
        for name in vars(simulated).keys() & vars(real).keys():
            if not name.startswith("_"):
                setattr(simulated, name, watched(getattr(simulated, name)))
    for _ in range(3):
        model.round()
    model.check_export()
    model.admin.status()
    model.admin.erase_site(model.name, "b")
    cluster.nodes[0].disk.is_full = True
    model.push("a")
    model.admin.delete_model(model.name, cluster.ledger.view().model(model.name).id)
    time.sleep(DEADLINE_S)
    return found


def test_no_call_to_the_disk_runs_on_the_event_loop():
    assert simulate(calls_on_the_loop) == set()
