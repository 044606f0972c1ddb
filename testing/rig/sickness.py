"""A slow server and a killed one in the site that heals."""

import os
import signal
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from rig.host import say
from rig.meter import Meter
from rig.servers import Server, Servers

# The slow server runs for one such spell, and stands for the next.
SPELL = 0.05
# The other is killed when the link has carried so much for each change of the backlog.
BYTES_A_CHANGE = 10
SECONDS_DEAD = 3


def stall(pid: int, done: threading.Event) -> None:
    while not done.wait(SPELL):
        os.kill(pid, signal.SIGSTOP)
        done.wait(SPELL)
        os.kill(pid, signal.SIGCONT)


def crash(servers: Servers, mate: Server, meter: Meter, done: threading.Event) -> None:
    while meter.link_mb() < servers.options.backlog * BYTES_A_CHANGE / 1e6:
        if done.wait(SPELL):
            return
    say(f"killing {mate.name}")
    servers.stop([mate], signal.SIGKILL)
    done.wait(SECONDS_DEAD)
    servers.start(mate, capped=True)


@contextmanager
def of_two_mates(servers: Servers, meter: Meter) -> Iterator[None]:
    slow, killed = (servers.far[len(servers.far) * third // 3] for third in (1, 2))
    done = threading.Event()
    say(f"slowing {slow.name}")
    threads = [
        threading.Thread(target=stall, args=(servers.pid(slow), done)),
        threading.Thread(target=crash, args=(servers, killed, meter, done)),
    ]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()
