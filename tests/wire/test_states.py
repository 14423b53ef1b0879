"""The native module refuses a call that its state does not allow, whatever the Python above it does."""

import gc
import select
import socket
import threading

import pytest

from exactmerge.wire import _pump


def test_a_link_takes_one_read_at_a_time_and_nothing_once_closed():
    (pump, answers), (other, _), heard = _pump.create(), _pump.create(), []
    thread = threading.Thread(target=_pump.run, args=[pump], daemon=True)
    thread.start()

    def wait_for(count):
        while len(heard) < count:
            assert select.select([answers], [], [], 30)[0]
            _pump.deliver(pump)

    (ours, theirs), (dropped, its_peer) = socket.socketpair(), socket.socketpair()
    with ours, theirs, dropped, its_peer:
        ours.setblocking(False)
        _pump.open(pump, dropped.fileno(), None, None)
        gc.collect()
        its_peer.send(b"wakes a link that Python has let go of")
        link = _pump.open(pump, ours.fileno(), None, None)
        _pump.read(pump, link, heard.append)
        with pytest.raises(ValueError, match="being read"):
            _pump.read(pump, link, heard.append)
        with pytest.raises(ValueError, match="another pump"):
            _pump.write(other, link, heard.append, b"x")
        theirs.send(b"hello")
        wait_for(1)
        _pump.close(pump, link, heard.append)
        for count in (1, 2):  # While the close is under way, and after it.
            wait_for(count)
            for call, arguments in ((_pump.read, ()), (_pump.write, (b"x",)), (_pump.close, ())):
                with pytest.raises(ValueError, match="closed"):
                    call(pump, link, heard.append, *arguments)
        _pump.stop(pump)
        thread.join()
        with pytest.raises(ValueError, match="stopped"):
            _pump.open(pump, theirs.fileno(), None, None)
    assert heard == [b"hello", 0]
