"""Two sites that are cut off each add uid=ann. After the heal a backup is made. The unit is deleted
and made again by hand, so `recover` adds both again. (Control: the unit is undeleted.)

Expected: the loser cannot sign in, as before. Seen: it signs in under its marked name.

Cause: RecoverCommand.copy sends the shown DN, and the add stores the mark as a part of the name.
"""

from lib import ADD, DELETE, FAULT, Stop, case, check, until
from sites_lib import small_lab
from undo_lib import ICU, TREE_DELETE, UNIT, backed_up, nurse


@case
def main():
    with small_lab(4, 2, [UNIT]) as lab:
        for side in lab.split():
            side.must(ADD(nurse("ann")))
        lab("heal")
        admin = lab.admin()
        if not until(lambda: len(admin.find("(sn=ann)")) == 2):
            raise Stop("no conflict")
        lab.settle()
        (loser,) = [dn for dn in admin.find("(sn=ann)") if "CNF:" in dn]
        backup = backed_up(lab)
        admin.must(DELETE(ICU), TREE_DELETE)
        if FAULT:
            admin.must(ADD(UNIT))
            lab.command("recover", backup, loser, nurse("ann")[0], "--server", "s0")
        else:
            lab.command("undelete", ICU, "--subtree", "--server", "s0")
        code = lab.signs_in("s0", loser)
    check(code != 0, "the conflict's loser signs in")
    return f"the loser's sign-in got {code}"
