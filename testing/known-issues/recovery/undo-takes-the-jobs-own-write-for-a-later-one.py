"""No fault. A job adds Eve to a group. It then deletes and adds her in one modify. The
operator undoes the job. (Control: it leaves out that modify.)

Expected (docs/history.md): Eve leaves the group, since nobody else has written.

Today: the undo exits 0 with "kept a later change of the member", and she stays.

Cause: ValueUndo.versionIfDue takes a link whose version is above that of the author's last
event for someone else's. This write stamps the link anew and changes no value, so it
probably leaves no event for the group. That was not traced.
"""

from kit.base import FAULT, MOD, Lab, case, check, group, person, team, user
from kit.known import SWAP
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main() -> str:
    eve, admins = user("eve"), group("admins")
    entries = [person("eve"), person("bob"), team("admins", user("bob"))]
    with Lab(2, entries=[*JOB_ENTRIES, *entries], **SMALL) as lab:
        sync, since = job(lab), now()
        sync.must(MOD(admins, "add", "member", eve))
        if FAULT:
            sync.must(SWAP(admins, "member", eve, eve))
        code, _ = undo(lab, since)
        stays = eve in lab.admin().get(admins, "member")["member"]
        check(not stays, "Eve stays a member")
        return f"exit {code}; Eve is a member: {stays}"
