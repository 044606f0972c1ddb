"""Stops and kills servers by signals, as a host does that takes their processors away."""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

# With 5 to 10% lost, this gives a bare round trip the p99 of about 15 ms that busy hosts showed.
MEAN_STALL_SECONDS = 0.007


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def stall(pid: int, seconds: float) -> None:
    with suppress(ProcessLookupError):
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            os.kill(pid, signal.SIGCONT)


def starve(pid: int, seconds: float) -> None:
    """It runs for 10 ms in every 40, as a guest does that gets a quarter of its cores."""
    end = time.time() + seconds
    while time.time() < end:
        stall(pid, 0.03)
        time.sleep(0.01)


def make_noise(pids: list[int], worst: int, seconds: float) -> None:
    """Stalls each at random for 5 to 10% of the time, and the worst for 35%."""
    end = time.time() + seconds

    def steal(place: int) -> None:
        draws = random.Random()
        share = 0.35 if pids[place] == worst else 0.05 + 0.05 * place / len(pids)
        while time.time() < end:
            time.sleep(
                min(1, draws.expovariate(share / (1 - share) / MEAN_STALL_SECONDS))
            )
            stall(pids[place], draws.expovariate(1 / MEAN_STALL_SECONDS))

    with ThreadPoolExecutor(len(pids)) as threads:
        list(threads.map(steal, range(len(pids))))
