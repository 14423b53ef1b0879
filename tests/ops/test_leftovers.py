"""What a kill still costs a prune and the log."""

from contextlib import suppress
from types import SimpleNamespace

import pytest

from exactmerge.client.admin.backup.archive import CONDEMNED, Archive
from exactmerge.flow.rationing import BURST
from exactmerge.formats.api import Action
from exactmerge.server import host
from exactmerge.server.gateway.audit_writer import UNLOGGED, AuditWriter
from tests.ops.common.pruning import Memory

UNNEEDED = {f"blobs/a.0.{0:064}": bytes(4096)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a killed prune cannot be told from a paused one")
def test_the_next_prune_deletes_the_list_of_one_that_was_killed():
    class Killed(Memory):
        def delete(self, name):
            raise SystemExit

    with suppress(SystemExit):
        Archive(Killed(objects := dict(UNNEEDED))).sweep()
    Archive(store := Memory(objects)).sweep()
    assert not store.list(CONDEMNED)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the count is saved once a minute, and at a stop")
async def test_a_crash_loses_no_count_of_refused_calls(monkeypatch):
    async def at_once(work):
        work()

    monkeypatch.setattr(host, "now", lambda: 0.0)
    files = {}
    folder = SimpleNamespace(load=lambda name, _: files.get(name), save=files.__setitem__)
    store = SimpleNamespace(memory=SimpleNamespace(folder=folder), disk=SimpleNamespace(wait_for=at_once))
    crashing = AuditWriter(store)
    for time in range(BURST + 20):
        await crashing.note(Action(time, "refused", "GET /v1/status"), has_quorum=False)
    await AuditWriter(store).save_last()
    details = [line.detail for line in files[UNLOGGED]]
    assert sum(int(detail.split()[0]) if "more calls" in detail else 1 for detail in details) == BURST + 20
