"""An administrator deletes a unit with the tree delete control. The help desk then looks
for a person of that unit among the deleted. (Control: she is deleted alone.)

Expected (docs/help-desk.md): the page finds deleted accounts.

Today: it finds nothing.

Cause: DeskView.findDeleted reads the recycle bin, which lists a tree delete by its top.
"""

from kit.access import account, ou
from kit.base import ADMIN, DELETE, FAULT, case, check
from kit.signin import Desk, Tiny
from ldap.controls import LDAPControl

TREE = LDAPControl("1.2.840.113556.1.4.805", True)


@case
def main() -> str:
    ward = ou("ward")
    ann = account("ann", ward[0])
    with Tiny(entries=[ward, ann]) as lab:
        lab.admin().must(DELETE(ward[0] if FAULT else ann[0]), TREE)
        desk = Desk(lab, ADMIN, lab.password)
        found = desk.ask("/api/desk/deleted?text=ann")[1]["entries"]
        check(len(found) == 1, "she is not found")
    return f"the page finds {len(found)} accounts"
