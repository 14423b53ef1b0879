"""The admin log stays bounded."""

from exactmerge.rounds import admin, retention
from exactmerge.rounds.ledger import Transaction
from exactmerge.rounds.retention import AT_ONCE, LOG_LINES
from tests.rounds.toy import Toy


def test_the_log_is_cut_to_its_newest_lines_in_small_transactions():
    toy = Toy()

    def log(details):
        for detail in details:  # The clock runs backwards: only the ledger's order may count.
            assert toy.commit(admin.logged(Transaction((), ()), -toy.revision, "test", str(detail)))

    log(["old"] * (LOG_LINES - len(toy.view().log)))
    assert retention.trim_log(toy.view()) is None
    log(range(AT_ONCE + 5))
    newest = [key for key in toy.keys if key.startswith("log/")][-LOG_LINES:]
    others = {key for key in toy.keys if not key.startswith("log/")}
    toy.keys = dict(sorted(toy.keys.items()))  # as a snapshot lists them
    for deleted in (AT_ONCE, 5):
        trim = retention.trim_log(toy.view())
        assert len(trim.writes) == deleted
        assert toy.commit(trim)
    assert retention.trim_log(toy.view()) is None
    assert set(toy.keys) == others | set(newest)
