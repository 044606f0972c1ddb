"""What `ou=intake` must hold after a list of saved changes, and what a search finds.

One client makes all of those changes, so their order is known and no conflict rule
applies. Keys never change: `p` names a person, `g` a group and `w` a unit.
"""

from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from typing import Any

import population as people
from record import Entry, Op

ROOT = people.ward(people.INTAKE)
KEY = "departmentNumber"
IN_CHAIN = "memberOf:1.2.840.113556.1.4.1941:"
SHOWN = ["uid", "cn", "mail", "street", "member", "memberOf"]
# Answers to a repeated request which say that its first sending took effect.
ALREADY_DONE = (16, 20, 32, 68)

Terms = list[list[str]]  # Attributes with patterns. All must hold; `!` negates one.


def took_effect(op: Op) -> bool:
    return op.ok or ("again" in op.seen and op.code in ALREADY_DONE)


def as_filter(terms: Terms) -> str:
    parts = (f"(!({a[1:]}={v}))" if a[0] == "!" else f"({a}={v})" for a, v in terms)
    return f"(&{''.join(parts)})"


def row(dn: str, entry: Entry, attributes: list[str]) -> str:
    return " ".join([dn, *("|".join(sorted(entry.get(a, []))) for a in attributes)])


@dataclass
class Roster:
    fields: dict[str, dict[str, Any]] = field(default_factory=dict)
    members: dict[str, set[str]] = field(default_factory=dict)
    _entries: dict[str, Entry] | None = None

    def apply(self, op: Op) -> None:
        self._entries = None
        change = op.seen["change"]
        match op.value:
            case "add" | "modify" | "move":
                self.fields.setdefault(op.key, {}).update(change)
                if op.key[0] == "g":
                    self.members.setdefault(op.key, set())
            case "delete":
                del self.fields[op.key]
                for keys in self.members.values():
                    keys.discard(op.key)
            case "join":
                self.members[op.key].add(change["member"])
            case "leave":
                self.members[op.key].discard(change["member"])

    def keys(self, kind: str) -> list[str]:
        return [key for key in self.fields if key[0] == kind]

    def dn(self, key: str, fields: dict[str, Any] | None = None) -> str:
        fields = fields or self.fields[key]
        if key[0] == "p":
            return f"uid={fields['uid']},{self.dn(fields['unit'])}"
        return f"ou={fields['ou']},{ROOT}" if key[0] == "w" else f"cn={key},{ROOT}"

    def find(self, base: str, terms: Terms, attributes: list[str]) -> list[str]:
        def holds(entry: Entry, name: str, pattern: str) -> bool:
            values = entry.get(name.removeprefix("!"), [])
            return any(fnmatchcase(v, pattern) for v in values) != (name[0] == "!")

        return sorted(
            row(dn, entry, attributes)
            for dn, entry in self._render().items()
            if dn.endswith(base) and all(holds(entry, *term) for term in terms)
        )

    def _render(self) -> dict[str, Entry]:
        """People and groups. Units have none of the attributes that searches ask for."""
        if self._entries is None:
            dns = {key: self.dn(key) for key in self.fields if key[0] != "w"}
            made = {
                key: {name: [value] for name, value in self.fields[key].items()}
                for key in dns
            }
            for group, keys in self.members.items():
                made[group]["member"] = [
                    people.person("u0"),
                    *map(dns.__getitem__, keys),
                ]
                for key in keys:
                    made[key].setdefault("memberOf", []).append(dns[group])
                for key in self._below(group):
                    made[key].setdefault(IN_CHAIN, []).append(dns[group])
            self._entries = {dns[key]: entry for key, entry in made.items()}
        return self._entries

    def _below(self, group: str) -> set[str]:
        keys = self.members.get(group, set())
        return keys.union(*map(self._below, keys & self.members.keys()))
