"""A wall clock of its own for one server, through libfaketime (Debian's package faketime).
"""

import glob
import os
import time
from lib import Stop, temp


class Clock:
    """Clock(lab, "s0") restarts that server with a clock that set(seconds) moves away from the true time."""

    def __init__(self, lab, name):
        if not (library := glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")):
            raise Stop("this needs Debian's package faketime")
        self.file = temp() / "offset"
        self.set(0, wait=0)
        lab("stop", name)
        settings = {
            "LD_PRELOAD": library[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        os.environ.update(settings)
        try:
            lab("start", name)
        finally:
            for key in settings:
                del os.environ[key]
        lab.admin(name)

    def set(self, seconds, wait=3):
        (new := self.file.with_name("new")).write_text(f"{seconds:+d}\n")
        new.replace(self.file)
        time.sleep(wait)
