"""One site deletes a unit while the other adds eve to it, so eve lies under cn=LostAndFound. A
backup is taken. Eve is deleted by mistake, and the operator runs `recover` with her name in the
backup. (Control: the unit is not deleted.)

Expected: she is back. Seen: "its parent is deleted; recover that too", and nothing changes, also
when cn=LostAndFound or the whole base is recovered with it. The backup has no other parent. Only
an undelete of the unit helps, and only while the bin has that.

Cause: the bin cannot undelete below a deleted parent, and RecoveredEntry.recover then adds under
the copy's parent, which is cn=LostAndFound. That exists only while it has children, and
RecoverCommand.chosen leaves it out.
"""

from lib import ADD, BASE, DELETE, FAULT, Stop, case, check, person, temp
from sites_lib import small_lab

UNIT = f"ou=icu,{BASE}", {"objectClass": "organizationalUnit", "ou": "icu"}


@case
def main():
    with small_lab(4, sites=2, entries=[UNIT]) as lab:
        a, b = lab.split()
        if FAULT:
            a.must(DELETE(UNIT[0]))
        b.must(ADD((f"uid=eve,{UNIT[0]}", person("eve")[1])))
        lab("heal")
        lab.settle()
        if lab.command("backup", file := temp() / "backup", "--server", "s0")[0]:
            raise Stop("no backup")
        a.must(DELETE(eve := a.find("(uid=eve)")[0]))
        for names in [eve], [BASE, "--subtree"]:
            code, text = lab.command("recover", file, *names, "--server", "s0")
            print(code, text)
        back = a.find("(uid=eve)")
    check(back, "recover cannot bring her back")
    return f"after recover: {back}"
