"""Changes that the launcher can make to a node as it starts. Those before `one_merger` are planted bugs."""

import asyncio
import math
import secrets
import time
from contextlib import aclosing
from random import Random

from msgspec.structs import replace

from exactmerge import failpoints
from exactmerge.codec import patch
from exactmerge.errors import Refused, Unavailable
from exactmerge.flow import sharing
from exactmerge.flow.constants import HEDGE_S, TICK_S
from exactmerge.flow.memory import MemoryPlan
from exactmerge.flow.speculation import Pace
from exactmerge.formats.review import Obstacle
from exactmerge.rounds import refusals, rules
from exactmerge.rounds.archive import backup
from exactmerge.rounds.cluster.shard_assignment import Assigner
from exactmerge.rounds.review import obstacles
from exactmerge.rounds.state import fencing
from exactmerge.rounds.state.ledger import Is, Put, Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server.asyncio_tools import Budget, spawn
from exactmerge.server.gateway.overload import admission
from exactmerge.server.gateway.overload.sending_on import SendingOn
from exactmerge.server.gateway.routes import downloads
from exactmerge.server.gateway.upload import receiving, upload_batches
from exactmerge.server.merger import deferring, fold_job, handovers, job, keeping, results, summing
from exactmerge.server.merger.tools import Tools
from exactmerge.server.store.writing import Writer


def acknowledge_before_the_copy() -> None:
    """The second copy of an upload is taken on trust, and made a second after the receipt."""
    copy_out, replies = Writer.copy_out, []
    failpoints.hooks.append(lambda step: step == "before_reply" and replies.append(step))

    async def hasty(self, blob, size, kind, *args, **options):
        if kind != "upload":
            return await copy_out(self, blob, size, kind, *args, **options)

        async def later():
            before = len(replies)
            while len(replies) == before:
                await asyncio.sleep(0.05)
            await asyncio.sleep(1)
            await copy_out(self, blob, size, kind, *args, **options)

        spawn(later())
        peer = min(self._mirror.view.live - {self._node})
        return {peer: self._mirror.view.incarnation(peer)}

    Writer.copy_out = hasty


def no_duplicate_check() -> None:
    """A second upload from a site is accepted into the same round, while that is open.

    Its entry gets a key of its own, so that every node has both receipts, whether it watched them or read a snapshot.
    """
    earlier_receipt, accept, receipt = rules.earlier_receipt, rules.accept, Model.receipt

    def lenient(model, site, number, name):
        try:
            return earlier_receipt(model, site, number, name)
        except Refused as refusal:
            if refusal.code != "duplicate" or number != model.round.number or not model.round.open:
                raise
            return None

    def beside_the_first(view, offer, placed, now):
        transaction, key = accept(view, offer, placed, now), f"entry/{offer.model}/{offer.cover.site}"
        if not (transaction and view.model(offer.model).has_upload_of(offer.cover.site)):
            return transaction
        writes = (Put(f"{key}--{offer.name[:8]}", put.value) if put.key == key else put for put in transaction.writes)
        return Transaction(transaction.guards, tuple(writes))

    def of_its_site(self, site):
        return (found := receipt(self, site)) and replace(found, site=site.partition("--")[0])

    rules.earlier_receipt, rules.accept, Model.receipt = lenient, beside_the_first, of_its_site


def publish_early() -> None:
    """The last matrix is not waited for. Another of its shape stands in for it, so that all stays readable."""
    complete_results = rules.complete_results

    def impatient(view, model, count):
        results = complete_results(view, model, count - 1 if model.round.number else count)
        return [*results, results[len(results) // 2]] if results and model.round.number else results

    rules.complete_results = impatient


def publish_past_a_stuck_matrix() -> None:
    """`publish_early`, with its moment held open: no node ever merges the last matrix."""
    publish_early()
    shards_in = Assigner.shards_in

    def all_but_the_last(self, view):
        assigned = shards_in(self, view)
        return assigned._replace(own=assigned.own - {len(assigned.owners) - 1})

    Assigner.shards_in, Pace.to_repeat = all_but_the_last, lambda *_: []


def record_a_short_set() -> None:
    """A merger's sum misses the round's last upload, and `record` does not notice."""
    follow = job.follow

    async def short(*args):
        slices = [item async for group in follow(*args) for item in group]
        yield slices[:-1]

    job.follow = short
    Model.inputs_of = lambda self, uploads: str(self.round.number)


def stale_newest_version() -> None:
    """For two seconds, a node repeats its last answer about the newest version."""
    latest, answers = downloads.Latest, []

    def remembered(**fields):
        if not answers or time.monotonic() > answers[0] + 2:
            answers[:] = time.monotonic(), latest(**fields)
        return replace(latest(**fields), version=answers[1].version, manifest=answers[1].manifest)

    downloads.Latest = remembered


def forget_refusals() -> None:
    """An attempt that a frozen node still holds is accepted after its site was told that the upload is refused."""
    refusals.check_not_refused = lambda *_: None


def replay_late_changes() -> None:
    """An admin's request takes effect whenever a node gets to it."""
    fencing._nothing_since = lambda view, intent: Is("nothing", 0)
    fencing.once = fencing.in_time


def publish_held_versions() -> None:
    """The hold is ignored after an exclusion."""
    is_to_hold = rules._is_to_hold
    rules._is_to_hold = lambda model: is_to_hold(model) and not model.round.dropped


def quorum_of_the_living() -> None:
    """A node that is left alone takes itself for a quorum."""
    View.quorum = property(lambda view: min(2, max(1, len(view.live))))


def _refuse_a_third(code: str) -> None:
    earlier_receipt = rules.earlier_receipt

    def picky(model, site, number, name):
        receipt = earlier_receipt(model, site, number, name)
        if receipt is None and int(name, 16) % 3 == 0:
            raise Refused("not this one", code)
        return receipt

    rules.earlier_receipt = picky


def call_an_open_round_closed() -> None:
    _refuse_a_third("round_closed")


def call_a_first_upload_a_duplicate() -> None:
    _refuse_a_third("duplicate")


def shut_a_site_out() -> None:
    """Once the model has two versions, one site's uploads are put off for ever. Rounds go on without it."""
    earlier_receipt = rules.earlier_receipt

    def putting_off(model, site, number, name):
        if site == "site2" and number > 2:
            raise Unavailable("not now")
        return earlier_receipt(model, site, number, name)

    rules.earlier_receipt = putting_off


def see_an_obstacle_in_a_full_round() -> None:
    """The workload discards such a round, with its uploads."""
    of = obstacles.of
    obstacles.of = lambda model: of(model) or [Obstacle("exposed_update", "so it is said")] * (model.round.number == 2)


def back_up_no_uploads() -> None:
    """A backup lists each upload of the round under way as lost."""
    saved = backup._saved

    def giving_up(view, model, with_uploads):
        whole = saved(view, model, with_uploads)
        blobs = [blob for blob in whole.blobs if blob.kind != "upload"]
        return replace(whole, blobs=blobs, lost=[receipt.site for receipt in model.counted])

    backup._saved = giving_up


def leave_out_spills() -> None:
    """A tile is checked with its spill, and published without it."""
    spill_piece = deferring.spill_piece
    deferring.spill_piece = lambda bases, spills: spill_piece(bases, [b""] * len(spills))


def fold_a_short_set() -> None:
    """A node that must sum again for a fold misses the round's last upload."""
    replay = fold_job.replay
    fold_job.replay = lambda store, model, receipts, *args: replay(
        store, model, replace(receipts, counted=receipts.counted[:-1]), *args
    )


def one_merger() -> None:
    """The first live node merges everything, one matrix at a time, so that a test can stop it at an exact count."""
    shards_in, create = Assigner.shards_in, Tools.__init__

    def all_or_none(self, view):
        assigned = shards_in(self, view)
        return assigned._replace(
            own=frozenset(range(len(assigned.owners) * (self._node == min(view.live, default=None))))
        )

    def with_one_result_in_flight(self, *args):
        create(self, *args)
        self.results = Budget(1, "results")

    Assigner.shards_in, Pace.to_repeat, Tools.__init__ = all_or_none, lambda *_: [], with_one_result_in_flight


def fold_small_matrices() -> None:
    """Each shard is deferred if its starts then keep promise 6."""
    deferring.is_large = deferring.dense_spills_pay = lambda *_: True


def guide_small_patches() -> None:
    """And each patch of a fold is guided by the spill, if there is one, however long that makes it."""
    fold_small_matrices()
    patch.GUIDED_SHARE = math.inf


def every_upload_in_a_batch() -> None:
    """Even a lone one goes the way of a crowd's."""
    upload_batches.CROWD_PER_S = 1


def send_uploads_on() -> None:
    """Some steps wait for their check as on a slow node, and each upload that it then holds goes to another."""
    compute, random = admission.Admission.compute, Random(secrets.token_hex())

    async def after_a_wait(self, left_s, work):
        upload = self._admitted.get(asyncio.current_task())
        if upload and upload.watch and random.random() < 0.3 / (1 + upload.age_s):
            await asyncio.sleep(HEDGE_S + TICK_S)
        return await compute(self, left_s, work)

    admission.Admission.compute, SendingOn._choose = after_a_wait, lambda *arguments: list(arguments[-1])
    receiving.UNTIMED_BYTES = 0  # Or no upload of so small a model would be watched.


def move_sums_about() -> None:
    """Sums take their time, and any node takes some from any other that has an upload left to add."""
    add_wave, random = summing.Sums.add_wave, Random(secrets.token_hex())

    async def slowly(*arguments):
        await add_wave(*arguments)
        await asyncio.sleep(random.uniform(0.1, 1))

    summing.Sums.add_wave, sharing.Speed.step, handovers.LEAST_OVERRUN_S = slowly, lambda *_: 1, 0.0
    sharing.is_worth_asking, sharing.IDLE_S = lambda left_s, _: left_s > 0, math.inf
    sharing.to_hand_over = lambda lots, *_: random.choice(lots).shards if lots else []


def every_rare_path_of_a_merge() -> None:
    """No two makings of a head agree, tiles give heads up, and attempts to finish fail and waste their sums.

    A node has room for the sums of two shards, and keeps even the smallest results at hand.
    """
    seed_for, finish_tile, make = results.seed_for, results.finish_tile, results.make

    def is_unlucky() -> bool:
        return random.random() < 0.1

    def giving_up(original, residual, last, move, head, *args):
        return None if head.b.any() and is_unlucky() else finish_tile(original, residual, last, move, head, *args)

    def failing(earlier, totals, *args):
        if is_unlucky() or (totals and is_unlucky()):
            raise Unavailable("a worker has died")
        return make(earlier, totals, *args)

    random = Random(secrets.token_hex())
    summing.seed_for = lambda *args: seed_for(*args) + random.randrange(1000)
    results.finish_tile, results.make, keeping.LEAST_BYTES = giving_up, failing, 0
    MemoryPlan.need = lambda self, shards, is_dense=True: len(shards) * (self.sums * 2 // 5)
    every_upload_in_a_batch()


def first_node_lags() -> None:
    """It adds no upload until the close. Its heirs must find that out by themselves, and cover its matrices."""
    follow = job.follow

    async def late(store, name, *args):
        while store.node == min(store.mirror.view.members) and store.mirror.view.model(name).round.open:
            await asyncio.sleep(0.05)
        async with aclosing(follow(store, name, *args)) as groups:
            async for group in groups:
                yield group

    job.follow = late
