"""A read rule hides ou=confidential from the help desk. Ann is put into a group there, and
gets a manager there. The help desk's page leaves both out of her history. The unit is
then deleted. (Control: it stays.)

Expected: the history still names neither. While its entry is deleted, a scope goes on
hiding the name.

Today: it shows memberOf: cn=addiction-programme,ou=confidential,... and the manager's
DN.

Cause: HiddenNames.hides judges a name without an entry by the nearest live entry above
it, which is outside the deleted scope. DeskView.seen gives it the names of deleted
entries.
"""

import json
import re
import time

from ldap.controls import RequestControl

from kit.access import account, ou, read_rule
from kit.base import (
    ADD,
    DELETE,
    FAULT,
    MOD,
    SET,
    Stop,
    case,
    check,
    person,
    role,
    until,
    user,
)
from kit.signin import Desk, Tiny


@case
def main():
    ann, unit = user("ann"), ou("confidential")
    programme = f"cn=addiction-programme,{unit[0]}", {
        "objectClass": "groupOfNames",
        "cn": "addiction-programme",
        "member": user("hr"),
    }
    with Tiny(
        entries=[
            person("ann"),
            person("desk"),
            person("hr"),
            unit,
            programme,
            therapist := account("therapist", unit[0]),
        ]
    ) as lab:
        admin = lab.admin()
        admin.save(
            [
                ADD(role("help-desk", user("desk"))),
                ADD(read_rule("confidential", ratchetScope=unit[0], member=user("hr"))),
                MOD(programme[0], "add", "member", ann),
                SET(ann, manager=therapist[0]),
                SET(ann, title="nurse"),
            ],
            window=1,
        )
        desk = Desk(lab, user("desk"))
        history = lambda: json.dumps(desk.history(ann))
        if not until(lambda: "nurse" in history(), 20) or "confidential" in history():
            raise Stop("the history is missing, or shows the names to begin with")
        if FAULT:
            admin.must(DELETE(unit[0]), RequestControl("1.2.840.113556.1.4.805", True))
        time.sleep(1)
        shown = re.findall(r'"([^"]*ou=confidential[^"]*)"', history())
        check(not shown, f"the history names {shown}")
    return f"the help desk sees {len(shown)} hidden names"
