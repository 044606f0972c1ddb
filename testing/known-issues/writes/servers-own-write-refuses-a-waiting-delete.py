"""No fault, and only one client. It ends a membership, and then pipelines 60 new passwords,
a read, and the delete of that group. The end comes while the delete waits. (Control: the
end is an hour away.)

Promise (ldap.md): a waiting write is refused if "a newer write overtakes it". Nobody else
writes here.

Today: the delete gets unavailable (52), and the group stays.

Cause: WriteDates.Newer.anyIn counts every stamp in the entry's record. That includes the
receipt which a server saves by itself in ratchetMemberEnd once an end has come.
"""

from kit.base import DELETE, FAULT, MOD, READ, SET, case, check, group, person, team
from kit.base import user
from kit.core import tiny_lab
from kit.signin import moment

BOB, SLOW, WARD = user("bob"), user("slow"), group("ward")


@case
def main() -> str:
    entries = [person("bob"), person("slow"), team("ward", BOB, SLOW)]
    with tiny_lab(3, entries=entries) as lab:
        job = lab.admin()
        end = f"{moment(2 if FAULT else 3600)} {BOB}"
        job.must(MOD(WARD, "add", "ratchetMemberEnd", end))
        for n in range(60):
            job.send(SET(SLOW, userPassword=f"long-password-{n}"))
        job.send(READ(SLOW, "title"))
        code = job.wait(job.send(DELETE(WARD))).code
    check(code == 0, "a delete was refused though nobody else wrote")
    return f"the delete got {code}"
