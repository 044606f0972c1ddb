"""All the clients of a run, behind a mock load balancer."""

import time
from argparse import Namespace
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from actor import Actor
from clerk import Clerk
from client import Client
from copies import Copier
from feed import Follower
from host import Host
from pool import Pool
from shuffle import Shuffler, Watcher
from workload import Board, Worker

# Patient clients get to hear busy (51). Hasty ones leave outcomes unknown, and keep
# the load up while a server is frozen.
ANSWER_WAITS = (0.5, 0.5, 4.0)


class Load:
    def __init__(self, host: Host, password: str, options: Namespace) -> None:
        self.board = Board()
        self._drained: tuple[str, ...] = ()
        urls = lambda: {s: u for s, u in host.urls.items() if s not in self._drained}
        self.workers = [
            Worker(
                Client(
                    f"c{n}", n % 2 == 0, host.recorder, password, ANSWER_WAITS[n % 3]
                ),
                self.board,
                urls,
                f"client {n} {options.seed}",
                options.clients / options.rate,
            )
            for n in range(options.clients)
        ]
        patient: Callable[[str], Client] = lambda name: Client(
            name, True, host.recorder, password, 30
        )
        writer = Shuffler(patient("shuffler"), urls, options.seed)
        self.copier = Copier(patient("copier"), urls, options.seed, host, writer)
        hasty = lambda name: Client(name, False, host.recorder, password, 0.5)
        pool = Pool(hasty, self.board, urls, host, options.seed)
        clerks = [
            Clerk(
                Client(f"clerk{n}", False, host.recorder, password, 4),
                urls,
                options.seed,
                host,
            )
            for n in range(3)
        ]
        self._writers: list[Actor] = [*self.workers, *clerks, writer, pool]
        follower = Follower(patient("follower"), urls, options.seed, host, password)
        self._actors = [*self._writers, self.copier, follower] + [
            Watcher(patient(f"watcher{n}"), urls, f"watcher {n} {options.seed}", writer)
            for n in range(2)
        ]

    @contextmanager
    def running(self) -> Iterator[None]:
        for actor in self._actors:
            actor.thread.start()
        try:
            yield
        finally:
            for actor in self._actors:
                actor.stopping.set()
            for actor in self._actors:
                actor.thread.join()
        for actor in self._actors:
            if actor.crash:
                raise actor.crash

    @contextmanager
    def drained(self, *servers: str, readers_too: bool = False) -> Iterator[None]:
        """No client has a write open on these servers, or sends them one."""
        self._drained = servers
        busy = self._actors if readers_too else self._writers
        for actor, steps in [(actor, actor.steps) for actor in busy]:
            while actor.steps == steps and actor.thread.is_alive():
                time.sleep(0.01)
        yield
        self._drained = ()
