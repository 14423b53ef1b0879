"""The gateway's hashing, decoding and checks in worker processes. It lost: see journal/runs-of-records.md.

A checking thread writes a run of records to the upload's file, and sends a worker their place and the inspection's
state. Heads, the origin and the manifest are in shared memory. It never frees those, nor replaces a worker.
"""

import functools
import mmap
import os
import pickle
import queue
import socket
import subprocess
import sys
import tempfile

import numpy as np
import threadpoolctl

from exactmerge.arithmetic.ancestry import SAMPLED_VALUES
from exactmerge.arithmetic.types import BFLOAT16, Head
from exactmerge.codec import upload
from exactmerge.errors import Damaged
from exactmerge.formats.pack import digest
from exactmerge.server.gateway.upload.accepting import Incoming
from exactmerge.server.gateway.upload.validation import Inspection
from exactmerge.server.node.tuning import tune_process
from exactmerge.server.store import intake

MESSAGE_BYTES = 1 << 16
CHANGING = ("_offer", "_older", "_ancestry", "sketch", "_rank", "_square", "_changes", "_rounded_square")
NICENESS = 2


def share(data):
    descriptor, name = tempfile.mkstemp(dir="/dev/shm")
    os.unlink(name)
    os.write(descriptor, data)
    return f"/proc/{os.getpid()}/fd/{descriptor}"


def share_head(head):
    return share(head.b.tobytes() + head.a.tobytes()), head.b.shape, head.a.shape


@functools.cache
def mapped(path):
    with open(path, "rb") as file:
        return mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)


@functools.cache
def mapped_head(path, b_shape, a_shape):
    b, a = np.split(np.frombuffer(mapped(path), BFLOAT16), [b_shape[0] * b_shape[1]])
    return Head(b.reshape(b_shape), a.reshape(a_shape))


@functools.cache
def unpickled(path):
    return pickle.loads(mapped(path))


def inspect(fixed, state, path, offset, records):
    """Each record is a matrix, a size, a hash, a head and the older heads."""
    inspection = object.__new__(Inspection)
    vars(inspection).update(unpickled(fixed), **state, _to_compare=[])
    with open(path, "rb", buffering=0) as file:
        rest = memoryview(os.pread(file.fileno(), sum(record[1] for record in records), offset))
    found, older = [], {}
    for matrix, size, expected, head, older[matrix] in records:
        data, rest = rest[:size], rest[size:]
        if digest(data) != expected:
            raise Damaged(f"part {matrix + 1} does not match its hash")
        if size:
            found.append((matrix, data, mapped_head(*head)))
    inspection.check(found)
    samples = inspection._to_compare
    inspection._compare(samples, [{at: mapped_head(*old) for at, old in older[one[0]].items()} for one in samples])
    return {name: getattr(inspection, name) for name in CHANGING}


def serve(channel):
    tune_process()
    threadpoolctl.threadpool_limits(1)
    os.nice(NICENESS)
    channel.send(b"ready")
    while message := channel.recv(MESSAGE_BYTES):
        try:
            answer = inspect(*pickle.loads(message))
        except Exception as error:
            answer = error
        channel.send(pickle.dumps(answer))


class Workers:
    def __init__(self, count):
        self._idle, pairs = queue.SimpleQueue(), [socket.socketpair(type=socket.SOCK_SEQPACKET) for _ in range(count)]
        self.processes = [
            subprocess.Popen([sys.executable, __file__, str(upload.RUN_VALUES)], stdin=b) for _, b in pairs
        ]
        for ours, theirs in pairs:
            theirs.close()
            ours.recv(MESSAGE_BYTES)
            self._idle.put(ours)

    def inspect(self, inspection, fixed, path, offset, records):
        """Blocks, and takes the lock back twice."""
        state, channel = {name: getattr(inspection, name) for name in CHANGING}, self._idle.get()
        try:
            channel.send(pickle.dumps((fixed, state, path, offset, records)))
            answer = pickle.loads(channel.recv(MESSAGE_BYTES))
        finally:
            self._idle.put(channel)
        if isinstance(answer, Exception):
            raise answer
        vars(inspection).update(answer)


def share_fixed(inspection):
    return share(pickle.dumps({"_origin": inspection._origin, "_start": inspection._start}))


def install(count):
    workers, shared, write_here = Workers(count), {}, Incoming._write

    async def head_of(inspection, version, matrix):
        key = (inspection._call.model.kept(version).manifest, matrix)
        if key not in shared:
            head = await inspection.head(matrix, version)
            shared[key] = shared.get(key) or share_head(head)
        return shared[key]

    async def record_of(inspection, header, part):
        wants_samples = inspection._ancestry._sampled < SAMPLED_VALUES
        older = {at: await head_of(inspection, at, part - 1) for at in inspection._older if wants_samples}
        head = await head_of(inspection, inspection._start.version, part - 1)
        return part - 1, header.sizes[part], header.hash_of(part), head, older

    async def write(self, partial, header, source, lead, inspection):
        if not inspection:
            return await write_here(self, partial, header, source, lead, inspection)
        await partial.append(lambda: lead)
        services, start = self.call.services, self.model.kept(inspection._start.version).manifest
        fixed = shared[start] = shared.get(start) or share_fixed(inspection)

        def write_and_inspect(records, work):
            written = work()  # Nobody reads along until this returns.
            workers.inspect(inspection, fixed, str(partial.path), partial.written, records)
            return written

        def on(records, work):
            left_bytes = partial.size - partial.written
            return services.admission.compute(left_bytes, functools.partial(write_and_inspect, records, work))

        for parts in intake.runs_of_parts(header, 1):
            records = [await record_of(inspection, header, part) for part in parts]
            chunks = await source.take(header.offsets[parts.stop] - header.offsets[parts.start])
            services.store.meters.note_end("byte")
            await partial.append(functools.partial(list, chunks), functools.partial(on, records))
            self._check_wanted()
        inspection.finish()

    Incoming._write = write


if __name__ == "__main__":
    upload.RUN_VALUES = int(sys.argv[1])
    serve(socket.socket(fileno=0))
