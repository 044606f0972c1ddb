"""Units, swaps and heals, for the scripts on cuts."""


import ldap

from kit.base import BASE, READ, Stop, encoded, person
from kit.sites import steady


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
