"""The attribute `badge` is backed up. It is renamed to `badgeNumber` under its OID, written again,
and loses its old name. Then its entry is recovered. (Control: the old name stays as an alias.)

Expected: the value stays. Seen: it is erased, as one that was added since the backup.

Cause: a copy names attributes without their OIDs, so CopiedEntry takes one attribute for two.
"""

from lib import FAULT, MOD, SET, Stop, case, check, person, redefine, user
from sites_lib import small_lab
from undo_lib import backed_up

ALIASED = "( 'badgeNumber' 'badge' )"


def badge(names):
    return f"( 1.3.6.1.4.1.32473.1 NAME {names} SUP name )"


@case
def main():
    ann = person("ann", objectClass=["inetOrgPerson", "extensibleObject"])
    with small_lab(3, entries=[ann]) as lab:
        admin = lab.admin()
        admin.must(MOD("cn=schema", "add", "attributeTypes", badge("'badge'")))
        admin.must(SET(user("ann"), badge="7"))
        backup = backed_up(lab)
        admin.must(redefine(badge("'badge'"), badge(ALIASED)))
        admin.must(SET(user("ann"), badgeNumber="7"))
        if FAULT:
            admin.must(redefine(badge(ALIASED), badge("'badgeNumber'")))
        if not admin.get(user("ann"), "badgeNumber"):
            raise Stop("the renamed attribute does not show")
        lab.command("recover", backup, user("ann"))
        after = admin.get(user("ann"), "badgeNumber")
    check(after, "a value that the backup and the directory both had is erased")
    return f"after the recovery: {after}"
