"""An upload holds steps only on records that the site still has, and claims just those that it holds."""

import pytest

from exactmerge import Site, Unavailable
from exactmerge.train import Round
from tests.ops.tools import until
from tests.train.marked import COUNT, Marked
from tests.train.test_command import command

__all__ = ["command"]
pytestmark = pytest.mark.usefixtures("always_short_of_time")


@pytest.fixture
def federation(cluster, tmp_path):
    return Marked(cluster, tmp_path)


def test_a_record_that_is_removed_while_its_steps_await_their_version_is_not_sent(federation, command, monkeypatch):
    def push(round, *arguments, real=Round.push):
        if round.is_ahead:
            until(lambda: federation.admin.model_status(federation.model).accepted, "the upload")
            federation.write(range(1, COUNT))
            federation.close()
        return real(round, *arguments)

    monkeypatch.setattr(Round, "push", push)
    code, lines, _ = command("--rounds", 2)
    federation.close()
    assert (code, [line["examples"] for line in lines]) == (0, [COUNT, COUNT - 1])
    assert federation.seen_in(2) == set(range(1, COUNT))


@pytest.mark.parametrize("rounds", [1, 2])  # With two, the upload is beside the next round.
def test_a_record_that_is_removed_during_an_outage_is_not_sent(federation, command, monkeypatch, rounds):
    def away(*_, real=Site.push_factors, **__):
        federation.write(range(1, COUNT))
        monkeypatch.setattr(Site, "push_factors", real)
        raise Unavailable("no answer")

    federation.admin.set_policy(federation.model, close_at=1)
    monkeypatch.setattr(Site, "push_factors", away)
    code, lines, _ = command("--rounds", rounds)
    assert (code, [(line["round"], line["accepted"]) for line in lines]) == (0, [(1, True), (2, True)][:rounds])
    until(lambda: federation.admin.latest(federation.model).version, "version 1")
    assert federation.seen_in(1) == set(range(1, COUNT))
