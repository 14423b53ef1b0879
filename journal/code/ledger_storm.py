"""Harms real ledger members at random under steady writes, and checks that each keeps every acknowledged write.

Run from the repository's root: python -m journal.code.ledger_storm MEMBERS SEED SECONDS
"""

import contextlib
import io
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.ledger.members import Scene, eventually


def episode(scene, draw):
    """Returns how long the healing took."""
    seats = range(len(scene.names))
    lagging, harmed = (draw.sample(seats, draw.randint(0, len(seats) // 2)) for _ in range(2))
    for i in harmed:
        shutil.rmtree(scene.folder / f"copy{i}", ignore_errors=True)
        scene.copy_disk(i)
    scene.cut_power(*lagging)
    if lagging and len({*lagging, *harmed}) <= len(seats) // 2 and draw.random() < 0.4:
        eventually(lambda: len(scene.voters(min(set(seats) - set(lagging)))) < len(seats))
    with ThreadPoolExecutor() as pool:
        writing = pool.submit(scene.write, count=150)
        time.sleep(draw.random() / 2)
        draw.choice([scene.kill, scene.cut_power])(*draw.sample(seats, draw.randint(0, len(seats))))
        for i in harmed:
            draw.choice([scene.wipe, scene.roll_back])(i)
        if draw.random() < 0.6:
            scene.start(*(i for i in seats if not scene.supervisor(i)))
            time.sleep(3 * draw.random())
            draw.choice([scene.kill, scene.cut_power])(*draw.sample(seats, draw.randint(1, len(seats))))
        began_s = time.monotonic()
        scene.start(*(i for i in seats if not scene.supervisor(i)))
        scene.wait(*seats)
        healed_s = time.monotonic() - began_s
        writing.result()
    scene.check_whole()
    return healed_s


if __name__ == "__main__":
    count, seed, seconds = map(int, sys.argv[1:])
    folder, draw, times = Path(tempfile.mkdtemp()), random.Random(seed), []
    print(folder, flush=True)
    with (
        contextlib.redirect_stdout(io.StringIO()),
        Scene(folder, count=count, settings="remove_after_s = 8\n") as scene,
    ):
        scene.found()
        deadline_s = time.monotonic() + seconds
        while time.monotonic() < deadline_s:
            times.append(episode(scene, draw))
        removals = sum(scene.log(i).read_text().count("has lost its vote") for i in range(count))
    print(
        f"{len(times)} episodes, {removals} removals, {len(scene.written)} writes; slowest healing {max(times):.1f} s"
    )
    shutil.rmtree(folder)
