"""A large matrix's counts trail its residual, which a discard leaves alone and a rollback wipes."""

from itertools import count

from exactmerge.client.admin.audit import audit
from tests.client.federation import Federation, contents
from tests.client.roles import auditor


def test_a_discard_keeps_the_start_and_a_rollback_shows_nothing_of_the_rounds_that_it_takes_back(cluster, tmp_path):
    federation = Federation(cluster, tmp_path, width=1024, max_rank=8)
    admin, model, site, numbers = federation.admin, federation.model, federation.site(), count()

    def start():
        assert audit(auditor(admin), model).verdict == "passed"
        followed, new = site.pull(rank=8), federation.site(folder=f"new-{next(numbers)}").pull(rank=8)
        assert contents(followed.base) == contents(new.base)
        return contents(new.base)

    def rounds(times):
        for _ in range(times):
            for own in (site, federation.site("b")):
                own.push(federation.train(own.pull(rank=8), 4e-3), examples=10, assume_start=True)
            federation.close()
        return start()

    second = rounds(2)
    admin.discard_round(model)
    assert start() == second
    rounds(1)
    admin.rollback(model, 2)
    back = start()
    rounds(1)
    admin.rollback(model, 2)
    assert start() == back != second
