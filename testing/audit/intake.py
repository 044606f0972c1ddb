"""A provisioning job: pipelined changes under `ou=intake`, and searches of the result.

Its backlog is long enough for a catch-up's bulk path, and its stale names and values
are what an index or a cache would get wrong.
"""

import itertools
import random
from typing import Any
from collections.abc import Callable, Iterator

import ldap

import population as people
from client import Client, Request
from roster import IN_CHAIN, KEY, ROOT, SHOWN, Roster, Terms, took_effect
from settle import Settler

PEOPLE, GROUPS, UNITS, WAVE = 3000, 30, 6, 250
SYLLABLES = "ka lo mi ne pu ra si to vu we xa yo ze bri cla dro".split()
# Each matches every person at all times, and they start from different indexes.
WALKS = ["(objectClass=inetOrgPerson)", "(uid=in*)", "(mail=*@intake.example)"]
CLOCKS = ["uSNChanged", "modifyTimestamp", "createTimestamp"]


class Intake:
    def __init__(self, settler: Settler, seed: int) -> None:
        self._settler, self._random = settler, random.Random(f"intake {seed}")
        self._roster, self._serial = Roster(), itertools.count()
        self._used: dict[str, list[str]] = {"uid": [], "cn": [], "mail": []}

    def work(self, server: str, waves: int) -> None:
        """Meanwhile a second connection reads a page of all people after each wave."""
        writer, reader = (self._settler.connected(server) for _ in range(2))
        if not self._roster.fields:
            self._save(writer, [self._add_unit() for _ in range(UNITS)])
            self._save(writer, [self._add_group(f"g{n}") for n in range(GROUPS)])
        pages: Iterator[bool] = iter([])
        for wave in range(waves):
            self._save(writer, self._staff_changes())
            self._save(writer, self._group_edits())
            if wave % 8 == 7:
                self._save(writer, [self._rename_unit()])
            if next(pages, None) is None:
                pages = reader.walk(ROOT, self._random.choice(WALKS), KEY)
        list(pages)
        writer.close()
        reader.close()

    def search(self, *servers: str, listing: bool = False) -> None:
        """Asks the same of each server. All must already show all of the intake."""
        queries: list[tuple[str, Terms, list[str]]] = [
            (base, terms, []) for base, terms in self._queries()
        ]
        queries += [(ROOT, [["cn", "*"]], SHOWN)] * listing
        for server in servers:
            left = list(queries)

            def ask(client: Client) -> bool:
                while left and client.search(*left[-1]).ok:
                    left.pop()
                return not left

            self._settler.until(server, "answer searches", ask)
            for attribute in CLOCKS if listing else []:
                for share in (self._random.random(), 0.99):
                    done = lambda client: client.changed(ROOT, attribute, share).ok
                    self._settler.until(server, "list what changed", done)

    def _queries(self) -> list[tuple[str, Terms]]:
        pick, roster = self._random.choice, self._roster
        someone: Callable[[], str] = lambda: roster.dn(pick(roster.keys("p")))
        group: Callable[[], str] = lambda: roster.dn(pick(roster.keys("g")))
        piece: Callable[[], str] = lambda: pick(SYLLABLES) + pick(SYLLABLES)
        found: list[Terms] = []
        for _ in range(3):
            for name, values in self._used.items():
                found += [[[name, pick(values)]], [[name, pick(values[-PEOPLE:])]]]
            found += [
                [["cn", f"*{piece()}*"]],
                [["cn", f"{piece()}*"]],
                [["uid", f"*{piece()}"]],
                [["mail", f"*{piece()}*"], ["cn", f"*{pick(SYLLABLES)}*"]],
                [["member", someone()]],
                [["memberOf", group()]],
                [["memberOf", group()], ["!cn", f"*{pick(SYLLABLES)}*"]],
            ]
        found += [[[IN_CHAIN, group()]], [["street", f"{piece()}*"]]]
        unit = roster.dn(pick(roster.keys("w")))
        return [(ROOT, terms) for terms in found] + [(unit, [["mail", "*"]])]

    def _save(self, writer: Client, requests: list[Request]) -> None:
        """Repeats what was refused for now, or may not have been saved."""

        def send(client: Client) -> bool:
            again = []
            for op, (_, _, seen, call) in zip(client.pipeline(requests), requests):
                if took_effect(op):
                    self._roster.apply(op)
                elif op.code in (None, 3):
                    again.append((op.key, op.value, seen | {"again": True}, call))
                elif op.code in (51, 52):
                    again.append((op.key, op.value, seen, call))
            requests[:] = again
            return not again

        if not (writer.ready() and send(writer)):
            self._settler.until(writer.server, "save the intake", send)
            writer.connect(writer.server, self._settler.url(writer.server))

    def _word(self) -> str:
        return "".join(self._random.choices(SYLLABLES, k=4))

    def _values(self, *names: str) -> dict[str, Any]:
        forms = {
            "uid": f"in{next(self._serial)}{self._word()}",
            "cn": f"{self._word()} {self._word()}",
            "mail": f"{self._word()}@intake.example",
            "street": self._word() * 30,
        }
        for name in self._used.keys() & names:
            self._used[name].append(forms[name])
        return {name: forms[name] for name in names}

    def _staff_changes(self) -> list[Request]:
        """Low keys change most. A person who is moved or deleted has no other change."""
        keys, requests = self._roster.keys("p"), []
        touched: dict[str, bool] = {}
        for _ in range(WAVE):
            draw = self._random.random()
            if not keys or draw < (0.5 if len(keys) < PEOPLE else 0.08):
                requests.append(self._add_person())
                continue
            key = keys[int(len(keys) * self._random.random() ** 3)]
            if draw < 0.8 and touched.setdefault(key, True):
                requests.append(self._modify(key))
            elif key not in touched:
                touched[key] = False
                requests.append((self._move if draw < 0.9 else self._delete)(key))
        return requests

    def _group_edits(self) -> list[Request]:
        """A group takes only later groups as members, so there is no cycle."""
        keys, edits = self._roster.keys("p"), {}
        for _ in range(WAVE // 4):
            number = int(GROUPS * self._random.random() ** 2)
            group, draw = f"g{number}", self._random.random()
            inside = self._roster.members[group]
            if draw < 0.4 and inside:
                key = self._random.choice(sorted(inside))
            elif draw < 0.42 and number + 1 < GROUPS:
                key = f"g{self._random.randrange(number + 1, GROUPS)}"
            else:
                key = self._random.choice(keys)
            edits[group, key] = self._edit(group, key, key in inside)
        return list(edits.values())

    def _add(self, key: str, change: dict[str, Any], **more: str) -> Request:
        dn = self._roster.dn(key, change)
        values = [(n, v.encode()) for n, v in (change | more).items() if n != "unit"]
        return key, "add", {"change": change}, lambda l: l.add_ext(dn, values)

    def _add_unit(self) -> Request:
        key = f"w{next(self._serial)}"
        return self._add(key, {"ou": key}, objectClass="organizationalUnit")

    def _add_group(self, key: str) -> Request:
        more = {"objectClass": "groupOfNames", "member": people.person("u0")}
        return self._add(key, {"cn": key}, **more)

    def _add_person(self) -> Request:
        key = f"p{next(self._serial)}"
        change = self._values("uid", "cn", "mail", "street")
        change["unit"] = self._random.choice(self._roster.keys("w"))
        return self._add(
            key, change, objectClass="inetOrgPerson", sn="Ng", **{KEY: key}
        )

    def _modify(self, key: str) -> Request:
        change = self._values("street", self._random.choice(["cn", "mail"]))
        dn = self._roster.dn(key)
        edits = [(ldap.MOD_REPLACE, n, v.encode()) for n, v in change.items()]
        return key, "modify", {"change": change}, lambda l: l.modify_ext(dn, edits)

    def _rename(self, key: str, change: dict[str, Any]) -> Request:
        old = self._roster.dn(key)
        name, parent = self._roster.dn(key, change).split(",", 1)
        return key, "move", {"change": change}, lambda l: l.rename(old, name, parent)

    def _move(self, key: str) -> Request:
        unit = self._random.choice(self._roster.keys("w"))
        return self._rename(key, self._values("uid") | {"unit": unit})

    def _rename_unit(self) -> Request:
        key = self._random.choice(self._roster.keys("w"))
        return self._rename(key, {"ou": f"unit{next(self._serial)}"})

    def _delete(self, key: str) -> Request:
        dn = self._roster.dn(key)
        return key, "delete", {"change": {}}, lambda l: l.delete_ext(dn)

    def _edit(self, group: str, key: str, leave: bool) -> Request:
        dn, how = self._roster.dn(group), ldap.MOD_DELETE if leave else ldap.MOD_ADD
        edit = [(how, "member", self._roster.dn(key).encode())]
        seen = {"change": {"member": key}}
        return (
            group,
            "leave" if leave else "join",
            seen,
            lambda l: l.modify_ext(dn, edit),
        )
