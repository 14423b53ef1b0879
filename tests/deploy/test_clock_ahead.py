"""No promise is to rest on a clock, but TLS still does."""

import asyncio
import datetime
import ssl

import pytest

from exactmerge.deploy import certificates
from tests.deploy.common.certificate_dates import issued


@pytest.mark.xfail(strict=True, raises=ssl.SSLCertVerificationError, reason="it is just like an expired certificate")
async def test_a_machine_whose_clock_is_past_the_end_of_the_certificates_is_not_shut_out(tmp_path, monkeypatch):
    """OpenSSL's clock cannot be set from here, so the end is moved instead. Ignoring the dates would be no fix."""
    monkeypatch.setattr(certificates, "LIFETIME", datetime.timedelta(days=-1))
    tls = issued(tmp_path)
    listening = asyncio.start_server(lambda _, link: link.close(), "127.0.0.1", 0, ssl=tls.server_context())
    async with await listening as server:
        _, link = await asyncio.open_connection(*server.sockets[0].getsockname(), ssl=tls.client_context())
        assert link.get_extra_info("peercert")
        link.close()
