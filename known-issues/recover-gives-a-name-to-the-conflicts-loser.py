"""Two sites that are cut off each add the same eight names, with different passwords. After the
heal their unit is backed up, deleted, and recovered. (Control: it is undeleted.)

Expected: each name signs in as the account that held it. Seen: losers come back under the plain
names, and the real accounts stay deleted.

Cause: Recoveries.undelete takes each tombstone's unmarked name, in any order. Only SubtreeChoice
knows which one had lost.
"""

import time

from lib import ADD, DELETE, FAULT, Stop, case, check, person, ssha, until, user
from sites_lib import small_lab
from undo_lib import ICU, TREE_DELETE, UNIT, backed_up, nurse

NAMES = [f"p{number}" for number in range(8)]


def holders(lab):
    return [
        [
            word
            for word in ("pw0", "pw1")
            if lab.signs_in("s0", nurse(name)[0], word) == 0
        ]
        for name in NAMES
    ]


@case
def main():
    with small_lab(4, 2, [UNIT, person("boss")]) as lab:
        sides = lab.split()
        for number, name in enumerate(NAMES):
            for side in (number % 2, 1 - number % 2):
                sides[side].must(
                    ADD(
                        nurse(
                            name, manager=user("boss"), userPassword=ssha(f"pw{side}")
                        )
                    )
                )
                time.sleep(0.05)
        lab("heal")
        admin = lab.admin()
        if not until(lambda: len(admin.find("(sn=p*)")) == 16):
            raise Stop("no conflicts")
        lab.settle()
        before, backup = holders(lab), backed_up(lab)
        admin.must(DELETE(ICU), TREE_DELETE)
        command = ("recover", backup) if FAULT else ("undelete",)
        lab.command(*command, ICU, "--subtree", "--server", "s0")
        wrong = sum(old != new for old, new in zip(before, holders(lab)))
    check(not wrong, "names have passed to their losers")
    return f"{wrong} of 8 names sign in as the other account"
