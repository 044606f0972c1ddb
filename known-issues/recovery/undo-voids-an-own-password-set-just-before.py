"""No fault. Ann gets a new password. Three seconds later a job adds a second
one, and an administrator deletes that by hand. The operator undoes the job. (Control:
Ann's password is the imported one.)

Expected: her own password stays. Today: it is voided.

Cause: OthersPasswords takes every password dated up to HASHING_MILLIS before the
author's write for the author's.
"""

import time

from kit.base import FAULT, Lab, MOD, SET, case, check, person, ssha, user
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main():
    with Lab(2, entries=[*JOB_ENTRIES, person("ann")], **SMALL) as lab:
        admin, sync, ann = lab.admin(), job(lab), user("ann")
        own = "own-password" if FAULT else "pw"
        FAULT and admin.must(SET(ann, userPassword=ssha(own)))
        time.sleep(3)
        since = now()
        sync.must(MOD(ann, "add", "userPassword", ssha("jobs")))
        time.sleep(2)
        admin.must(MOD(ann, "delete", "userPassword", ssha("jobs")))
        result, _ = undo(lab, since)
        check(
            (bind := lab.signs_in("s0", ann, own)) == 0,
            "a password that the job never set is void",
        )
        return f"exit {result}; her sign-in gets {bind}"
