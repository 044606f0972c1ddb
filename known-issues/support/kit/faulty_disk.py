"""A server whose disk fails or hangs on demand, for chosen calls on chosen files. It needs gcc."""

import ctypes
import errno
import mmap
import subprocess

from kit.base import FAULT, Stop, temp, until
from kit.stress import serve

LEAN = {"heap": "384m", "settings": ["cache-size=32M"]}
CALLS = {
    "read": 1,
    "write": 2,
    "sync": 4,
    "open": 8,
    "rename": 16,
    "unlink": 32,
    "link": 64,
}
SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>
static volatile struct { int calls, left, error, hits; char files[240], threads[64], last[400]; } *order;
__attribute__((constructor)) static void begin(void) {
  int fd = syscall(SYS_open, getenv("DISK_ORDER"), O_RDWR);
  order = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
}
static int fails(int call, int fd, const char *name) {
  if (!order || !(order->calls & call) || order->left <= 0) return 0;
  char link[40], path[600] = "", thread[17] = "";
  if (!name || (*name != '/' && fd >= 0)) {
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, 299) > 0 && name) strcat(path, "/");
  }
  if (name) strncat(path, name, 299);
  prctl(PR_GET_NAME, thread);
  if (fnmatch((char *) order->files, path, FNM_EXTMATCH) || fnmatch((char *) order->threads, thread, FNM_EXTMATCH)) return 0;
  if (__sync_fetch_and_sub(&order->left, 1) <= 0) return 0;
  snprintf((char *) order->last, 400, "%s in %s", strrchr(path, '/') + 1, thread);
  __sync_fetch_and_add(&order->hits, 1);
  while (!order->error && order->calls) usleep(20000);
  return order->error && order->calls ? errno = order->error : 0;
}
#define WRAP(type, name, call, fd, path, parameters, ...) type name parameters { return fails(call, fd, path) ? -1 : syscall(__VA_ARGS__); }
WRAP(ssize_t, read, 1, fd, 0, (int fd, void *at, size_t n), SYS_read, fd, at, n)
WRAP(ssize_t, pread, 1, fd, 0, (int fd, void *at, size_t n, off_t o), SYS_pread64, fd, at, n, o)
WRAP(ssize_t, pread64, 1, fd, 0, (int fd, void *at, size_t n, off_t o), SYS_pread64, fd, at, n, o)
WRAP(ssize_t, write, 2, fd, 0, (int fd, const void *at, size_t n), SYS_write, fd, at, n)
WRAP(ssize_t, pwrite, 2, fd, 0, (int fd, const void *at, size_t n, off_t o), SYS_pwrite64, fd, at, n, o)
WRAP(ssize_t, pwrite64, 2, fd, 0, (int fd, const void *at, size_t n, off_t o), SYS_pwrite64, fd, at, n, o)
WRAP(int, fsync, 4, fd, 0, (int fd), SYS_fsync, fd)
WRAP(int, fdatasync, 4, fd, 0, (int fd), SYS_fdatasync, fd)
WRAP(int, rename, 16, -1, to, (const char *from, const char *to), SYS_rename, from, to)
WRAP(int, renameat, 16, b, to, (int a, const char *from, int b, const char *to), SYS_renameat, a, from, b, to)
WRAP(int, unlink, 32, -1, name, (const char *name), SYS_unlink, name)
WRAP(int, unlinkat, 32, fd, name, (int fd, const char *name, int flags), SYS_unlinkat, fd, name, flags)
WRAP(int, link, 64, -1, to, (const char *from, const char *to), SYS_link, from, to)
#define OPEN(fd) { va_list rest; va_start(rest, flags); int mode = va_arg(rest, int); return fails(8, fd, name) ? -1 : syscall(SYS_openat, fd, name, flags, mode); }
int open(const char *name, int flags, ...) OPEN(AT_FDCWD)
int open64(const char *name, int flags, ...) OPEN(AT_FDCWD)
int openat(int fd, const char *name, int flags, ...) OPEN(fd)
int openat64(int fd, const char *name, int flags, ...) OPEN(fd)
"""


class Order(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int) for name in ("calls", "left", "error", "hits")] + [
        ("files", ctypes.c_char * 240),
        ("threads", ctypes.c_char * 64),
        ("last", ctypes.c_char * 400),
    ]


class FaultyDisk:
    """Starts that server of the lab again, on such a disk."""

    def __init__(self, lab, name):
        self.lab, self.name, folder = lab, name, temp()
        self.env = {
            "LD_PRELOAD": str(folder / "disk.so"),
            "DISK_ORDER": str(folder / "order"),
        }
        if subprocess.run(
            ["gcc", "-w", "-shared", "-fPIC", "-x", "c", "-o", folder / "disk.so", "-"],
            input=SOURCE,
            text=True,
        ).returncode:
            raise Stop("this needs gcc")
        (folder / "order").write_bytes(bytes(4096))
        with open(folder / "order", "r+b") as file:
            self.order = Order.from_buffer(mmap.mmap(file.fileno(), 0))
        if lab.pid(name):
            lab("stop", name)
        self.start()
        lab.admin(name).close()

    def start(self):
        serve(self.lab, self.name, env=self.env)

    def fail(self, calls, files, error=errno.EIO, times=1, threads="*"):
        """The next so many of these calls, such as "write sync", on files of this pattern get that error. With error 0 they hang until mend()."""
        self.mend()
        (
            self.order.files,
            self.order.threads,
            self.order.error,
            self.order.left,
            self.order.hits,
        ) = (files.encode(), threads.encode(), error, times, 0)
        self.order.calls = sum(CALLS[call] for call in calls.split()) if FAULT else 0

    def mend(self):
        self.order.calls = 0

    def struck(self, seconds=30):
        """Waits until a call has met the fault."""
        if FAULT and not until(lambda: self.order.hits, seconds):
            raise Stop("no call met the fault, so nothing was tried")
        if FAULT:
            print("the fault met", self.order.last.decode())
