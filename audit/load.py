"""All the clients of a run, behind a stand-in for a load balancer."""

import time
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager

from client import Client
from host import Host
from workload import Board, Worker

# Patient clients get to hear busy (51). Hasty ones leave outcomes unknown, and keep
# the load up while a server is frozen.
ANSWER_WAITS = (0.5, 0.5, 4.0)


class Load:
    def __init__(self, host: Host, password: str, options: Namespace) -> None:
        self.board = Board()
        self._drained: tuple[str, ...] = ()
        self.workers = [
            Worker(
                Client(
                    f"c{n}", n % 2 == 0, host.recorder, password, ANSWER_WAITS[n % 3]
                ),
                self.board,
                lambda: {s: u for s, u in host.urls.items() if s not in self._drained},
                f"client {n} {options.seed}",
                options.clients / options.rate,
            )
            for n in range(options.clients)
        ]

    @contextmanager
    def running(self) -> Iterator[None]:
        for worker in self.workers:
            worker.thread.start()
        try:
            yield
        finally:
            for worker in self.workers:
                worker.stopping.set()
            for worker in self.workers:
                worker.thread.join()
        for worker in self.workers:
            if worker.crash:
                raise worker.crash

    @contextmanager
    def drained(self, *servers: str) -> Iterator[None]:
        """No client has a request open on these servers, or sends them one."""
        self._drained = servers
        for worker, steps in [(worker, worker.steps) for worker in self.workers]:
            while worker.steps == steps and worker.thread.is_alive():
                time.sleep(0.01)
        yield
        self._drained = ()
