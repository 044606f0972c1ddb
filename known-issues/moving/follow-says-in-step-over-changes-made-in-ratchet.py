"""`follow` is in step with an OpenLDAP server. A client that has moved over too early
deletes Ann in Ratchet, and gives Bob another password there. The operator then switches
by step 5 of docs/cutover.md. (Control: the same writes are made before `follow`
starts.)

Expected: the changes are overwritten, or `follow` stops saying "In step".

Today: it says "In step" throughout, and overwrites nothing before its daily comparison.
After the switch Ann is missing and Bob's password is refused.

Cause: after its comparison, Follower looks only at entries that the old server's news
names. ClusterCopy.confirm checks that the cluster answers, and does not ask what others
have written there.

It needs Debian's slapd.
"""

import time

from kit.base import (
    DELETE,
    FAULT,
    Lab,
    SET,
    Stop,
    case,
    check,
    ldif,
    person,
    ssha,
    until,
    user,
)
from kit.connectors import Follow, Slapd
from kit.following import FOLLOWING, may_switch, wrong_sign_ins


@case
def main():
    with Slapd(ldif([person("ann"), person("bob")]), "overlay syncprov") as old, Lab(
        2, file=old.export(), **FOLLOWING
    ) as lab:
        writes = [DELETE(user("ann")), SET(user("bob"), userPassword=ssha("other"))]
        lab.admin().save(writes * (not FAULT))
        with Follow(lab, old) as command:
            if not until(command.in_step, 30):
                raise Stop("follow is not in step: " + command.last())
            lab.admin().save(writes * FAULT)
            time.sleep(30)
            if not may_switch(command, 60):
                return "follow does not say that it is in step"
            print(command.file.read_text())
        wrong = wrong_sign_ins(
            lab, old, [("ann", "pw"), ("bob", "pw"), ("bob", "other")]
        )
        check(not wrong, "after the switch " + ", ".join(wrong))
    return f"{len(wrong)} of 3 sign-ins differ from the old server's"
