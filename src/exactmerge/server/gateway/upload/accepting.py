"""The way of an upload: check it while it is written and copied, and only then ask the ledger."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import cast

from exactmerge.errors import ExactMergeError, Refused, Unavailable, quote
from exactmerge.formats import upload
from exactmerge.formats.documents import decode
from exactmerge.formats.manifest import Receipt
from exactmerge.formats.names import token_hash
from exactmerge.formats.pack import Header
from exactmerge.formats.review import METRICS_HEADER, Measures, Metrics
from exactmerge.rounds import rules
from exactmerge.rounds.identity import erasure, takeover
from exactmerge.rounds.refusals import Named
from exactmerge.rounds.state.ledger import Transaction
from exactmerge.rounds.state.view import Model, View
from exactmerge.server import host
from exactmerge.server.gateway.call import Call
from exactmerge.server.gateway.routes.receipts import lines_of
from exactmerge.server.gateway.upload.receiving import Arrival
from exactmerge.server.gateway.upload.validation import Inspection
from exactmerge.server.store.intake import Source
from exactmerge.server.store.shared_heads import Lent


def metrics_in(call: Call) -> Metrics:
    text = call.request.headers.get(METRICS_HEADER, "{}").encode(errors="replace")
    return decode(text, cast(type[Metrics], Metrics), f"the header {METRICS_HEADER}")


def lost_copies(name: str) -> Unavailable:
    return Unavailable(
        f"this adapter is accepted as upload {name}, of which no copy can be reached, and these other bytes cannot "
        "stand in for it. Send it as it was first sent, as `exactmerge wait` does in the folder that pushed it, or "
        "ask the admin to drop it",
        "lost",
    )


@dataclass(frozen=True)
class Incoming:
    """One attempt to get one upload accepted."""

    call: Call
    site: str
    named: Named  # as far as its sender has said
    again: int  # the number of the last refusal that its sender knew of
    metrics: Metrics
    why_unverified: str = ""
    had_receipt: bool = False

    def __post_init__(self) -> None:
        self.call.upload = self.named

    @property
    def round(self) -> int:
        return self.named.round

    @property
    def name(self) -> str:
        return self.named.pack

    @property
    def _known(self) -> Named:
        """By its cover, once that has come."""
        return self.call.upload or self.named

    @property
    def model(self) -> Model:
        return self.call.model

    async def receipt(self) -> Receipt | None:
        """The receipt if nothing need be sent, or None if the upload is wanted. Otherwise refuses."""
        services = self.call.services
        latest = self.model.receipt(self.site)
        is_past = self.round <= self.model.version and not (latest and latest.round == self.round)
        may_be_erased = is_past and erasure.may_be_erased(services.view, self.model, self.site, self.round)
        if (latest is None or latest.round <= self.round) and not may_be_erased:
            await services.mirror.check(lambda _: self._latest_receipt())
            if self._latest_receipt():
                await services.mirror.sync()  # It may have been set aside since.
            receipt = self._latest_receipt()
            if receipt is None and self.call.moved_to:
                raise takeover.moved_to(self.call.moved_to)
            if not (receipt and rules.wanted_again(services.view, self.model, self.site)):
                return receipt
            if receipt.upload == self.name:
                return None
            raise lost_copies(receipt.upload)
        lines = await lines_of(services, self.model, self.site, [self.round])
        line = lines.get(self.round)
        if line and (line.upload == self.name or self._known.has_adapter(line.factors, line.values, line.examples)):
            if line.set_aside:
                raise rules.set_aside(self.site, self.round)
            return line.receipt(self.model.name, self.site, self.round)
        if self.round not in lines or (line and not line.factors):  # Releases before 0.4.0 did not note them.
            why = "a site of this name was erased" if may_be_erased else "its record is incomplete"
            raise ExactMergeError(
                f"nothing tells whether this upload counted in round {self.round}, since {why}", "forgotten"
            )
        raise Refused(f"round {self.round} is over, and this upload was not part of it", "round_closed")

    def _latest_receipt(self) -> Receipt | None:
        entry = self.model.entries.get(self.site)
        if entry and self.model.may_replace(self.site):  # Only a cover shows if the same values were made anew.
            entry = None
        name = entry.upload if entry and self._known.is_entry(entry) else self.name
        return rules.earlier_receipt(self.model, self.site, self.round, name)

    async def accept(self, source: Source, size: int) -> Receipt:
        try:
            await self.call.services.mirror.check(lambda _: self._check_unread())
            return await self._accept(source, size)
        except Refused:
            # A refusal must come from a current view, in which no twin attempt has won.
            judged_by = self.model.policy
            await self.call.services.mirror.sync()
            if receipt := await self.receipt():
                return receipt
            if judged_by != self.model.policy:
                raise Unavailable("the model's policy changed during the upload") from None
            raise

    def _check_unread(self) -> None:
        """What can be refused before the node asks for a byte."""
        if not (rules.earlier_receipt(self.model, self.site, self.round, self.name) or self.had_receipt):
            rules.check_private(self.model, self.site, self.metrics)

    def _offer(self, header: Header, cover_part: bytes) -> rules.Offer:
        header.check(0, cover_part)
        cover = decode(cover_part, upload.Cover, "the upload's cover")
        if cover.site != self.site:
            raise Refused(f"the upload is not from this token's site, {quote(self.site)}", "forbidden")
        if cover.version + 1 != self.round:
            raise Refused(f"an upload that starts from version {cover.version} belongs to round {cover.version + 1}")
        model = self.model
        factors, hashed = upload.factors_digest(header, cover), token_hash(self.call.token)
        offer = rules.Offer(
            model.name,
            self.name,
            cover,
            factors,
            hashed,
            model.policy.max_update,
            self.again,
            Measures(
                metrics=self.metrics,
                rounding_error=cover.rounding_error,
                rounding_norm=cover.rounding_norm,
                factors=factors,
                unverified=not cover.verified,
                form=self.call.form,
                values=cover.values,
            ),
            why_unverified=self.why_unverified,
            had_receipt=self.had_receipt,
        )
        self.call.upload = offer.named
        return offer

    async def _accept(self, source: Source, size: int) -> Receipt:
        services, store = self.call.services, self.call.services.store
        origin = await services.catalog.origin(self.model)
        header = await source.header(self.name)
        upload.check_sizes(header, origin.layout)
        if header.total_size != size:
            raise Refused(f"the upload is truncated or padded: it has {size} bytes, not {header.total_size}")
        cover_part = await source.read(header.sizes[0])
        offer = self._offer(header, cover_part)
        resent = rules.earlier_receipt(self.model, self.site, self.round, self.name) is not None
        if not resent:
            upload.check_format(offer.cover)
            await services.mirror.check(lambda _: rules.check_offer(self.model, offer))
            if not self.call.form:  # A form is here whole, and its factors may show a graver fault first.
                rules.check_proof(self.model, offer)
        # Bytes that were accepted once are not judged again, whatever the policy has become.
        inspection = None
        if not resent:
            start = await services.catalog.manifest(self.model, self.round - 1)
            inspection = Inspection(origin, start, offer, lambda: self.model.policy, self._heads)
        blob = self.model.blob(self.name, self.round)
        arrival = Arrival(services, blob, header, origin.layout, inspection, self._check_wanted)
        placed = await arrival.place(cover_part, source)
        if inspection:
            offer = replace(offer, measures=inspection.measures())

        def decide(view: View) -> Transaction | None:
            _ = self.model  # Refuses if it was deleted meanwhile, whatever has its name now.
            return rules.accept(view, offer, placed, host.wall())

        await services.mirror.transact(decide, "accept", wait=False)
        store.meters.note_end("upload")
        error, unverified = offer.measures.rounding_error, offer.measures.unverified
        return Receipt(offer.model, self.site, self.round, self.name, offer.cover.examples, error, unverified)

    async def _heads(self, matrices: Sequence[int]) -> Lent:
        services = self.call.services
        return await services.heads.lend(services.catalog, self.model, self.round - 1, matrices)

    def _check_wanted(self) -> None:
        """Stop early if the upload can no longer count."""
        rules.earlier_receipt(self.model, self.site, self.round, self.name)
