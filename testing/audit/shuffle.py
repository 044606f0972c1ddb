"""One session changes the crowd through every fault, while others read it.

The changes are numbered. A reader borrows the writer's token, so its answer must hold
all changes up to a known number, its *floor*, on whichever server it asks.
"""

import itertools
from collections.abc import Callable
from typing import Any

import ldap

import crowd
from actor import Actor, Urls
from client import Client, Send
from crowd import EVERYONE, GROUPS, ROOT, UNIX, Cell, short
from record import Entry, Op

Change = tuple[list[str], dict[Cell, Any], Send]  # With the keys that it depends on.
# Each finds every person, by a different index or by none.
EVERYONE_FILTERS = ["(objectClass=person)", "(uid=*)", "(pager=*)", "(uid=c*)"]
SMALL_GROUPS = ("tenth", "few")


def _read(
    client: Client,
    floor: int,
    query: str,
    attributes: list[str],
    digest: Callable[[dict[str, Entry]], dict[str, Any]],
) -> Callable[..., Op]:
    def send(link: Any, controls: list[Any]) -> int:
        scope = ldap.SCOPE_SUBTREE
        return link.search_ext(ROOT, scope, query, attributes, serverctrls=controls)

    seen = lambda found: digest(found) | {"floor": floor}
    return client.start("crowd", "", query, ROOT, send, seen)


def read_group(client: Client, floor: int, group: str) -> Callable[..., Op]:
    attribute = GROUPS[group][1]

    def digest(found: dict[str, Entry]) -> dict[str, Any]:
        values = [v for entry in found.values() for v in entry.get(attribute, [])]
        names = [short(dn) for dn in found]
        return {"lists": [crowd.listing(group, values)], "names": names}

    return _read(client, floor, f"(cn={group}-*)", [attribute], digest)


def read_person(client: Client, floor: int, key: str) -> Callable[..., Op]:
    def digest(found: dict[str, Entry]) -> dict[str, Any]:
        groups = [short(g) for e in found.values() for g in e.get("memberOf", [])]
        return {"person": key, "found": list(map(short, found)), "names": groups}

    return _read(client, floor, f"(uid={key}-*)", ["memberOf"], digest)


class Shuffler(Actor):
    """Never repeats a change. What an unknown outcome touched is left alone for good."""

    def __init__(self, client: Client, urls: Urls, seed: int) -> None:
        super().__init__(client, urls, f"shuffle {seed}", 0.02)
        self.saved: tuple[int, bytes | None] = (0, None)  # A number and its token.
        self.busy_with = ("c0", "all")  # A person and a group.
        self._numbers = itertools.count(1)
        self._cells: dict[Cell, Any] = {}
        self._people = sorted(crowd.RESTLESS)
        self._unknown: set[str] = set()

    def step(self) -> None:
        if not self.settle_on_a_server(0.03):
            return
        key = self._people[self.uneven(len(self._people))]
        group = self.random.choice(list(GROUPS))
        mix: dict[
            Callable[[str, str, int], tuple[list[str], dict[Cell, Any], Send]], float
        ] = {
            self._toggle: 50,
            self._move: 40,
            self._delete: 3 * (len(self._people) > len(crowd.RESTLESS) / 2),
            self._rename_unit: 0.5,
            self._rename_group: 0.5,
        }
        number = next(self._numbers)
        make = self.random.choices(list(mix), list(mix.values()))[0]
        keys, cells, send = make(key, group, number)
        if self._unknown.isdisjoint(keys):
            self.busy_with = (key, group)
            self._send(number, keys, cells, send, key, group)

    def _send(
        self,
        number: int,
        keys: list[str],
        cells: dict[Cell, Any],
        send: Send,
        key: str,
        group: str,
    ) -> None:
        """A read follows without waiting, and must show the change if that is saved."""
        seen = {"number": number, "cells": [[*c, value] for c, value in cells.items()]}
        write = self.client.start("shuffle", keys[0], "", "", send, seen=seen)
        if self.random.random() < 0.05:
            read = read_group(self.client, self.saved[0], group)
        else:
            read = read_person(self.client, self.saved[0], key)
        op = self.last = write()
        if op.ok:
            self.saved = (number, self.client.token)
            self._cells |= cells
        elif not op.refused:
            self._unknown.add(keys[0])
        if keys[0] in self._unknown or not self._value(EVERYONE, key):
            self._people = [other for other in self._people if other != keys[0]]
        read(floor=self.saved[0])
        self.client.token = self.saved[1]

    def _value(self, kind: str, key: str) -> Any:
        cell = kind, key
        return self._cells.get(cell, crowd.first_value(cell))

    def _dn(self, key: str) -> str:
        unit = self._value("name", self._value("unit", key))
        return crowd.person(self._value("name", key), unit)

    def _toggle(self, key: str, group: str, _: int) -> Change:
        inside = self._value(group, key)
        value = key if group == UNIX else self._dn(key)
        how = ldap.MOD_DELETE if inside else ldap.MOD_ADD
        edit = [(how, GROUPS[group][1], value.encode())]
        dn = f"cn={self._value('name', group)},{ROOT}"
        keys = [key, group, self._value("unit", key)]
        return keys, {(group, key): not inside}, lambda l, c: l.modify_ext(dn, edit, c)

    def _move(self, key: str, _: str, number: int) -> Change:
        old = self._value("unit", key)
        unit = self.random.choice([old, f"w{self.random.randrange(crowd.UNITS)}"])
        dn, name = self._dn(key), f"{key}-{number}"
        parent = f"ou={self._value('name', unit)},{ROOT}"
        cells = {("name", key): name, ("unit", key): unit}
        send: Send = lambda l, c: l.rename(dn, f"uid={name}", parent, 1, c)
        return [key, old, unit], cells, send

    def _delete(self, key: str, *_: object) -> Change:
        cells = {(g, key): False for g in [EVERYONE, *GROUPS] if g != UNIX}
        dn = self._dn(key)
        return [key, self._value("unit", key)], cells, lambda l, c: l.delete_ext(dn, c)

    def _rename_unit(self, _: str, __: str, number: int) -> Change:
        unit = f"w{self.random.randrange(crowd.RENAMED_UNITS)}"
        return self._rename("ou", unit, number)

    def _rename_group(self, _: str, __: str, number: int) -> Change:
        return self._rename("cn", self.random.choice(crowd.RENAMED_GROUPS), number)

    def _rename(self, attribute: str, key: str, number: int) -> Change:
        dn, name = f"{attribute}={self._value('name', key)},{ROOT}", f"{key}-{number}"
        send: Send = lambda l, c: l.rename(dn, f"{attribute}={name}", None, 1, c)
        return [key], {("name", key): name}, send


class Watcher(Actor):
    def __init__(self, client: Client, urls: Urls, seed: str, writer: Shuffler) -> None:
        super().__init__(client, urls, seed, 0.1)
        self._writer, self._people = writer, sorted(crowd.RESTLESS)

    def step(self) -> None:
        if not self.settle_on_a_server(0.3):
            return
        floor, self.client.token = self._writer.saved
        draw = self.random.random()
        if draw > 0.8:
            return self._stare(floor)
        if draw < 0.03:
            read = self._find(floor, EVERYONE, self.random.choice(EVERYONE_FILTERS))
        elif draw < 0.06:
            group = self.random.choice(crowd.FIXED_GROUPS)
            read = self._find(floor, group, f"(memberOf=cn={group}-0,{ROOT})")
        elif draw < 0.4:
            read = read_group(self.client, floor, self.random.choice(list(GROUPS)))
        else:
            key = self._people[self.uneven(len(self._people))]
            read = read_person(self.client, floor, key)
        self.last = read()

    def _stare(self, floor: int) -> None:
        """Reads a change from both ends while it may be arriving."""
        key, group = self._writer.busy_with
        reads = [(read_person, key)] + [(read_group, group)] * (group in SMALL_GROUPS)
        for read, what in reads * 3:
            if not read(self.client, floor, what)().ok:
                break

    def _find(self, floor: int, group: str, query: str) -> Callable[..., Op]:
        digest = lambda found: {"lists": [crowd.listing(group, found)]}
        return _read(self.client, floor, query, ["1.1"], digest)
