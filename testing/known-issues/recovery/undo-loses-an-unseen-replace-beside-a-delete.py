"""During a cut, one site replaces Ann's address. The other site then deletes the old address, and a
job there replaces the attribute. After the heal the job is undone. (Control: nobody deletes it.)

Expected: without the job she would have the new address, so it returns. docs/history.md excepts
this: "if two earlier changes of an attribute had not seen each other, the values that the author
found return".

Today: the undo exits 0, and Ann has no address.

Cause: FoundValues.follow forgets a replace once an edit is its rival, though that edit only deletes
what the replace took out too.
"""

import time

from kit.base import FAULT, MOD, SET, case, check, person, user
from kit.recovery import JOB, JOB_ENTRIES, job, now, undo
from kit.signin import Tiny


@case
def main() -> str:
    ann, old, new = user("ann"), "ann@fernwood.example", "lee@fernwood.example"
    with Tiny(4, sites=2, entries=[*JOB_ENTRIES, person("ann", mail=old)]) as lab:
        job(lab)
        lab.settle()
        north, south = lab.split()
        south.must(SET(ann, mail=new))
        time.sleep(1)
        if FAULT:
            north.must(MOD(ann, "delete", "mail", old))
        time.sleep(1)
        since = now()
        lab.client("s0", JOB, "pw").must(SET(ann, mail="wrong@fernwood.example"))
        lab("heal")
        lab.settle()
        code, _ = undo(lab, since, "--server", "s0")
        after = lab.settle()[ann].get("mail")
        check(after == [new], "a saved value is lost")
    return f"undo exits {code}, Ann has {after}"
