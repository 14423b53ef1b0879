"""A record that leaves the file is in no version that is published afterwards, even if its upload was accepted."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from exactmerge import Site, Unavailable
from exactmerge.train.command import opt_outs, steps
from exactmerge.train.data.source import Source
from tests.ops.tools import until
from tests.train.common.command import command
from tests.train.marked import COUNT, Marked

__all__ = ["command"]


@pytest.fixture
def federation(cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(opt_outs, "LOOK_S", 0.02)
    monkeypatch.setattr(opt_outs, "ASK_S", 0.02)
    return Marked(cluster, tmp_path)


def heeding(federation, name="notes.txt"):
    def open_site():
        return Site(federation.url, federation.token("site"), federation.folder / "site")

    return opt_outs.heeding_opt_outs(open_site, Source(federation.folder / name))


def is_withdrawn(federation):
    return federation.admin.model_status(federation.model).excluded == ("site",)


def test_an_upload_that_waits_is_withdrawn_when_a_record_leaves_though_the_cluster_is_away_at_first(
    federation, command, monkeypatch
):
    def away(_, real=Site.whoami):
        monkeypatch.setattr(Site, "whoami", real)
        raise Unavailable("no answer")

    command("--rounds", 1)
    with heeding(federation):
        monkeypatch.setattr(Site, "whoami", away)
        federation.write(range(1, COUNT))
        until(lambda: is_withdrawn(federation), "the withdrawal")
    federation.close()
    assert federation.seen_in(1) == set()


@pytest.mark.parametrize("was", [range(COUNT), [*range(COUNT), 3]])
def test_train_withdraws_at_its_start_what_the_file_has_lost_meanwhile(federation, command, was):
    federation.write(was)
    command("--rounds", 1)
    federation.write(was[:-1])  # The second loses only one of two records that read alike.
    command("--until", 1)
    own = [line.action for line in federation.admin.log() if line.detail.startswith(f"{federation.model}:")]
    assert own.count("withdraw") == 1
    federation.close()
    counted = [row.examples for row in federation.admin.round_report(federation.model, 1).sites if not row.excluded]
    assert (sorted(counted), federation.seen_in(1)) == ([1, len(was) - 1], set(was[:-1]))


@pytest.mark.parametrize("overlap", [[], ["--no-overlap"]])
def test_a_running_train_replaces_its_upload_in_the_same_round(federation, command, monkeypatch, overlap):
    def uploaded():
        return [row.examples for row in federation.admin.round_report(federation.model, 1).sites if not row.excluded]

    def opt_out():
        try:
            until(lambda: uploaded() == [COUNT], "the first upload")
            federation.write(range(1, COUNT))
            until(lambda: uploaded() == [COUNT - 1], "the second upload")
        finally:
            federation.close()

    monkeypatch.setattr("exactmerge.train.schedule.LOOK_AGAIN_S", 0.2)
    federation.token("site"), federation.token("idle")
    with ThreadPoolExecutor() as threads:
        clinic = threads.submit(opt_out)
        assert command("--until", 2, *overlap)[0] == 0
        clinic.result()
    assert federation.seen_in(1) == set(range(1, COUNT))


def test_a_second_opt_out_withdraws_the_replacement_that_was_on_its_way(federation, command):
    def open_site():
        return Site(federation.url, federation.token("site"), federation.folder / "site")

    command("--rounds", 1)
    open_site().withdraw()  # The basis stays, and stands for the replacement's, which has the same round.
    federation.write(range(1, COUNT))
    source = Source(federation.folder / "notes.txt")
    assert not opt_outs._withdraw_if_waiting(open_site, source)
    with heeding(federation):
        for round in (learner := federation.learner("site", rank=2)).rounds(1):
            steps.train(round.model, [steps.tokenize(["patient0 coughs"], learner.tokenizer, 8)], 1, 1e-3)
            assert round.push(1)
        until(lambda: is_withdrawn(federation), "the second withdrawal")


@pytest.mark.parametrize("change", ["reordered", "grown", "unreadable", "published", "another file"])
def test_nothing_else_withdraws(federation, command, change):
    command("--rounds", 1)
    if change == "published":
        federation.close()
    federation.write({"reordered": range(COUNT)[::-1], "grown": [*range(COUNT), 0], "unreadable": []}.get(change, [1]))
    if change == "another file":
        federation.write(range(COUNT))
        (federation.folder / "batch.txt").write_text("coughs coughs\n")
    with heeding(federation, "batch.txt" if change == "another file" else "notes.txt"):
        pass
    with Site(federation.url, federation.token("site"), federation.folder / "onlooker") as site:
        assert site.latest().withdrawn is None
