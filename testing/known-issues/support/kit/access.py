"""What the cases about roles, read rules and passwords share."""

from kit.base import BASE, person


def ou(name, parent=BASE):
    return f"ou={name},{parent}", {"objectClass": "organizationalUnit", "ou": name}


def account(uid, parent, **more):
    return f"uid={uid},{parent}", person(uid, **more)[1]


def read_rule(name, **values):
    return f"cn={name},cn=config", {"objectClass": "ratchetReadRule", **values}
