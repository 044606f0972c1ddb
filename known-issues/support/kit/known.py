"""What the cases for the list of known bugs share."""

import os
from pathlib import Path

import ldap

from kit.base import BASE, READ, Stop, encoded, person
from kit.sites import address, steady


def unit(name, parent=BASE):
    return f"ou={name},{parent}", {"objectClass": "organizationalUnit", "ou": name}


def below(parent, uid, **more):
    return f"uid={uid},{parent}", person(uid, **more)[1]


def SWAP(dn, name, old, new):
    return (
        "modify_ext",
        dn,
        [(ldap.MOD_DELETE, name, encoded(old)), (ldap.MOD_ADD, name, encoded(new))],
    )


def values(client, dn, name):
    """The values, or None if the entry is not there."""
    reply = client.answer(READ(dn, name))
    if reply.code not in (0, 32):
        raise Stop(f"a read of {dn} got result {reply.code}")
    return reply.entries[0][1].get(name.lower(), []) if reply.entries else None


def heal(lab):
    """Ends the cut, and returns the entries once all servers agree."""
    lab("heal")
    steady(lab)
    return lab.settle()


def start_with_clock(lab, name, offset):
    """Starts a stopped server on a wall clock that is so many seconds off. Needs Debian's package faketime."""
    if not (
        library := next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    ):
        raise Stop("this needs Debian's package faketime")
    settings = {
        "LD_PRELOAD": str(library),
        "FAKETIME": f"{offset:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }
    os.environ.update(settings)
    try:
        lab("start", name)
    finally:
        for key in settings:
            del os.environ[key]


def split_now(lab, *sides):
    """As `lab partition`, without the time that a command takes to start. Servers that no side names are one more side."""
    sides = [
        *sides,
        [name for name in lab.ports if not any(name in side for side in sides)],
    ]
    for side in sides:
        for name in side:
            (new := lab.dir / name / "blocked-peers.new").write_text(
                "".join(
                    address(lab, other) + "\n"
                    for other in lab.ports
                    if other not in side
                )
            )
            new.replace(lab.dir / name / "blocked-peers")
