"""ann is deleted and bo renumbered after a backup. Two newcomers then get their old uidNumbers by
hand. The operator tries `recover --dry-run`, and then the real one. (Control: the newcomers get
other numbers.)

Expected: the two runs agree. Seen: the dry run exits 0 with "undeleted" and "set uidNumber"; the
real one changes nothing, and exits 1.

Cause: RecoveredEntry returns before it looks at numbers when request.dryRun().
"""

from lib import ADD, DELETE, FAULT, SET, Stop, case, check, person, temp, user
from sites_lib import small_lab


def account(uid, number):
    return person(
        uid,
        objectClass=["inetOrgPerson", "posixAccount"],
        uidNumber=str(number),
        gidNumber="5",
        homeDirectory="/h",
    )


@case
def main():
    with small_lab(2, entries=[account("ann", 7001), account("bo", 7002)]) as lab:
        admin = lab.admin()
        if lab.command("backup", file := temp() / "backup")[0]:
            raise Stop("no backup")
        admin.must(DELETE(user("ann")))
        admin.must(SET(user("bo"), uidNumber="7003"))
        for n in 1, 2:
            admin.must(ADD(account(f"new{n}", (7000 if FAULT else 8000) + n)))
        dry, real = (
            lab.command("recover", file, user("ann"), user("bo"), *more)
            for more in (["--dry-run"], [])
        )
    check(dry[0] == real[0], "the dry run promises what the real one refuses")
    return f"dry: exit {dry[0]}, {dry[1].splitlines()[-1]} real: exit {real[0]}, {real[1].splitlines()[-1]}"
