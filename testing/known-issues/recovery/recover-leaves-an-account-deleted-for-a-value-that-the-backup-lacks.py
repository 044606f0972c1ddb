"""A rule makes `mail` unique. After a backup, Ann gets the ward's address in place of her own, and
is later deleted. Bob then gets the ward's address. The operator recovers Ann. (Control: Bob gets
another address.)

Expected (docs/undo.md): "A deleted entry is undeleted, if its name and number are free", with the
backup's address, which nobody has.

Today: `recover` exits 1 with "mail ward@example.org is taken", on every run.

Cause: RecoveredEntry.undelete gives the undelete the backup's numbers, but leaves it the other
unique values of the tombstone, which the next write would replace.
"""

from kit.base import ADD, DELETE, FAULT, SET, Lab, case, check, person, user
from kit.known import values
from kit.recovery import SMALL, shown
from kit.restores import backup

ANN = user("ann")
RULE = {"objectClass": "ratchetUniqueRule", "ratchetAttribute": "mail"}


@case
def main() -> str:
    entries = [person("ann", mail="ann@example.org"), person("bob")]
    with Lab(2, entries=entries, **SMALL) as lab:
        admin = lab.admin()
        admin.must(ADD(("cn=unique,cn=config", RULE)))
        file = backup(lab)
        admin.must(SET(ANN, mail="ward@example.org"))
        admin.must(DELETE(ANN))
        admin.must(SET(user("bob"), mail=("ward" if FAULT else "bob") + "@example.org"))
        recover = "recover", file, ANN, "--server", "s0"
        codes = [shown(lab.command(*recover))[0] for _ in range(2)]
        mail = values(admin, ANN, "mail")
        check(mail == ["ann@example.org"], "Ann is not back")
        return f"recover exits {codes}, and Ann has {mail}"
