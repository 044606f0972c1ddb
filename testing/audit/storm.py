"""Faults on top of each other: one server is lost again and again, among crashes,
pauses, partitions and token changes of others, while journals are trimmed."""

import random
import threading

from moves import KEEP_TOKEN_OR_NOT, Moves

STEPS = 16


class Storm:
    def __init__(self, moves: Moves) -> None:
        self._moves, self._host, self._random = moves, moves.host, moves.random
        self._victim = self._random.choice(moves.founders)
        # With a new token everywhere, the servers would wait for an operator.
        self._spared = moves.pick(self._victim)
        self._snapshots = ["first", moves.snapshot(self._victim)]
        self._down: dict[str, str] = {}  # With the verb that brings each back.
        self._over = threading.Event()

    def blow(self) -> None:
        chance = random.Random(self._random.random())
        photos = threading.Thread(target=self._photos, args=[chance], daemon=True)
        photos.start()
        steps = {
            self._stop: 3,
            self._bring_back: 4,
            self._cut: 3,
            self._heal: 2,
            self._token: 2,
            self._snapshot: 2,
            self._lose: 4,
        }
        for step in self._random.choices(list(steps), list(steps.values()), k=STEPS):
            step()
            self._moves.wait(0, 1)
        self._over.set()
        self._heal()
        while self._down:
            self._bring_back()
        photos.join()

    def _photos(self, chance: random.Random) -> None:
        client = self._moves.settler.client(wait=1)
        while not self._over.wait(0.1):
            client.connect(*chance.choice(sorted(self._host.urls.items())))
            if client.ready():
                client.ballast(chance.randbytes(1 << 20))
        client.close()

    def _stop(self) -> None:
        server = self._moves.pick()
        verb, back = self._random.choice([("kill", "start"), ("pause", "resume")])
        if server not in self._down:
            self._host.lab(verb, server)
            self._down[server] = back

    def _bring_back(self) -> None:
        if self._down:
            server = self._random.choice(sorted(self._down))
            self._host.lab(self._down.pop(server), server)

    def _cut(self) -> None:
        self._host.lab("partition", ",".join(self._moves.some(self._moves.pick())))

    def _heal(self) -> None:
        self._host.lab("heal")

    def _token(self) -> None:
        server = self._moves.pick(self._spared)
        with self._host.event("lost", server, "token rewritten"):
            self._host.new_token(server)

    def _snapshot(self) -> None:
        if self._victim not in self._down:
            self._snapshots.append(self._moves.snapshot(self._victim))

    def _lose(self) -> None:
        name = self._random.choice([*self._snapshots, None])
        self._down.pop(self._victim, None)
        if name:
            keep = self._random.choice(KEEP_TOKEN_OR_NOT)
            self._moves.revert(self._victim, name, *keep)
        else:
            with self._moves.stopped_and_lost(self._victim, "empty disk"):
                self._host.swap(self._victim, None)
