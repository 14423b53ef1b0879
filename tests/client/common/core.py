"""What test_core.py shares with other tests."""

import pytest
from aiohttp import web


@pytest.fixture
async def serve():
    runners = []

    async def start(handler):
        runners.append(web.ServerRunner(web.Server(handler, handler_cancellation=True), shutdown_timeout=0.1))
        await runners[-1].setup()
        await web.TCPSite(runners[-1], "127.0.0.1", 0).start()
        return f"http://127.0.0.1:{runners[-1].addresses[0][1]}"

    yield start
    for runner in runners:
        await runner.cleanup()


def problem(status, code):
    outcome = "unavailable" if status == 503 else "refused"
    return web.json_response({"outcome": outcome, "code": code, "message": f"because {code}"}, status=status)
