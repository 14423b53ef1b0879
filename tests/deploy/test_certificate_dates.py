"""TLS is the one part that goes by the time of day."""

import asyncio
import datetime

import pytest
from cryptography import x509

from exactmerge import Admin, ExactMergeError
from exactmerge.deploy import certificates
from exactmerge.server.ledger.etcd_gateway import CallFailed, Gateway
from tests.deploy.common.certificate_dates import issued
from tests.ledger.members import Members, eventually


def test_new_certificates_hold_at_a_machine_whose_clock_is_back_in_1970(tmp_path):
    tls = issued(tmp_path)
    for path in (tls.ca, tls.certificate):
        assert x509.load_pem_x509_certificate(path.read_bytes()).not_valid_before_utc.timestamp() == 0


TOMORROW = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)


@pytest.mark.parametrize(("name", "value"), [("VALID_FROM", TOMORROW), ("LIFETIME", datetime.timedelta(days=-1))])
def test_a_site_and_a_node_name_their_clock_if_a_certificate_is_outside_its_dates(tmp_path, monkeypatch, name, value):
    monkeypatch.setattr(certificates, name, value)
    tls = issued(tmp_path)

    async def connect():
        async with await asyncio.start_server(print, "127.0.0.1", 0, ssl=tls.server_context()) as server:
            url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            with pytest.raises(ExactMergeError, match="this machine's clock says") as failure:
                await asyncio.to_thread(lambda: Admin(url, "token", ca=tls.ca).status())
            assert failure.value.code == "certificate"
            gateway = Gateway(tls.client_context())
            with pytest.raises(CallFailed, match="this machine's clock says"):
                await gateway.call(url, "maintenance/status", {}, dict)
            await gateway.close()

    asyncio.run(connect())


def test_a_ledger_member_names_its_clock_if_the_certificates_have_expired(tmp_path, monkeypatch):
    monkeypatch.setattr(certificates, "LIFETIME", datetime.timedelta(days=-1))
    with Members(tmp_path, tls=True) as members:
        members.start(0)
        eventually(lambda: "this machine's clock says" in members.log(0).read_text())
