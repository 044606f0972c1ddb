"""A script's verdict, and its waits."""

import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

# A control run leaves the fault out, to show that the script can pass.
FAULT = not os.environ.get("CASE_CONTROL")

T = TypeVar("T")


def case(body: Callable[[], tuple[bool, str]]) -> None:
    """Runs a script's body, which returns whether all was right, and what it saw."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.update(LDAPNOINIT="1", RATCHET_JAVA_OPTS="-Xmx512m")
    tempfile.tempdir = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="known-issue-")
    try:
        right, seen = body()
        print("ok" if right else "FAIL", seen)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        sys.exit("STOPPED before its fault")
    finally:
        shutil.rmtree(tempfile.tempdir)


def temp() -> Path:
    return Path(tempfile.mkdtemp())


def until(condition: Callable[[], T], seconds: float = 60) -> T:
    """Polls until the condition holds or the time is up, and returns its last value."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return value


def require(condition: Callable[[], object], what: str) -> None:
    if not until(condition):
        raise TimeoutError(f"gave up waiting for {what}")
