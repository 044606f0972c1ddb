"""Under 0.5.0, after a backup, an Active Directory client writes userAccountControl 514 to
ann and bob, and a past accountExpires to cat. The upgrade makes those writes bar all
three. Then the operator recovers ann's entry from the backup; and a job enables bob and
cat, and the operator undoes the job. In the control the three are barred after the
upgrade. This needs a built checkout of 0.5.0.

Expected: all three stay barred. recover leaves locks alone, and undo bars again those
whom the author enabled.

Today: both commands exit 0, undo with no word of bob or cat, and all three sign in.

Cause: StoredCopies.mend derives the bar at each read, and nothing stores it.
BackupPolicy.overwrites replaces the userAccountControl that it rests on, and the
history records that the job replaced no nsAccountLock or pwdEndTime with none.
"""

import os
import re

from kit.base import FAULT, Lab, SET, Stop, case, check, person, until, user
from kit.recovery import JOB_ENTRIES, SMALL, backup, job, now, recover, undo

NEW, OLD = os.getcwd(), os.path.abspath(
    "target/releases/6a917e871b0a482df229ed1b68e417da12d763b9"
)
LOOSE = ["inetOrgPerson", "extensibleObject"]


@case
def main():
    if not os.path.exists(OLD + "/ratchet"):
        raise Stop("this needs a built checkout of 0.5.0")
    ann, bob, cat = everyone = [user(uid) for uid in ("ann", "bob", "cat")]
    bars = [
        SET(ann, userAccountControl="514"),
        SET(bob, userAccountControl="514"),
        SET(cat, accountExpires="130000000000000000"),
    ]
    os.chdir(OLD)
    with Lab(
        2,
        entries=[
            *JOB_ENTRIES,
            *(
                person(
                    uid, objectClass=LOOSE, userAccountControl="512", accountExpires="0"
                )
                for uid in ("ann", "bob", "cat")
            ),
        ],
        **SMALL,
    ) as lab:
        file = backup(lab)
        lab.admin().save(bars if FAULT else [])
        lab("stop", *lab.ports)
        os.chdir(NEW)
        lab("start", *lab.ports)
        lab.admin().save([] if FAULT else bars)
        if not until(lambda: re.search("uses format [4-9]", lab.log("s0"))) or any(
            lab.signs_in("s0", dn) != 49 for dn in everyone
        ):
            raise Stop("they are not barred after the upgrade")
        recover(lab, file, ann)
        sync, since = job(lab), now()
        sync.save([SET(bob, nsAccountLock=[]), SET(cat, accountExpires="0")])
        undo(lab, since)
        check(
            not (
                admitted := [dn[4:7] for dn in everyone if lab.signs_in("s0", dn) == 0]
            ),
            "barred accounts sign in",
        )
        return f"{len(admitted)} of 3 barred accounts sign in {admitted}"
