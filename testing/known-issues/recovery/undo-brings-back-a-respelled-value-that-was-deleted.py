"""Ann has two mail addresses. During a cut, one site replaces them, with the second in capitals.
Later the other site deletes the second, and after the heal it is gone. A job then replaces the one
that is left, and the operator undoes the job. (Control: the first site writes nothing.)

Expected (docs/history.md): the undo puts back the earlier values, and no others.

Today: it exits 0, and the deleted address is back, in capitals.

Cause: the entry still stores that spelling, and hides it when read. OldValues records the stored
values as those that the job found.
"""

import time

from kit.base import FAULT, MOD, SET, case, check, person, user
from kit.recovery import JOB_ENTRIES, job, now, undo
from kit.signin import Tiny


@case
def main() -> str:
    ann, mails = user("ann"), ["ann@fernwood.example", "lee@fernwood.example"]
    with Tiny(4, sites=2, entries=[*JOB_ENTRIES, person("ann", mail=mails)]) as lab:
        north, south = lab.split()
        if FAULT:
            north.must(SET(ann, mail=[mails[0], mails[1].upper()]))
        time.sleep(1)
        south.must(MOD(ann, "delete", "mail", mails[1]))
        lab("heal")
        before = lab.settle()[ann]["mail"]
        author, since = job(lab), now()
        author.must(SET(ann, mail="wrong@fernwood.example"))
        code, _ = undo(lab, since, "--server", "s0")
        after = lab.settle()[ann]["mail"]
        check(after == before, "the undo put back what another had deleted")
    return f"undo exits {code}. She had {len(before)} addresses, and has {len(after)}"
