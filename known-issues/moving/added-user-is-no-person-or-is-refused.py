"""Tools for Active Directory add an account in two ways: with the class `user` alone, or
with its whole chain of classes. A service account has no surname, which Active
Directory does not need. Both are added to an imported domain, and an application lists
(objectClass=organizationalPerson). (Control: both have the whole chain and an sn.)

Expected: as on Samba 4.17, both adds succeed, and the filter finds them. Today: the
whole chain without sn gets 65. With `user` alone the add succeeds, but neither
(objectClass=organizationalPerson) nor (objectClass=person) finds the account, so it
cannot sign in to such applications.

Cause: SuppliedSchema makes `user` and `computer` auxiliary classes below `top`. They
bring no superclass, and `person` needs sn even beside them.
"""

from kit.base import ADD, FAULT, case, check
from kit.reports import DOMAIN, USER_CLASSES, ad_user, domain_lab, staff


@case
def main():
    plain = {
        "objectClass": "user" if FAULT else USER_CLASSES,
        "cn": "bob",
        "sn": "Diaz",
        "sAMAccountName": "bob",
    }
    service = {
        "objectClass": USER_CLASSES,
        "cn": "scanner",
        "sAMAccountName": "scanner",
        **({} if FAULT else {"sn": "scanner"}),
    }
    with domain_lab([ad_user("ann", 1101)]) as lab:
        admin = lab.admin()
        results = [
            admin.answer(ADD((staff(entry["cn"]), entry))).code
            for entry in (plain, service)
        ]
        found = [
            admin.find(f"(&(objectClass={name})(sAMAccountName=bob))", DOMAIN)
            for name in ("person", "organizationalPerson")
        ]
    check(results == [0, 0], "an add that Active Directory takes is refused")
    check(all(found), "a user is not found as a person")
    return f"the adds get {results}, and {sum(map(bool, found))} of 2 filters find bob"
