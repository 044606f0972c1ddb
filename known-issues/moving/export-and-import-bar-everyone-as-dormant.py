"""A directory has accounts from 2020. Today the administrator sets ratchetMaxIdle to 90
days, which counts from now, so all go on signing in. The directory is exported, and a
new cluster is made from the file, as docs/operating.md advises after a break-in. In the
control the limit is set twice.

Expected: "Importing it gives the same directory", so everyone signs in there too.

Today: every account that has not signed in since the limit was set gets 49, until its
password is reset. The import reports nothing.

Cause: IdleLimit.since takes the time at which a limit was first set from the
attribute's version, which an export does not carry. ratchetIdleSince is written only
when a limit is changed.
"""

from kit.base import ADD, FAULT, Lab, SET, Stop, case, check, person, policy, temp
from kit.recovery import GENERAL, SMALL, must


@case
def main():
    people = [person(f"u{n}", createTimestamp="20200101000000Z") for n in range(10)]
    with Lab(2, entries=people, **SMALL) as lab:
        admin = lab.admin()
        admin.must(ADD(policy(pwdMinLength="8")))
        for days in (90,) if FAULT else (91, 90):
            admin.must(SET(GENERAL, ratchetMaxIdle=str(days * 86400)))
        must(lab.command("export", "--out", file := temp() / "all.ldif"))
        if any(lab.signs_in("s0", dn) for dn, _ in people):
            raise Stop("they are barred in the original too")
    with Lab(2, file=file, **SMALL) as lab:
        barred = sum(lab.signs_in("s0", dn) != 0 for dn, _ in people)
        check(
            not barred, "accounts that sign in at the original are barred in the copy"
        )
        return f"{barred} of 10 accounts are barred after the import"
