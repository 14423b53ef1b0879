"""Settings of the process itself, for a program that moves gigabytes through many threads."""

import ctypes
import gc
import platform
import resource
import sys

from exactmerge.limits import MIB

M_TRIM_THRESHOLD, M_TOP_PAD, M_MMAP_THRESHOLD, M_ARENA_MAX = -1, -2, -3, -8  # from glibc's malloc.h
# By default each thread has a heap of its own, whose free space no other can use, and large buffers go back to the
# kernel at once. Mapping and clearing them again is done under the interpreter's lock.
MALLOC = {M_ARENA_MAX: 1, M_MMAP_THRESHOLD: 32 * MIB, M_TOP_PAD: 16 * MIB, M_TRIM_THRESHOLD: 1024 * MIB}


def tune_process() -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    sys.setswitchinterval(0.0005)  # Threads need the interpreter only for moments, between long native calls.
    gc.set_threshold(20_000, 20, 50)
    gc.freeze()  # What is imported stays, so no collection need look through it again.
    if platform.libc_ver()[0] == "glibc":
        for setting, value in MALLOC.items():
            ctypes.CDLL(None).mallopt(setting, value)
