"""The outcomes of requests stay bounded."""

from functools import partial

from exactmerge.rounds import rules
from exactmerge.rounds.cluster import retention
from exactmerge.rounds.cluster.retention import AT_ONCE, CLOSING, OUTCOMES
from exactmerge.rounds.state import fencing
from tests.rounds.toy import Toy


def test_outcomes_are_cut_to_the_newest_in_small_transactions():
    toy = Toy()

    def decide(requests):
        for _ in range(requests):  # Their names run backwards: only the ledger's order may count.
            toy.put(f"outcome/m/pin/{10**6 - toy.revision}", {})

    decide(OUTCOMES)
    assert retention.trim_outcomes(toy.view()) is None
    decide(AT_ONCE + 5)
    newest = [key for key in toy.keys if key.startswith("outcome/")][-OUTCOMES:]
    others = {key for key in toy.keys if not key.startswith("outcome/")}
    toy.keys = dict(sorted(toy.keys.items()))  # as a snapshot lists them
    for deleted in (AT_ONCE, 5):
        trim = retention.trim_outcomes(toy.view())
        assert len(trim.writes) == deleted
        assert toy.commit(trim)
    assert retention.trim_outcomes(toy.view()) is None
    assert set(toy.keys) == others | set(newest)


def test_the_outcome_of_a_close_goes_once_its_round_is_published():
    toy = Toy()

    def ask(request):
        assert toy.commit(fencing.once(toy.view(), fencing.Fence("m", "round/", toy.revision, request), lambda _: None))

    ask("exclusion")
    ask(f"{CLOSING}first")
    assert retention.forget_closes(toy.view()) is None
    toy.round()
    ask(f"{CLOSING}second")
    assert toy.commit(retention.forget_closes(toy.view()))
    assert set(toy.view().outcomes) == {"m/round/exclusion", f"m/round/{CLOSING}second"}


def test_the_close_of_a_round_to_come_stays_refused():
    toy = Toy()
    early, close = (
        fencing.Fence("m", "round/", toy.revision, f"{CLOSING}early"),
        partial(rules.close, name="m", number=2, now=0),
    )
    assert toy.commit(fencing.once(toy.view(), early, close))
    toy.round()
    assert toy.commit(toy.accepting("y", "upload"))
    if forgetting := retention.forget_closes(toy.view()):
        assert toy.commit(forgetting)
    assert fencing.once(toy.view(), early, close) is None
