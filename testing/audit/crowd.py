"""The people and large groups of `ou=crowd`, and a short form for lists of them.

A name is a key and a version, such as `c13-2`, so a DN says which writes made it. Only
the *restless* people are renamed, moved, deleted, or change groups. The others are in a
list as one digest.
"""

import hashlib
from collections.abc import Iterable, Iterator
from functools import cache
from typing import Any

import population as people
from record import Entry

ROOT = people.ward(people.CROWD)
SIZE, UNITS, RENAMED_UNITS = 12_000, 30, 10
RESTLESS = frozenset(f"c{n}" for n in range(0, SIZE, 13))
EVERYONE, UNIX = "everyone", "unix"
# Each group's class and attribute. It starts with every Nth person.
GROUPS = {
    "all": ("groupOfNames", "member", 1),
    "half": ("groupOfUniqueNames", "uniqueMember", 2),
    "tenth": ("groupOfNames", "member", 10),
    "few": ("groupOfNames", "member", 100),
    UNIX: ("posixGroup", "memberUid", 3),
}
FIXED_GROUPS, RENAMED_GROUPS = ("all", "half"), ("tenth", "few")

# A cell is ("name", key), ("unit", person) or (group, person).
Cell = tuple[str, str]


def key_of(name: str) -> str:
    return name.split("-")[0]


def first_unit(number: int) -> str:
    return f"w{number % UNITS}"


def person(name: str, unit_name: str) -> str:
    return f"uid={name},ou={unit_name},{ROOT}"


def first_dn(number: int) -> str:
    return person(f"c{number}-0", f"{first_unit(number)}-0")


def first_value(cell: Cell) -> str | bool:
    kind, key = cell
    if kind == "name":
        return f"{key}-0"
    number = int(key[1:])
    if kind == "unit":
        return first_unit(number)
    return kind == EVERYONE or number % GROUPS[kind][2] == 0


def first_members(group: str) -> list[str]:
    numbers = range(0, SIZE, 1 if group == EVERYONE else GROUPS[group][2])
    return [f"c{n}" if group == UNIX else first_dn(n) for n in numbers]


def entries() -> Iterator[tuple[str, Entry]]:
    for name in (f"w{n}-0" for n in range(UNITS)):
        yield f"ou={name},{ROOT}", {"objectClass": ["organizationalUnit"], "ou": [name]}
    for n in range(SIZE):
        yield first_dn(n), people.plain(f"c{n}-0") | {"pager": ["1"]}
    for key, (kind, attribute, _) in GROUPS.items():
        entry = {"objectClass": [kind], "cn": [f"{key}-0"]}
        entry |= {"gidNumber": ["1999"]} if key == UNIX else {}
        yield f"cn={key}-0,{ROOT}", entry | {attribute: first_members(key)}


def short(value: str) -> str:
    """`c13-2,w4-0` for a person's DN, and `all-0` for a group's."""
    return value.removesuffix(f",{ROOT}").split("=", 1)[-1].replace(",ou=", ",")


def listing(group: str, values: Iterable[str]) -> dict[str, Any]:
    restless, steady, units = [], [], set()
    for value in map(short, values):
        name, _, unit = value.partition(",")
        if key_of(name) in RESTLESS:
            restless.append(value)
        else:
            steady.append(f"{name},{key_of(unit)}")
            units.add(unit)
    digest = hashlib.sha1(" ".join(sorted(steady)).encode()).hexdigest()[:12]
    return {
        "group": group,
        "restless": restless,
        "steady": f"{len(steady)} people, {digest}",
        "units": sorted(units - {""}),
    }


@cache
def steady(group: str) -> str:
    return listing(group, first_members(group))["steady"]
