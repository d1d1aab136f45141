"""A wall clock of their own for the programs that preload a library. The machine's is never
touched."""

import ctypes
import mmap
import os
import subprocess
from pathlib import Path

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <time.h>
#define NEXT(f) static __typeof__(f)* next; if (!next) next = dlsym(RTLD_NEXT, #f)
static void shift(struct timespec* t) {
  static volatile long* by;
  if (!by) by = mmap(0, 8, PROT_READ, MAP_SHARED, open(SHIFT, O_RDONLY), 0);
  const long ns = t->tv_sec * 1000000000 + t->tv_nsec;
  if (ns) *t = (struct timespec){(ns + *by) / 1000000000, (ns + *by) % 1000000000};
}
static void stamps(struct msghdr* m) {
  for (struct cmsghdr* c = CMSG_FIRSTHDR(m); c; c = CMSG_NXTHDR(m, c))
    if (c->cmsg_level == SOL_SOCKET && (c->cmsg_type == SCM_TIMESTAMPING || c->cmsg_type ==
        SCM_TIMESTAMPNS)) shift((void*)CMSG_DATA(c));
}
int clock_gettime(clockid_t id, struct timespec* t) {
  NEXT(clock_gettime); const int r = next(id, t);
  if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) shift(t);
  return r;
}
ssize_t recvmsg(int fd, struct msghdr* m, int f) { NEXT(recvmsg); const ssize_t r = next(fd, m, f);
    if (r >= 0) stamps(m); return r; }
int recvmmsg(int fd, struct mmsghdr* m, unsigned n, int f, struct timespec* t) {
  NEXT(recvmmsg); const int r = next(fd, m, n, f, t);
  for (int i = 0; i < r; ++i) stamps(&m[i].msg_hdr);
  return r;
}
"""


def own_wall_clock(folder: Path) -> ctypes.c_int64:
    """Makes `folder`/shim.so, and gives the nanoseconds that it adds, which may be changed."""
    shift = folder / "shift"
    shift.write_bytes(bytes(8))
    words = ["cc", "-O1", "-shared", "-fPIC", f'-DSHIFT="{shift}"', "-xc", "-"]
    subprocess.run([*words, "-o", str(folder / "shim.so")], input=SHIM, text=True, check=True)
    return ctypes.c_int64.from_buffer(mmap.mmap(os.open(shift, os.O_RDWR), 8))
