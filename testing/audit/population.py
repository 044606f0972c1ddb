"""The entries that a run starts with."""

import base64
import hashlib
import time
from collections.abc import Iterable
from pathlib import Path

import ldif

from record import Entry, Op, Recorder

BASE = "dc=fernwood,dc=example"
ADMIN = f"cn=admin,{BASE}"
PEOPLE = f"ou=people,{BASE}"
MARKERS, INTAKE, CROWD = "markers", "intake", "crowd"
DESKS, LOGINS, ACCOUNTS, STAFF, GROUPS, WARDS = 40, 12, 300, 800, 300, 150
KINDS = {"shift": "memberUid", "team": "member", "box": "mail"}
# So that the smallest cache cannot hold every entry.
ROOMS = 5000
FIRST = "first"
COUNTER, COUNT = "counter", "shadowFlag"
# Accounts that end this many seconds after the run begins.
ENDS = {"ended": -3600, "staying": 86_400}


def person(uid: str) -> str:
    return f"uid={uid},{PEOPLE}"


def group(name: str) -> str:
    return f"cn={name},ou=groups,{BASE}"


def ward(name: str) -> str:
    return f"ou={name},{BASE}"


def member_attribute(name: str) -> str:
    """A box is no group, but its `mail` values are added and deleted in the same way."""
    return KINDS.get(name.rstrip("0123456789"), "memberUid")


def rooms() -> dict[str, Entry]:
    def sign(n: int) -> str:
        return hashlib.sha1(str(n).encode()).hexdigest()

    return {f"cn=room{n},{PEOPLE}": {"roomNumber": [sign(n)]} for n in range(ROOMS)}


def hashed(password: str) -> str:
    digest = hashlib.sha1(password.encode() + b"salt").digest()
    return "{SSHA}" + base64.b64encode(digest + b"salt").decode()


def encoded(entry: Entry) -> dict[str, list[bytes]]:
    return {name: [v.encode() for v in values] for name, values in entry.items()}


def plain(uid: str) -> Entry:
    return {"objectClass": ["inetOrgPerson"], "uid": [uid], "cn": ["Zoë"], "sn": ["Ng"]}


def account(key: str, uid: str) -> Entry:
    """`employeeNumber` holds the key, which follows an entry through renames."""
    return plain(uid) | {
        "objectClass": ["inetOrgPerson", "posixAccount"],
        "employeeNumber": [key],
        "gidNumber": ["100"],
        "homeDirectory": [f"/home/{key}"],
        "userPassword": [hashed(key)],
    }


def write(path: Path, recorder: Recorder, more: Iterable[tuple[str, Entry]]) -> None:
    """Writes the LDIF, and records its content as writes saved before the run."""

    def saved(kind: str, key: str, value: str) -> None:
        recorder.write(Op(kind, key, value, -10.0, -10.0, 0))

    with path.open("w") as file:
        writer = ldif.LDIFWriter(file)

        def put(dn: str, entry: Entry) -> None:
            writer.unparse(dn, encoded(entry))

        put(BASE, {"objectClass": ["domain"], "dc": ["fernwood"]})
        for name in ("people", "groups", INTAKE, CROWD):
            put(ward(name), {"objectClass": ["organizationalUnit"], "ou": [name]})
        for uid in ["ballast"] + [f"u{n}" for n in range(STAFF)]:
            put(person(uid), plain(uid) | {"userPassword": [hashed(uid)]})
        for key in (f"desk{n}" for n in range(DESKS)):
            put(person(key), plain(key) | {"description": [FIRST], "title": [FIRST]})
            saved("set", key, FIRST)
        for key in (f"login{n}" for n in range(LOGINS)):
            put(person(key), plain(key) | {"userPassword": [hashed(FIRST)]})
            saved("password", key, FIRST)
        for uid, seconds in ENDS.items():
            end = time.strftime("%Y%m%d%H%M%SZ", time.gmtime(recorder.began + seconds))
            secret = {"userPassword": [hashed(uid)], "pwdEndTime": [end]}
            put(person(uid), plain(uid) | secret)
        classes = ["inetOrgPerson", "shadowAccount"]
        put(person(COUNTER), plain(COUNTER) | {"objectClass": classes, COUNT: ["0"]})
        put(person("dated"), plain("dated"))
        for n in range(ACCOUNTS):
            key = f"old{n}"
            put(person(key), account(key, key) | {"uidNumber": [str(5000 + n)]})
            saved("add", key, key)
        for key in (f"ward{n}" for n in range(WARDS)):
            classes = ["organizationalUnit", "extensibleObject"]
            entry = {"objectClass": classes, "ou": [key], "employeeNumber": [key]}
            put(ward(key), entry)
            saved("add", key, key)
        for n, key in enumerate([MARKERS] + [f"shift{n}" for n in range(GROUPS)]):
            entry = {"objectClass": ["posixGroup"], "cn": [key], "memberUid": ["u0"]}
            put(group(key), entry | {"gidNumber": [str(2000 + n)]})
            saved("join", key, "u0")
        for key in (f"team{n}" for n in range(GROUPS)):
            entry = {"objectClass": ["groupOfNames"], "cn": [key]}
            put(group(key), entry | {"member": [person("u0")]})
            saved("join", key, "u0")
        for key in (f"box{n}" for n in range(GROUPS)):
            put(group(key), plain(key) | {"cn": [key], "mail": ["u0"]})
            saved("join", key, "u0")
        for n, (dn, entry) in enumerate(rooms().items()):
            put(dn, {"objectClass": ["room"], "cn": [f"room{n}"]} | entry)
        for dn, entry in more:
            put(dn, entry)
