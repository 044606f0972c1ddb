"""A wall clock of its own for one server, and time that passes at once for all."""

import glob
import os
import struct
import subprocess
from pathlib import Path
from unittest import mock

from lib import Stop, temp


def start_with_clock(lab, name, seconds):
    """Starts a stopped server with a clock that is this far from the true time."""
    if not (library := glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")):
        raise Stop("this needs Debian's package faketime")
    with mock.patch.dict(
        os.environ,
        LD_PRELOAD=library[0],
        FAKETIME=f"{seconds:+d}",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
    ):
        lab("start", name)


class SkippingClock:
    """The clocks of all programs that start from now on."""

    def __init__(self):
        folder, source = temp(), Path(__file__).with_name("skip_time.c")
        subprocess.run(
            ["gcc", "-shared", "-fPIC", source, "-o", folder / "skip.so"], check=True
        )
        self.file = os.open(folder / "clock", os.O_RDWR | os.O_CREAT)
        self.ahead = 0
        self.skip(0)
        os.environ.update(
            LD_PRELOAD=str(folder / "skip.so"), CASE_CLOCK=str(folder / "clock")
        )

    def skip(self, minutes):
        self.ahead += 60 * minutes
        os.pwrite(self.file, struct.pack("l", self.ahead), 0)
