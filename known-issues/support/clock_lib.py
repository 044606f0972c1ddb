"""A wall clock of its own for one server, through libfaketime."""

import glob
import os
from unittest import mock

from lib import Stop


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
