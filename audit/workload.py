"""The load: clients that share uneven keys, and write no value twice.

Because values are unique, each answer names the very writes that it shows.
"""

import itertools
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable

import population as people
from client import Client
from record import Op


class Board:
    """What clients tell each other, so that they work on each other's entries."""

    def __init__(self) -> None:
        self.began = time.monotonic()
        self.accounts = [f"old{n}" for n in range(people.ACCOUNTS)]
        self.dns = {key: people.person(key) for key in self.accounts}
        self.passwords: dict[str, list[str]] = defaultdict(lambda: [people.FIRST])
        self.joined: dict[str, list[str]] = defaultdict(list)
        self.next_member = {
            f"{kind}{n}": itertools.count(1)
            for kind in ("shift", "team")
            for n in range(people.GROUPS)
        }

    def tick(self, seconds: float) -> int:
        return int((time.monotonic() - self.began) / seconds)


class Worker:
    """A client with the control hops between servers; a plain one mostly stays."""

    def __init__(
        self,
        client: Client,
        board: Board,
        urls: Callable[[], dict[str, str]],
        seed: str,
        pause: float,
    ) -> None:
        self.thread = threading.Thread(target=self._run, daemon=True)
        self.steps = 0
        self.client, self.stopping = client, threading.Event()
        self.crash: Exception | None = None
        self._board, self._urls, self._pause = board, urls, pause
        self._random = random.Random(seed)
        self._serial = itertools.count()
        self._last: Op | None = None

    def _run(self) -> None:
        try:
            while not self.stopping.wait(self._random.expovariate(1 / self._pause)):
                self._step()
                self.steps += 1
        except Exception as error:
            self.crash = error
            raise

    def _step(self) -> None:
        client, last = self.client, self._last
        hop = self._random.random() < (0.15 if client.control else 0.01)
        moving = hop or not client.connected or (last and last.code in (51, 52))
        urls, self._last = self._urls(), None
        if moving or client.server not in urls:
            client.connect(*self._random.choice(sorted(urls.items())))
        if not client.ready():
            return
        if last and last.ok and (moving or self._random.random() < 0.2):
            self._last = self._read_again(last)
            return
        mix = {
            self._set: 10,
            self._get: 16,
            self._password: 2,
            self._bind: 6,
            self._join: 8,
            self._leave: 3,
            self._members: 10,
            self._add: 9,
            self._rename: 4,
            self._delete: 5,
            self._find: 18,
            self._sign_in: 4,
            self._clash: 1,
        }
        self._last = self._random.choices(list(mix), list(mix.values()))[0]()

    def _read_again(self, last: Op) -> Op:
        if last.kind in ("set", "get"):
            return self.client.get(last.key)
        if last.kind in ("password", "bind"):
            dn = people.person(last.key)
            return self.client.bind("bind", last.key, dn, last.value)
        if last.kind in ("join", "leave", "members"):
            return self.client.members(last.key)
        return self.client.find(last.key)

    def _fresh(self) -> str:
        return f"{self.client.name}n{next(self._serial)}"

    def _uneven(self, count: int) -> int:
        """Below count, with each doubling of the range about as likely as the last."""
        return int((count + 1) ** self._random.random()) - 1

    def _recent(self, items: list[str]) -> str:
        return items[-1 - self._uneven(len(items))]

    def _group(self) -> str:
        now = self._board.tick(2)
        index = (now - self._uneven(now + 1)) % people.GROUPS
        return self._random.choice(["shift", "team"]) + str(index)

    def _account(self) -> tuple[str, str]:
        key = self._recent(self._board.accounts)
        return key, self._board.dns[key]

    def _set(self) -> Op:
        return self.client.set(f"desk{self._uneven(people.DESKS)}", self._fresh())

    def _get(self) -> Op:
        return self.client.get(f"desk{self._uneven(people.DESKS)}")

    def _password(self) -> Op:
        key, value = f"login{self._uneven(people.LOGINS)}", self._fresh()
        self._board.passwords[key].append(value)
        return self.client.password(key, value, self._random.random() < 0.1)

    def _bind(self) -> Op:
        key = f"login{self._uneven(people.LOGINS)}"
        password = self._recent(self._board.passwords[key][-4:])
        return self.client.bind("bind", key, people.person(key), password)

    def _join(self) -> Op:
        key = self._group()
        number = next(self._board.next_member[key])
        if number >= people.STAFF:
            return self.client.members(key)
        self._board.joined[key].append(f"u{number}")
        return self.client.edit("join", key, f"u{number}")

    def _leave(self) -> Op:
        key = self._group()
        if not self._board.joined[key]:
            return self.client.members(key)
        return self.client.edit("leave", key, self._recent(self._board.joined[key]))

    def _members(self) -> Op:
        return self.client.members(self._group())

    def _add(self, parent: str = people.PEOPLE) -> Op:
        key = self._fresh()
        dn = f"uid={key},{parent}"
        self._board.dns[key] = dn
        self._board.accounts.append(key)
        return self.client.add(key, key, dn, people.account(key, key))

    def _rename(self) -> Op:
        (key, dn), name = self._account(), self._fresh()
        op = self.client.rename(key, dn, name)
        if op.ok:
            self._board.dns[key] = f"uid={name},{dn.split(',', 1)[1]}"
        return op

    def _delete(self) -> Op:
        return self.client.delete(*self._account())

    def _find(self) -> Op:
        op = self.client.find(self._account()[0])
        if op.seen:
            self._board.dns[op.key] = op.seen["dn"]
        return op

    def _sign_in(self) -> Op:
        key, dn = self._account()
        return self.client.bind("sign-in", key, dn, key)

    def _clash(self) -> Op:
        """Writes that conflict across a partition, and groups that need a number."""
        tick, key = self._board.tick(2), self._fresh()
        ward = f"ward{tick % people.WARDS}"
        choice = self._random.randrange(4)
        if choice == 0:
            return self.client.delete(ward, people.ward(ward))
        if choice == 1:
            return self._add(people.ward(ward))
        if choice == 2:
            name = f"twin{tick}"
            entry = people.account(key, name)
            return self.client.add(key, name, people.person(name), entry)
        classes = ["posixGroup", "extensibleObject"]
        entry = {"objectClass": classes, "cn": [key], "employeeNumber": [key]}
        return self.client.add(key, key, people.group(key), entry)
