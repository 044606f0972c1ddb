"""One membership of an ordinary group is given an end, which is then deleted again. The
directory is exported with --no-config, and loaded with slapadd as docs/migrating.md
says. (Control: no end is ever set.)

Expected: the export loads.

Today: slapadd stops at the group: "invalid structural object class chain
(groupOfNames/organizationalRole)". A group keeps the class for good.

Cause: OpenLdapForms.classes turns each of Ratchet's classes into organizationalRole and
extensibleObject. ratchetTimedGroup is auxiliary, so the group gets two structural
classes.
"""

import re

from kit.base import (
    FAULT,
    MOD,
    Refused,
    SET,
    case,
    check,
    group,
    person,
    problems,
    team,
    user,
)
from kit.connectors import Slapd
from kit.signin import Tiny, exported, moment


@case
def main():
    locums = group("locums")
    with Tiny(
        entries=[person("ann"), person("bob"), team("locums", user("ann"), user("bob"))]
    ) as lab:
        lab.admin().save(
            [
                MOD(
                    locums, "add", "ratchetMemberEnd", f"{moment(86400)} {user('ann')}"
                ),
                SET(locums, ratchetMemberEnd=[]),
            ]
            * FAULT,
            window=1,
        )
        lab.settle()
        file = exported(lab, "--no-config")
    file.write_text(re.sub(r"(?m)^objectSid:.*\n", "", file.read_text()))
    try:
        Slapd(file, quick=False)
    except Refused as why:
        check(False, str(why).strip())
    return "slapadd " + ("refuses" if problems else "loads") + " the export"
