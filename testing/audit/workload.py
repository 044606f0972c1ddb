"""The load: clients that share uneven keys, and write no value twice.

Because values are unique, each answer names the very writes that it shows.
"""

import itertools
import time
from collections import defaultdict
from collections.abc import Callable

import population as people
from actor import Actor, Urls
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
            for kind in people.KINDS
            for n in range(people.GROUPS)
        }

    def tick(self, seconds: float) -> int:
        return int((time.monotonic() - self.began) / seconds)


class Worker(Actor):
    """A client with the control hops between servers; a plain one mostly stays."""

    def __init__(
        self, client: Client, board: Board, urls: Urls, seed: str, pause: float
    ) -> None:
        super().__init__(client, urls, seed, pause)
        self._board, self._serial = board, itertools.count()

    def step(self) -> None:
        last = self.last
        if not self.settle_on_a_server(0.15 if self.client.control else 0.01):
            return
        if last and last.ok and (self.moved or self.random.random() < 0.2):
            self.last = self._read_again(last)
            return
        mix: dict[Callable[[], Op | None], int] = {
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
            self._badge: 4,
            self._clash: 1,
        }
        self.last = self.random.choices(list(mix), list(mix.values()))[0]()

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

    def _recent(self, items: list[str]) -> str:
        return items[-1 - self.uneven(len(items))]

    def _group(self) -> str:
        now = self._board.tick(2)
        index = (now - self.uneven(now + 1)) % people.GROUPS
        return self.random.choice(list(people.KINDS)) + str(index)

    def _account(self) -> tuple[str, str]:
        key = self._recent(self._board.accounts)
        return key, self._board.dns[key]

    def _set(self) -> Op:
        return self.client.set(f"desk{self.uneven(people.DESKS)}", self._fresh())

    def _get(self) -> Op:
        return self.client.get(f"desk{self.uneven(people.DESKS)}")

    def _password(self) -> Op:
        key, value = f"login{self.uneven(people.LOGINS)}", self._fresh()
        self._board.passwords[key].append(value)
        return self.client.password(key, value, self.random.random() < 0.1)

    def _bind(self) -> Op:
        key = f"login{self.uneven(people.LOGINS)}"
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
        login = f"login{self.uneven(people.LOGINS)}"
        self.client.peek(login)
        op = self.client.bind("sign-in", key, dn, key)
        if op.ok:
            self.client.peek(login)
        return op

    def _badge(self) -> Op:
        uid = f"u{self.random.randrange(people.STAFF)}"
        return self.client.bind("badge", uid, people.person(uid), uid)

    def _clash(self) -> Op:
        """Writes that conflict across a partition, and groups that need a number."""
        tick, key = self._board.tick(2), self._fresh()
        ward = f"ward{tick % people.WARDS}"
        choice = self.random.randrange(4)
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
