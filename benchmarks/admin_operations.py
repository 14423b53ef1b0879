"""Times each operation of an admin on a model of any shapes. It runs under 0.6.0 too.

python benchmarks/admin_operations.py --shapes 14336x4096,4096x14336 --repeat 2
"""

import argparse
import multiprocessing
import resource
import secrets
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import ml_dtypes
import numpy as np
import psutil
from safetensors.numpy import save_file

from exactmerge import Admin, Factors, Site
from exactmerge.client.admin.audit import audit
from exactmerge.client.admin.backup import back_up, restore
from exactmerge.deploy import local

SITES, RANK = 3, 16


def write_base(folder: Path, shapes: list[tuple[int, ...]]) -> None:
    random = np.random.default_rng(0)
    folder.mkdir()
    tensors = {
        f"model.layers.{at}.up_proj.weight": (0.02 * random.standard_normal(shape, "f4")).astype(ml_dtypes.bfloat16)
        for at, shape in enumerate(shapes)
    }
    save_file(tensors, folder / "model.safetensors")
    (folder / "config.json").write_text('{"tie_word_embeddings": false}')


class Operations:
    def __init__(self, url: str, token: str, folder: Path) -> None:
        self.url, self.folder, self.admin = url, folder, Admin(url, token, progress=False)
        self.auditor = Admin(url, self.admin.add_admin(f"auditor-{secrets.token_hex(4)}", "auditor"), progress=False)

    def create(self) -> None:
        self.admin.create_model("m", self.folder / "base", ["up_proj"])
        for site, token in self.admin.add_sites("m", [f"site{at}" for at in range(SITES)]).items():
            (self.folder / f"{site}.token").write_text(token)

    def train(self) -> None:
        random = np.random.default_rng()
        for path in self.folder.glob("*.token"):
            site = Site(self.url, path.read_text(), self.folder / "work", progress=False)
            version = site.fetch()
            sides = (((spec.rows, RANK), (RANK, spec.columns)) for spec in version.layout.matrices)
            records = [
                Factors(random.standard_normal(b, "f4"), random.standard_normal(a, "f4"), 3e-5, 0) for b, a in sides
            ]
            site.push_factors(records, 10, version.stamp(0), assume_start=True)

    def merge(self) -> None:
        self.admin.close_round("m", wait=True, timeout=3600)

    def audit(self) -> None:
        if (report := audit(self.auditor, "m")).verdict != "passed":
            raise SystemExit(report.problems)

    def status(self) -> None:
        self.admin.model_status("m")

    def rollback(self) -> None:
        self.admin.rollback("m", 1, wait=True)

    def backup(self) -> None:
        back_up(self.auditor, self.folder / "backup")

    def restore(self) -> None:
        restore(self.admin, self.folder / "backup")


def timed(operation: str, *where: Any) -> str:
    work, began, began_cpu = getattr(Operations(*where), operation), time.monotonic(), time.process_time()
    work()
    wall_s, cpu_s = time.monotonic() - began, time.process_time() - began_cpu
    peak_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    return f"{wall_s:6.1f} s; client {cpu_s:6.1f} CPU s, {peak_kb / 1e6:.2f} GB"


def apart(work: Callable[..., Any], *arguments: Any) -> Any:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(work, *arguments).result()


@contextmanager
def cluster_in(folder: Path, nodes: int) -> Iterator[Callable[[str], None]]:
    def cpu_s() -> float:
        processes = (psutil.Process(node.pid) for node in cluster.nodes)
        return float(sum(sum(each.cpu_times()[:2]) for one in processes for each in (one, *one.children())))

    def run(operation: str) -> None:
        before, figures = cpu_s(), apart(timed, operation, cluster.url, cluster.admin_token, folder)
        print(f"{operation:9}{figures}; nodes {cpu_s() - before:6.1f} CPU s", flush=True)

    try:
        cluster = local.up(folder / "cluster", nodes, settings={"threads": 4, "memory_bytes": 8 << 30})
        yield run
    finally:
        local.down(folder / "cluster")
        shutil.rmtree(folder / "cluster")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shapes", required=True)
    parser.add_argument("--repeat", type=int, default=1, help="the model has the shapes so many times")
    parser.add_argument("--nodes", type=int, default=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        shapes = [tuple(map(int, shape.split("x"))) for shape in args.shapes.split(",")] * args.repeat
        apart(write_base, Path(name, "base"), shapes)
        with cluster_in(Path(name), args.nodes) as run:
            for operation in ("create", "train", "merge", "backup", "train", "merge", "status", "audit", "rollback"):
                run(operation)
        with cluster_in(Path(name), args.nodes) as run:
            run("restore")


if __name__ == "__main__":
    main()
