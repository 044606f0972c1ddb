"""What the cases about the replication core share."""

import collections
import contextlib
import os
import re
import signal
import struct
import subprocess
import time

from ldap.controls.libldap import AssertionControl

from kit import fast_clock as fast_clock_lib
from kit.base import ADD, Lab, PEOPLE, SET, Stop, temp, together
from kit.sites import SLOW_SYNC


def IF(condition):
    return AssertionControl(True, condition)


def tiny_lab(servers, sites=1, entries=(), settings=()):
    return Lab(
        servers,
        sites=sites,
        entries=entries,
        heap="384m",
        settings=("cache-size=32M", *settings),
    )


def find_owner(lab, through="s0"):
    """Makes a conditional write, and names the server that carried it out."""
    together(lab.admin, lab.ports)
    lab.admin(through).must(SET(PEOPLE, description="who owns?"), IF("(objectClass=*)"))
    said = {
        name: re.findall(
            r"^(\S+).*(now makes|handed over) the.* conditional writes",
            lab.log(name),
            re.M,
        )
        for name in lab.ports
    }
    owners = sorted(
        (lines[-1][0], name)
        for name, lines in said.items()
        if lines and lines[-1][1] == "now makes"
    )
    if not owners:
        raise Stop("no server says that it is the owner")
    return owners[-1][1]


def cut(network, name, others, on=True):
    """Holds all that this server and those send each other, at one instant. Ending the cut drops what was held."""
    for other in others:
        if not on:
            network.reset(name, other)
    time.sleep(0.1 * (not on))
    for other in others:
        network.link(name, other, hold=on)
        network.link(other, name, hold=on)


class Guests:
    """Restarts these servers as guests of a hypervisor. Their disks can stall, and a pause can be hidden from both of their clocks, as QEMU's is. Needs gcc."""

    def __init__(self, lab, names):
        self.lab, self.folder, self.hidden = lab, temp(), collections.Counter()
        subprocess.run(
            [
                "gcc",
                "-shared",
                "-fPIC",
                "-O1",
                "-xc",
                "-",
                "-o",
                self.folder / "guest.so",
            ],
            input=(fast_clock_lib.SOURCE + SLOW_SYNC).encode(),
            check=True,
        )
        for name in names:
            (self.folder / f"{name}.clock").write_bytes(bytes(8))
            lab("stop", name)
            settings = {
                "LD_PRELOAD": str(self.folder / "guest.so"),
                "SLOW_SYNC": str(self.folder / name),
                "CASE_CLOCK": str(self.folder / f"{name}.clock"),
            }
            os.environ.update(settings)
            try:
                lab("start", name)
            finally:
                for key in settings:
                    del os.environ[key]
            lab.admin(name)

    def stall(self, name, on=True):
        (self.folder / name).write_text("60000") if on else (self.folder / name).unlink(
            missing_ok=True
        )

    @contextlib.contextmanager
    def paused(self, name, seconds, hidden):
        """The pause lasts for whole seconds. Yields a function that says whether it has not yet overrun."""
        os.kill(pid := self.lab.pid(name), signal.SIGSTOP)
        end = time.time() + seconds + 0.003
        try:
            yield lambda: time.time() < end
            time.sleep(max(0, end - time.time()))
            self.hidden[name] += seconds * hidden
            with open(self.folder / f"{name}.clock", "r+b") as clock:
                clock.write(struct.pack("l", -self.hidden[name]))
        finally:
            os.kill(pid, signal.SIGCONT)


def unique(lab, attribute):
    together(lab.admin, lab.ports)
    lab.admin().must(
        ADD(
            (
                "cn=unique,cn=config",
                {
                    "objectClass": "ratchetUniqueRule",
                    "cn": "unique",
                    "ratchetAttribute": attribute,
                },
            )
        )
    )
    time.sleep(1)


SLEW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static long none[5];
static volatile long *slews = none;  /* which of two is in force; then for each, the gain before it, when it began, and its rate in millionths */
__attribute__((constructor)) static void start(void) {
  int file = open(getenv("CASE_SLEW"), O_RDONLY);
  if (file >= 0) slews = mmap(0, 64, PROT_READ, MAP_SHARED, file, 0), close(file);
}
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
static int true_time(clockid_t clock, struct timespec *now) { REAL(clock_gettime); return real(clock, now); }
static long gained(void) {
  struct timespec now;
  true_time(CLOCK_MONOTONIC, &now);
  volatile long *slew = slews + 1 + 3 * slews[0];
  return slews == none ? 0 : slew[0] + (long) ((now.tv_sec * 1000000000L + now.tv_nsec - slew[1]) * (slew[2] / 1e6));
}
static struct timespec moved(const struct timespec *at, long by) {
  long seconds = at->tv_sec + by / 1000000000L, nanos = at->tv_nsec + by % 1000000000L;
  return nanos < 0 ? (struct timespec){seconds - 1, nanos + 1000000000L} : (struct timespec){seconds + nanos / 1000000000L, nanos % 1000000000L};
}
int clock_gettime(clockid_t clock, struct timespec *now) {
  int code = true_time(clock, now);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) *now = moved(now, gained());
  return code;
}
#define BACK struct timespec back = moved(at, -gained())
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *at) { REAL(pthread_cond_timedwait); BACK; return real(c, m, &back); }
int pthread_cond_clockwait(pthread_cond_t *c, pthread_mutex_t *m, clockid_t k, const struct timespec *at) { REAL(pthread_cond_clockwait); BACK; return real(c, m, k, &back); }
int sem_timedwait(sem_t *s, const struct timespec *at) { REAL(sem_timedwait); BACK; return real(s, &back); }
"""
CHRONY = 83333  # chrony's default maxslewrate, in millionths. Linux slews the monotonic clock together with the wall clock.


class Slews:
    """Restarts these servers with clocks that rate(name, millionths) makes run fast or slow, as a time daemon does to put a clock right. Needs gcc."""

    def __init__(self, lab, names, start=None):
        self.folder, self.now = temp(), {name: (0, 0, 0, 0) for name in names}
        subprocess.run(
            [
                "gcc",
                "-shared",
                "-fPIC",
                "-O1",
                "-xc",
                "-",
                "-o",
                self.folder / "slew.so",
            ],
            input=SLEW.encode(),
            check=True,
        )
        for name in names:
            (self.folder / name).write_bytes(bytes(64))
            lab.kill(name)
            os.environ.update(
                LD_PRELOAD=str(self.folder / "slew.so"),
                CASE_SLEW=str(self.folder / name),
            )
            try:
                start(name) if start else lab("start", name)
            finally:
                del os.environ["LD_PRELOAD"], os.environ["CASE_SLEW"]
            lab.admin(name)

    def rate(self, name, millionths):
        slot, gain, since, rate = self.now[name]
        now = time.monotonic_ns()
        self.now[name] = slot, *rest = (
            1 - slot,
            gain + (now - since) * rate // 10**6,
            now,
            millionths,
        )
        with open(self.folder / name, "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("3l", *rest), 8 + 24 * slot)
            os.pwrite(file.fileno(), struct.pack("l", slot), 0)
