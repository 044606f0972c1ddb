"""While `follow` runs, 389-ds gets a unit with an aci that denies all reading, and an
entry in it. (Control: they are there before the import.)

Expected: an ordinary account finds nothing there, as in 389-ds and as after an import;
or at least `follow` does not say "In step".

Today: every account reads the entry, and `follow` says "In step" and nothing else. The
same holds for an aci that is newer than a days-old export.

Cause: LiveImport gives OldAci an ImportedReadRules and a Findings that nobody reads,
and Bookkeeping drops the aci.
"""

import time

from kit.base import (
    ADD,
    BASE,
    Client,
    FAULT,
    Lab,
    SET,
    case,
    check,
    ldif,
    person,
    until,
    user,
)
from kit.specs import Ds389, follow

UNIT = f"ou=protected,{BASE}"


def hide(root):
    root.must(
        ADD(
            (
                UNIT,
                {
                    "objectClass": "organizationalUnit",
                    "aci": '(targetattr="*")(version 3.0; acl "no"; deny (read,search,compare) userdn = "ldap:///anyone";)',
                },
            )
        )
    )
    root.must(ADD((f"uid=vip,{UNIT}", person("vip", homePhone="555 0100")[1])))


@case
def main():
    with Ds389(ldif([person("ann"), person("tim")])) as old:
        root = old.root()
        root.must(
            SET(
                BASE,
                aci='(targetattr="*")(version 3.0; acl "all"; allow (read,search,compare) userdn = "ldap:///all";)',
            )
        )
        FAULT or hide(root)
        with Lab(
            2,
            file=old.export(),
            heap="384m",
            settings=["cache-size=32M", "fast-hashes=keep"],
        ) as lab, follow(lab, old) as command:
            FAULT and hide(root)
            admin = lab.admin()
            until(lambda: admin.find("(uid=vip)"), 15)
            time.sleep(3)
            ours, theirs = [
                Client(port, user("tim"), "pw").find("(homePhone=*)")
                for port in (lab.ports["s0"], old.port)
            ]
            check(
                ours == theirs or not command.in_step(),
                "a hidden entry shows, and follow says: " + command.last(),
            )
    return f"Tim finds {ours} in Ratchet, and {theirs} in 389-ds"
