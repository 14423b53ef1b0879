"""A prune, a backup and a check share a folder, and each may be paused or killed before any of its calls to it."""

import errno
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import count, product
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from exactmerge.client import files
from exactmerge.client.admin.backup import archive, back_up, prune, snapshots, taking, verify
from tests.client.federation import Federation
from tests.client.roles import auditor
from tests.ops.common.backup import push
from tests.ops.common.pruning import Memory
from tests.rounds.common.restoring import snapshot
from tests.rounds.toy import Toy


@pytest.fixture
def scene(start_cluster, tmp_path, monkeypatch):
    """The backup has an old snapshot whose upload is merged, a new one, and the blob of a run that was cut."""
    federation, objects, own = Federation(start_cluster(nodes=1), tmp_path, width=16), {}, threading.local()
    monkeypatch.setattr(archive, "Folder", lambda _: getattr(own, "store", Memory(objects)))
    monkeypatch.setattr(taking, "lost_snapshot", lambda *_: None)  # `reset` puts the storage back.
    push(federation, "a")
    back_up(auditor(federation.admin), tmp_path)
    federation.close()
    back_up(auditor(federation.admin), tmp_path)
    push(federation, "a")
    del objects[f"snapshots/{back_up(auditor(federation.admin), tmp_path).snapshot}.json"]
    start, stores = dict(objects), []

    def reset():
        objects.clear(), objects.update(start)

    def run_until(at, job, *args):
        """Returns whether the job has stopped there, and a call that lets it finish."""
        stores.append(store := Memory(objects, at))

        def run():
            own.store = store
            return job(*args)

        future = threads.submit(run)
        future.add_done_callback(lambda _: store.stopped.set())
        store.stopped.wait()
        return not future.done(), lambda: store.may_go_on.set() or future.result()

    def steps(job, *args):
        for at in count():
            reset()
            has_stopped, finish = run_until(at, job, *args)
            finish()
            if not has_stopped:
                return range(at + 1)

    with ThreadPoolExecutor(2) as threads:
        yield SimpleNamespace(admin=federation.admin, objects=objects, reset=reset, run_until=run_until, steps=steps)
        for store in stores:
            store.may_go_on.set()


@pytest.mark.parametrize("first_to_end", [0, 1])
@pytest.mark.parametrize("first_to_begin", [0, 1])
def test_a_backup_is_whole_however_it_interleaves_with_a_prune(
    scene, tmp_path, monkeypatch, first_to_begin, first_to_end
):
    monkeypatch.setattr(archive.Archive, "begin_run", lambda *_: None)  # Another backup may erase what this notes.
    jobs = [(back_up, auditor(scene.admin), tmp_path), (prune, tmp_path, 1)]
    for stops in product(*(scene.steps(*job) for job in jobs)):
        scene.reset()
        finish = {n: scene.run_until(stops[n], *jobs[n])[1] for n in (first_to_begin, 1 - first_to_begin)}
        results = {n: finish[n]() for n in (first_to_end, 1 - first_to_end)}
        assert verify(tmp_path).snapshot == results[0].snapshot, stops


@pytest.mark.parametrize("cut", ["backup", "prune"])
def test_a_run_that_is_cut_anywhere_harms_nothing_and_holds_up_no_other(scene, tmp_path, cut):
    job = (back_up, auditor(scene.admin), tmp_path) if cut == "backup" else (prune, tmp_path, 1)
    for at in scene.steps(*job):
        scene.reset()
        _, finish = scene.run_until(at, *job)
        left = dict(scene.objects)
        finish(), scene.objects.clear(), scene.objects.update(left)
        verify(tmp_path)
        last = back_up(auditor(scene.admin), tmp_path)
        assert prune(tmp_path, 1).kept == [verify(tmp_path).snapshot] == [last.snapshot]
        assert len({name.partition("~")[0] for name in scene.objects if name.startswith("blobs/")}) == last.blobs


def test_a_check_beside_a_backup_and_a_prune_finds_no_damage(scene, tmp_path):
    for at in scene.steps(verify, tmp_path):
        scene.reset()
        _, finish = scene.run_until(at, verify, tmp_path)
        back_up(auditor(scene.admin), tmp_path), prune(tmp_path, 1)
        assert finish().versions


def test_what_a_cut_run_left_is_deleted_before_room_is_asked_for(start_cluster, tmp_path, monkeypatch):
    federation, folder = Federation(start_cluster(nodes=1), tmp_path), tmp_path / "backup"
    back_up(auditor(federation.admin), folder)
    held = set(folder.glob("blobs/*"))
    push(federation, "a")
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(archive.Archive, "add", lambda *_: 1 / 0)
        back_up(auditor(federation.admin), folder)
    (left,) = set(folder.glob("blobs/*")) - held
    shutil.copy(left, folder / "blobs/0.draft")
    federation.close()
    found = []
    monkeypatch.setattr(files, "need_space", lambda *_: found.append(set(folder.glob("blobs/*"))))
    back_up(auditor(federation.admin), folder)
    assert found == [held] and len(snapshots(folder)) == 2


@pytest.mark.parametrize("other_prune", ["goes on", "has spared it"])
def test_no_prune_relies_on_a_snapshot_that_may_not_last(scene, tmp_path, monkeypatch, other_prune):
    """Another prune has condemned a blob of the new snapshot, and the cluster is lost before the run's next look."""
    add, look, listed = archive.Archive.add, archive.Archive.blobs, "condemned/other"
    needed = {str(blob) for each in snapshots(tmp_path) for blob in each.backup.sizes}
    (victim,) = Memory(scene.objects).list("blobs/").keys() - needed

    def add_condemned(self, backup):
        scene.objects[listed] = victim.encode()
        monkeypatch.setattr(archive.Archive, "blobs", look_before_a_prune)
        monkeypatch.setattr(taking, "facts_of", lambda _: 1 / 0)
        return add(self, backup)

    def look_before_a_prune(self):
        monkeypatch.setattr(archive.Archive, "blobs", look)
        found = look(self)
        if other_prune == "has spared it":
            del scene.objects[listed]
        prune(tmp_path, 1)
        if other_prune == "goes on":
            del scene.objects[f"blobs/{victim}"]
        return found

    monkeypatch.setattr(archive.Archive, "add", add_condemned)
    with pytest.raises(ZeroDivisionError):
        back_up(auditor(scene.admin), tmp_path)
    assert verify(tmp_path, snapshots(tmp_path)[0].id).versions


@pytest.mark.parametrize("beside", ["a prune", "another erasure"])
def test_an_erasure_writes_back_nothing_that_was_deleted_meanwhile(beside):
    taken, objects = snapshot(Toy()), {}
    models = [replace(taken.models[0], blobs=[], round=replace(taken.models[0].round, model_id=name)) for name in "abc"]
    other = archive.Archive(Memory(objects))
    for at in count():
        for name in ("first", "second"):
            other.add(replace(taken, models=models), name)
        with ThreadPoolExecutor(1) as threads:
            erasing = threads.submit(archive.Archive(store := Memory(objects, at)).erase_models, ["a"])
            erasing.add_done_callback(lambda _, store=store: store.stopped.set())
            store.stopped.wait()
            was_paused = not erasing.done()
            try:
                other.drop("first") if beside == "a prune" else other.erase_models(["b"])
            finally:
                store.may_go_on.set()
            erasing.result()
        left = {name: "".join(model.id for model in backup.models) for name, backup in other.read().only()}
        assert left == ({"second": "bc"} if beside == "a prune" else {"first": "c", "second": "c"}), at
        if not was_paused:
            break


def test_an_erasure_that_is_killed_after_it_wrote_back_a_dropped_snapshot_leaves_none():
    class Racing(Memory):
        def put(self, name, data):
            if name == "snapshots/first.json":
                other.drop("first")
                super().put(name, data)
                raise KeyboardInterrupt
            super().put(name, data)

    other, taken = archive.Archive(Memory(objects := {})), snapshot(Toy())
    other.add(replace(taken, models=[replace(taken.models[0], blobs=[])]), "first")
    with pytest.raises(KeyboardInterrupt):
        archive.Archive(Racing(objects)).erase_models(["m1"])
    assert not other.read().snapshots
    other.sweep()
    assert "snapshots/first.json" not in objects


def test_a_sweep_needs_only_one_free_block():
    class Full(Memory):
        def put(self, name, data):
            if sum(map(len, self.objects.values())) + len(data) > 101 * 4096:
                raise OSError(errno.ENOSPC, "No space left on device")
            super().put(name, data)

    objects = {f"blobs/a.0.{number:064}": bytes(4096) for number in range(100)}
    assert archive.Archive(Full(objects)).sweep() == 100 * 4096 and not objects


class WhollyFull(Memory):
    """Other programs take all room at once, except what a blob leaves. A new folder needs room too."""

    def __init__(self, objects):
        super().__init__(objects)
        self._blobs = len(self.list(archive.BLOBS))

    def put(self, name, data):
        if (data or "/" in name) and len(self.list(archive.BLOBS)) >= self._blobs:
            raise OSError(errno.ENOSPC, "No space left on device")
        super().put(name, data)


def test_a_prune_frees_a_disk_that_is_full_to_the_last_block(start_cluster, tmp_path, monkeypatch):
    admin, store = Federation(start_cluster(nodes=1), tmp_path, width=16).admin, Memory({})
    monkeypatch.setattr(archive, "Folder", lambda _: store)
    taken = back_up(admin, tmp_path)
    store = WhollyFull(store.objects)
    assert prune(tmp_path, drop=[taken.snapshot]).freed_bytes == taken.bytes
    left = {name for name in store.objects if not name.startswith(archive.SERIES)}
    assert left == {archive.LABEL, archive.DROPPED + taken.snapshot}


@pytest.mark.parametrize("call", ["put", "delete"])
def test_it_takes_nothing_from_a_backup_that_gets_room_meanwhile(start_cluster, tmp_path, monkeypatch, call):
    admin, objects, taken = Federation(start_cluster(nodes=1), tmp_path, width=16).admin, {}, []
    monkeypatch.setattr(archive, "Folder", lambda _: Memory(objects))
    archive.Archive(Memory(objects)).drop(back_up(admin, tmp_path).snapshot)
    real = getattr(store := WhollyFull(objects), call)

    def pause(name, *data):
        if not taken and (name.endswith(archive.MARKER_SUFFIX) or name.startswith(archive.BLOBS)):
            taken.append(back_up(admin, tmp_path))
        return real(name, *data)

    monkeypatch.setattr(store, call, pause)
    archive.Archive(store).sweep()
    assert verify(tmp_path).blobs == taken[0].blobs
