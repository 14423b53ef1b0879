"""A long poll's wait for news.

A crowd's polls would take the whole loop. So a crowded node *holds* each past the time that its site asked for: it
begins the answer, and sends a space whenever that time has passed again. JSON allows that, and it shows the site and
any proxy that the node lives. See journal/overload.md.
"""

from collections.abc import Callable
from contextlib import nullcontext

from exactmerge import limits
from exactmerge.errors import ExactMergeError
from exactmerge.flow.constants import HELD_POLL_S
from exactmerge.server import host
from exactmerge.server.gateway.call import Call
from exactmerge.server.gateway.overload.fair_share import CROWD

LOOK_S = 3.0  # between looks for what gives no signal, such as a lost upload or a caller that has gone
OUT_OF_TOUCH_S = 5.0  # without a write to the ledger, after which the node may be cut off
LONGEST_SILENCE_S = 20.0  # that the manual asks a proxy to allow
SPACE_SHARE = 0.9  # of the silence that a caller expects, after which it is sent a space


class Poll:
    def __init__(self, call: Call, wait_s: float, has_news: Callable[[], bool]) -> None:
        self._call, self._is_answer_due = call, has_news
        self._mirror, self._crowd = call.services.mirror, call.request.app[CROWD]
        self._wait_s, self._began = min(wait_s, limits.LONGEST_WAIT_S), host.now()
        self._seen = (call.model.round, call.model.policy)
        self._seen_hash = self._token_hash()

    async def wait(self, syncs_begun: int) -> None:
        """If the poll was held, the call has its `response` afterwards."""
        call, crowd, mirror = self._call, self._crowd, self._mirror
        if not self._wait_s or self._has_news():
            return
        async with crowd.waits.claim(1, 0) if call.site else nullcontext():
            is_held = bool(call.site) and call.request.method == "GET" and crowd.holds(call.caller, self._wait_s)
            look_s = SPACE_SHARE * min(self._wait_s, LONGEST_SILENCE_S) if is_held else max(LOOK_S, crowd.poll_s / 2)
            while not self._has_news() and self._left_s() > 0 and call.request.transport:
                if self._is_out_of_touch():
                    await mirror.sync()  # A node that is cut off must send its waiters elsewhere.
                elif not call.model.round.open:
                    await mirror.sync_since(syncs_begun)  # Now, so that the news of the publish waits for no write.
                if is_held and call.response is None:
                    await call.start(
                        None, 200, Content_Type="application/json", X_Accel_Buffering="no", **call.answer_headers
                    )
                if not self._has_news():
                    await crowd.long_polls.wait(
                        mirror.signals(call.model.name).milestone, self._left_s(), self._look, look_s
                    )
            if is_held and not call.request.transport:
                crowd.note_gone(call.caller)

    def _has_news(self) -> bool:
        """A site whose token has ended must hear that too."""
        return self._token_hash() != self._seen_hash or self._is_answer_due()

    def _token_hash(self) -> str | None:
        enrolment = self._call.model.sites.get(self._call.site or "")
        return enrolment.token_hash if enrolment else None

    def _left_s(self) -> float:
        """A site that is still training must hear of a close or a new deadline as soon as if it were not held."""
        call, model = self._call, self._call.model
        can_stay = model.has_upload_of(call.site or "") or (model.round, model.policy) == self._seen
        return self._began + (HELD_POLL_S if call.response is not None and can_stay else self._wait_s) - host.now()

    def _is_out_of_touch(self) -> bool:
        return bool(self._mirror.problem) or host.now() - self._mirror.confirmed_at > OUT_OF_TOUCH_S

    def _look(self) -> bool:
        """Whether the wait may be over. It runs in a timer, which costs a fraction of a task's waking."""
        response, transport = self._call.response, self._call.request.transport
        if transport is None:
            return True
        if response is not None:
            transport.write(b"1\r\n \r\n" if "Transfer-Encoding" in response.headers else b" ")
        try:
            return self._is_out_of_touch() or self._has_news()
        except ExactMergeError:  # The handler meets it too, and answers it.
            return True
