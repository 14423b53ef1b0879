"""An open bug: connections that send a few bytes and stop keep a crowded node's places."""

import pytest

from exactmerge.wire.strangers import FIRST_BYTE_S, Strangers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one byte earns as long as a whole handshake may take")
def test_a_connection_that_sent_one_byte_gives_way_about_as_soon_as_a_silent_one():
    now_s, sent_bytes = 0.0, {"silent": 0, "one byte": 1}
    strangers = Strangers(lambda: now_s, has_sent=sent_bytes.get, is_owed=lambda _: False)
    for connection in sent_bytes:
        strangers.add(connection)
    now_s = 2 * FIRST_BYTE_S
    assert set(strangers.take_overdue(2)) == set(sent_bytes)
