"""Keeps a node's f32 vectors out of the page cache, as a machine with no memory to spare would."""

import contextlib
import ctypes
import mmap
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# See crates/engine/container/src/layout.rs.
FOOTER_BYTES = {1: 72, 2: 20}
EVICT_EVERY_SECONDS = 0.1
# The same on every processor that Linux runs on.
SYS_PROCESS_MADVISE = 440
MADV_PAGEOUT = 21
# Linux cuts a longer range short.
PAGEOUT_BYTES = 1 << 30

LIBC = ctypes.CDLL(None, use_errno=True)


@contextlib.contextmanager
def vectors_kept_out(node):
    """Evicts them again and again. Gives a list of the share that was cached just before each time."""
    shares, ended = [], threading.Event()

    def keep_evicting():
        while not ended.wait(EVICT_EVERY_SECONDS):
            shares.append(cached_share(node.folder))
            evict(node)

    evict(node)
    with ThreadPoolExecutor(1) as pool:
        evicting = pool.submit(keep_evicting)
        try:
            yield shares
        finally:
            ended.set()
        evicting.result()


def evict(node):
    """Linux drops no page that is mapped, so they are first taken from the node. That needs CAP_SYS_NICE."""
    maps = [line.split() for line in Path(f"/proc/{node.pid}/maps").read_text().splitlines()]
    for file, size in vector_sections(node.folder):
        inode = str(os.fstat(file.fileno()).st_ino)
        for addresses, _, offset, _, mapped_inode, *_ in maps:
            if mapped_inode == inode and int(offset, 16) == 0:
                page_out(node.pid, int(addresses.partition("-")[0], 16), size)
        os.posix_fadvise(file.fileno(), 0, size, os.POSIX_FADV_DONTNEED)


def page_out(pid, start, size):
    with open(os.pidfd_open(pid)) as process:
        for offset in range(0, size, PAGEOUT_BYTES):
            span = (ctypes.c_size_t * 2)(start + offset, min(PAGEOUT_BYTES, size - offset))
            check(LIBC.syscall(SYS_PROCESS_MADVISE, process.fileno(), span, ctypes.c_size_t(1), MADV_PAGEOUT, 0))


def cached_share(folder):
    pages = bytearray()
    for file, size in vector_sections(folder):
        with mmap.mmap(file.fileno(), size, access=mmap.ACCESS_COPY) as mapped:
            flags = ctypes.create_string_buffer(-(-size // mmap.PAGESIZE))
            check(LIBC.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapped)), ctypes.c_size_t(size), flags))
        pages += flags.raw
    return 1 - pages.count(0) / len(pages)


def vector_sections(folder):
    """Each segment's file, and the size of its first section, if that holds the f32 vectors."""
    for path in folder.rglob("*.segment"):
        with open(path, "rb") as file:
            if size := vector_bytes(file):
                yield file, size


def vector_bytes(file):
    file.seek(-8, os.SEEK_END)
    version = int.from_bytes(file.read(4), "little")
    file.seek(-FOOTER_BYTES[version], os.SEEK_END)
    if version == 1:
        return int.from_bytes(file.read(8), "little")
    file.seek(-FOOTER_BYTES[version] - int.from_bytes(file.read(4), "little"), os.SEEK_END)
    # The number of sections, then the first one's name, offset and length. Numbers take seven bits a byte.
    first = re.match(rb"[\x80-\xff]*[\0-\x7f]\x07vectors\0([\x80-\xff]*[\0-\x7f])", file.read(32))
    return sum((byte & 0x7F) << 7 * place for place, byte in enumerate(first[1])) if first else 0


def check(outcome):
    if outcome < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
