"""Runs programs, and ends those that are left."""

import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from typing import Any

Words = Sequence[object]


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr, flush=True)


def must(*words: object, **options: Any) -> str:
    line = [str(word) for word in words]
    done = subprocess.run(line, capture_output=True, text=True, **options)
    if done.returncode:
        sys.exit(f"{' '.join(line)} failed:\n{done.stdout}{done.stderr}")
    return done.stdout


class Processes:
    """The programs that run in the background, by name."""

    def __init__(self) -> None:
        self.running: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, words: Words, **options: Any) -> subprocess.Popen[bytes]:
        """In a session of its own, so that an interrupt reaches only the rig."""
        line = [str(word) for word in words]
        self.running[name] = subprocess.Popen(line, start_new_session=True, **options)
        return self.running[name]

    def stop(self, *names: str, how: signal.Signals = signal.SIGTERM) -> None:
        ending = [self.running.pop(name) for name in names if name in self.running]
        for process in ending:
            process.send_signal(how)
        for process in ending:
            process.wait()

    def close(self) -> None:
        self.stop(*self.running, how=signal.SIGKILL)
