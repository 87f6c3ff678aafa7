#!/usr/bin/env python3
"""Runs a command for which io_uring is forbidden, as it is under Docker's default profile.

benchmarks/without_io_uring.py COMMAND...
"""

import ctypes
import errno
import os
import sys

ALLOW, FAIL_WITH_ERRNO = 0x7FFF0000, 0x00050000

if __name__ == "__main__":
    seccomp = ctypes.CDLL("libseccomp.so.2")
    seccomp.seccomp_init.restype = ctypes.c_void_p
    rules = ctypes.c_void_p(seccomp.seccomp_init(ALLOW))
    call = seccomp.seccomp_syscall_resolve_name(b"io_uring_setup")
    assert seccomp.seccomp_rule_add(rules, FAIL_WITH_ERRNO | errno.EPERM, call, 0) == 0
    assert seccomp.seccomp_load(rules) == 0
    os.execvp(sys.argv[1], sys.argv[1:])
