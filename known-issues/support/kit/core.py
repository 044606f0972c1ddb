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
