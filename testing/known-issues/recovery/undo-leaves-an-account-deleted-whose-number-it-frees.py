"""No fault. A job deletes Ann, and gives her uidNumber to Bob, who had none. The operator
undoes the job. (Control: Bob gets another number.)

Expected (docs/history.md): Bob loses the number, and Ann comes back.

Today: "not undeleted: uidNumber 7001 is taken", exit 1, although the same run takes the
number from Bob.

Cause: Subject.claim gives a claim only for an entry that has a number both now and without
the author, so the plan does not know that Bob gives his up.
"""

import ldap

from kit.base import DELETE, FAULT, READ, Lab, case, check, encoded, person, user
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main() -> str:
    unix = {"uidNumber": "7001", "gidNumber": "1", "homeDirectory": "/home"}
    ann = person("ann", objectClass=["inetOrgPerson", "posixAccount"], **unix)
    with Lab(2, entries=[*JOB_ENTRIES, ann, person("bob")], **SMALL) as lab:
        sync, since = job(lab), now()
        sync.must(DELETE(user("ann")))
        given = unix | {"objectClass": "posixAccount"}
        given["uidNumber"] = "7001" if FAULT else "7002"
        edits = [(ldap.MOD_ADD, name, encoded(value)) for name, value in given.items()]
        sync.must(("modify_ext", user("bob"), edits))
        code, _ = undo(lab, since)
        back = lab.admin().answer(READ(user("ann"))).code == 0
        check(back, "Ann stays deleted")
        again, _ = undo(lab, since)
        return f"exit {code}, Ann is back: {back}; a second run exits {again}"
