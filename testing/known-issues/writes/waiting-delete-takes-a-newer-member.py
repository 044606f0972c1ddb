"""No fault. A job pipelines 40 new passwords, a read, and then the delete of a group. While
that waits, an administrator on another connection adds a member to the group. That is saved.

Promise (ldap.md): a server refuses a write with unavailable (52) if "a newer write
overtakes it while it waits in any server, as behind its connection's earlier requests".

Today: the delete is made, and takes the new membership with it. In the control, the
administrator edits the group's description, and the delete is refused.

Cause: WriteDates.Newer.anyIn reads the stamps in the group's record, and a membership is
stored in its member's.
"""

import time

from kit.base import DELETE, FAULT, MOD, READ, SET, Stop, case, check, group, person
from kit.base import team, user
from kit.core import tiny_lab

BOB, SLOW, WARD = user("bob"), user("slow"), group("ward")


@case
def main() -> str:
    entries = [person("bob"), person("slow"), team("ward", SLOW)]
    with tiny_lab(3, entries=entries) as lab:
        job, admin = lab.admin("s0"), lab.admin("s0")
        for n in range(40):
            job.send(SET(SLOW, userPassword=f"long-password-{n}"))
        job.send(READ(SLOW, "title"))
        old = job.send(DELETE(WARD))
        witness = job.send(SET(SLOW, title="old"))
        time.sleep(0.4)
        admin.must(
            MOD(WARD, "add", "member", BOB) if FAULT else SET(WARD, description="kept")
        )
        admin.must(SET(SLOW, title="new"))
        code = job.wait(old).code
        if job.wait(witness).code != 52:
            raise Stop("the job's writes did not wait")
    check(code == 52, "a delete that had waited took a newer membership with it")
    return f"the delete got {code}"
