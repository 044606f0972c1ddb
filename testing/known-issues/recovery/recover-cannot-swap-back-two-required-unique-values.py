"""`sn` is unique, and `person` requires it. After a backup, a job swaps the values of Ann
and Bob. `recover` is to put both back. (Control: the same with `mail`, which is optional.)

Expected (docs/undo.md): both entries are as in the backup.

Today: `recover` exits 1, and the values stay swapped.

Cause: it frees a unique value by taking it from its holder first, which the class forbids.
"""

from kit.base import FAULT, PEOPLE, SET, Stop, case, check, person, temp, user
from kit.core import unique
from kit.signin import Tiny


@case
def main() -> str:
    name = "sn" if FAULT else "mail"
    people = [person(uid, mail=uid) for uid in ("ann", "bob")]
    with Tiny(entries=people) as lab:
        unique(lab, name)
        file, admin = temp() / "backup", lab.admin()
        if (made := lab.command("backup", file))[0]:
            raise Stop(made[1])
        for uid, value in ("ann", "between"), ("bob", "ann"), ("ann", "bob"):
            admin.must(SET(user(uid), **{name: value}))
        code, _ = lab.command("recover", file, PEOPLE, "--subtree")
        shown = admin.get(user("ann"), name)[name]
        check(code == 0 and shown == ["ann"], "the values stay swapped")
    return f"recover exits {code}, and Ann has {shown[0]}"
