"""An application whose pooled connections reach all servers, with no session control."""

import itertools
from collections.abc import Callable

import population as people
from actor import Actor, Urls
from client import Client
from host import Host
from workload import Board

READS_OF_AN_ARRIVAL = 30


class Pool(Actor):
    """Saves a write on one server, and at once asks another of that site for it."""

    def __init__(
        self,
        new: Callable[[str], Client],
        board: Board,
        urls: Urls,
        host: Host,
        seed: int,
    ) -> None:
        super().__init__(new("pool"), urls, f"pool {seed}", 0.01)
        self._new, self._board, self._host = new, board, host
        self._clients: dict[str, Client] = {}
        self._serial = itertools.count()

    def step(self) -> None:
        urls = self._urls()
        first = self.random.choice(sorted(urls))
        site = [s for s in self._host.mates(first) if s in urls] or [first]
        second = self.random.choice([s for s in site if s != first] or site)
        writer, reader = (self._ready(s, urls[s]) for s in (first, second))
        if not writer or not reader:
            return
        value = f"pool{next(self._serial)}"
        draw = self.random.random()
        if draw < 0.1:
            return self._add_at_once(writer, reader)
        if draw < 0.25 and (far := sorted(urls.keys() - site)):
            server = self.random.choice(far)
            return self._watch_arrival(
                self._ready(server, urls[server]), writer, reader
            )
        if draw < 0.85:
            key = f"desk{self.random.randrange(people.DESKS)}"
            if writer.set(key, value).ok:
                reader.get(key)
            return
        key = f"login{self.random.randrange(people.LOGINS)}"
        old = self._board.passwords[key][-1]
        self._board.passwords[key].append(value)
        if writer.password(key, value, False).ok:
            password = self.random.choice([old, value])
            reader.bind("bind", key, people.person(key), password)

    def _add_at_once(self, *clients: Client) -> None:
        key = f"box{self.random.randrange(people.GROUPS)}"
        values = [f"pool{next(self._serial)}" for _ in clients]
        for answer in [c.start_edit("join", key, v) for c, v in zip(clients, values)]:
            answer()

    def _watch_arrival(self, writer: Client | None, *readers: Client) -> None:
        """Reads from server to server while another site's write comes in."""
        if not writer:
            return
        key = f"box{self.random.randrange(people.GROUPS)}"
        value = f"pool{next(self._serial)}"
        answer, shown = writer.start_edit("join", key, value), 0
        for reader in itertools.islice(itertools.cycle(readers), READS_OF_AN_ARRIVAL):
            read = reader.members(key)
            shown += value in read.seen.get("members", [])
            if shown == 2 or not read.ok:
                break
        answer()

    def _ready(self, server: str, url: str) -> Client | None:
        if server not in self._clients:
            self._clients[server] = self._new(f"pool-{server}")
        client = self._clients[server]
        if not client.connected:
            client.connect(server, url)
        return client if client.ready() else None
