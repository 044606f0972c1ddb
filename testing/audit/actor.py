"""A client on a thread of its own, which takes steps at random intervals."""

import random
import threading
from abc import ABC, abstractmethod
from collections.abc import Callable

from client import Client
from record import Op

Urls = Callable[[], dict[str, str]]


class Actor(ABC):
    def __init__(self, client: Client, urls: Urls, seed: str, pause: float) -> None:
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.steps = 0
        self.client, self.stopping = client, threading.Event()
        self.crash: Exception | None = None
        self.random = random.Random(seed)
        self.last: Op | None = None
        self.moved = False
        self._urls, self._pause = urls, pause

    @abstractmethod
    def step(self) -> None:
        """Sends a request or a few, and waits for the answers."""

    def _run(self) -> None:
        try:
            while not self.stopping.wait(self.random.expovariate(1 / self._pause)):
                self.step()
                self.steps += 1
        except Exception as error:
            self.crash = error
            raise

    def settle_on_a_server(self, hop: float) -> bool:
        """Changes server by that chance, or if it must. False if it cannot go on."""
        client, urls = self.client, self._urls()
        turned_away = self.last is not None and self.last.code in (51, 52)
        self.moved = self.random.random() < hop or not client.connected or turned_away
        self.last = None
        if self.moved or client.server not in urls:
            client.connect(*self.random.choice(sorted(urls.items())))
        return client.ready()

    def uneven(self, count: int) -> int:
        """Below count, with each doubling of the range about as likely as the last."""
        return int((count + 1) ** self.random.random()) - 1
