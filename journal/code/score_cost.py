"""What 6,229 sites' scores cost a cluster, apart from any upload. See journal/scores.md."""

import asyncio
import sys
import tempfile
import time
from pathlib import Path

from exactmerge.client.http.transport import Transport
from exactmerge.client.http.versions import get_latest
from exactmerge.client.site.scoring import new_score, send_score
from exactmerge.deploy.local import down, up
from tests.client.federation import Federation

SITES, AT_ONCE = 6229, 1500


def main(versions: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        try:
            measure(Federation(up(Path(folder, "c"), nodes=3, ledger="etcd"), Path(folder), best="loss"), versions)
        finally:
            down(Path(folder, "c"))


def measure(federation: Federation, versions: int) -> None:
    admin, model, turns = federation.admin, federation.model, asyncio.Semaphore(AT_ONCE)
    tokens = list(admin.add_sites(model, [f"practice-{number}" for number in range(SITES)]).values())

    async def send(number: int, version: int) -> None:
        async with turns, Transport([federation.urls[number % 3]], tokens[number]) as transport:
            await get_latest(transport, model)
            metrics = {"loss": 1 / (3 + number + version), "exact_match": 1 - 1 / (7 + number)}
            await send_score(transport, model, version, new_score(metrics, 200, None, False))

    async def send_all(version: int) -> None:
        await asyncio.gather(*(send(number, version) for number in range(SITES)))

    def timed(what: str, action) -> None:
        before, began = admin.status(), time.monotonic()
        action()
        took_s, after = time.monotonic() - began, admin.status()
        cpu_s = sum(late.usage.cpu_s - early.usage.cpu_s for early, late in zip(before.nodes, after.nodes, strict=True))
        print(
            f"{what}: {took_s:.1f} s, {cpu_s:.2f} CPU s, {after.ledger_revision - before.ledger_revision} writes; "
            f"then {after.ledger_keys} keys, {after.ledger_bytes} bytes, "
            f"{max(node.usage.memory_bytes for node in after.nodes) >> 20} MiB",
            flush=True,
        )

    for version in range(versions):
        timed(f"scores of version {version}", lambda version=version: admin.run(send_all(version)))
        federation.advance()
    timed("idle", lambda: time.sleep(10))
    timed("report", lambda: admin.score_report(model))
    timed("one version", lambda: admin.scores(model, 1))
    timed("all rows", lambda: print(len(admin.scores(model)), "rows"))


if __name__ == "__main__":
    main(int(sys.argv[1]))
