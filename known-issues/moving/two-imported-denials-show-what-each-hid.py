"""389-ds has two acis: one on the base denies homePhone to all but the group staff, and
one on ou=people denies it to all but the group hr. Only those in both groups read it.
Tim is only in hr. The directory is imported. (Control: only the first aci.)

Expected: as in 389-ds, Tim cannot read Ann's homePhone; or else the import stops.

Today: he reads it. The report says of both "hid what this aci hides".

Cause: OldAci.denial makes one read rule of each aci. In 389-ds every denial holds; of
read rules only the deepest counts, and one that admits is enough.
"""

from kit.base import (
    BASE,
    Client,
    FAULT,
    Lab,
    PEOPLE,
    SET,
    case,
    check,
    group,
    ldif,
    person,
    team,
    user,
)
from kit.specs import Ds389, SMALL


def denial(name):
    return f'(targetattr="homePhone")(version 3.0; acl "{name}"; deny (read,search,compare) groupdn != "ldap:///{group(name)}";)'


@case
def main():
    with Ds389(
        ldif(
            [
                person("ann", homePhone="555 0100"),
                person("tim"),
                team("staff", user("ann")),
                team("hr", user("ann"), user("tim")),
            ]
        )
    ) as old:
        root = old.root()
        root.must(
            SET(
                BASE,
                aci=[
                    '(targetattr="*")(version 3.0; acl "all"; allow (read,search,compare) userdn = "ldap:///all";)',
                    denial("staff"),
                ],
            )
        )
        if FAULT:
            root.must(SET(PEOPLE, aci=denial("hr")))
        with Lab(2, file=old.export(), **SMALL) as lab:
            print(
                *[line for line in lab.report.splitlines() if "aci" in line], sep="\n"
            )
            ours, theirs = [
                {
                    uid: Client(port, user(uid), "pw")
                    .get(user("ann"), "homePhone")
                    .get("homephone")
                    for uid in ("ann", "tim")
                }
                for port in (lab.ports["s0"], old.port)
            ]
            check(ours == theirs, "the import shows what an aci denied")
    return f"Ratchet shows {ours}, and 389-ds {theirs}"
