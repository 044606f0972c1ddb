"""No fault. A job pipelines 40 new passwords, a read, and then a new end for bob's
membership. While that waits, an administrator on another connection deletes the group's
ends, so that bob stays for good. That is saved.

Promise (ldap.md): a server refuses a write with unavailable (52) if "a newer write
overtakes it while it waits in any server, as behind its connection's earlier requests".

Today: the job's write is made, so the membership will end. In the control, the
administrator sets another end, and the job's write is refused.

Cause: WriteDates.Newer.anyValueUnder looks only at the values that the old write edits.
The end that the newer write removed is another value, though it is the same member's.
"""

import time

from kit.base import FAULT, MOD, READ, SET, Stop, case, check, group, person, team, user
from kit.core import tiny_lab

BOB, SLOW, WARD, END = user("bob"), user("slow"), group("ward"), "ratchetMemberEnd"


def end(year: int) -> str:
    return f"{year}0101000000Z {BOB}"


@case
def main() -> str:
    entries = [person("bob"), person("slow"), team("ward", BOB, SLOW)]
    with tiny_lab(3, entries=entries) as lab:
        job, admin = lab.admin("s0"), lab.admin("s0")
        admin.must(MOD(WARD, "add", END, end(2090)))
        for n in range(40):
            job.send(SET(SLOW, userPassword=f"long-password-{n}"))
        job.send(READ(SLOW, "title"))
        old = job.send(MOD(WARD, "add", END, end(2091)))
        witness = job.send(SET(SLOW, title="old"))
        time.sleep(0.4)
        admin.must(
            MOD(WARD, "delete", END, []) if FAULT else MOD(WARD, "add", END, end(2092))
        )
        admin.must(SET(SLOW, title="new"))
        code = job.wait(old).code
        if job.wait(witness).code != 52:
            raise Stop("the job's writes did not wait")
        ends = admin.get(WARD, END).get(END.lower(), [])
    check(code == 52, "an end that had waited undid a newer removal of the end")
    return f"the job's write got {code}, and the ends are {ends}"
