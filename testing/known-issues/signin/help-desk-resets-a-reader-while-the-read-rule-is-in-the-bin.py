"""A read rule admits only Ann. It is deleted, and the help desk sets her password.
(Control: the rule is not deleted.)

Expected: the reset is refused, since after an undelete her password opens what the rule hides.

Today: it succeeds.

Cause: ResetCheck compares only live read rules, reached through live groups.
"""

from case import FAULT, case
from entries import PASSWORD, add, entry, person, replace, user
from small_lab import signed_in, small_lab

RULE = "cn=phones,cn=config"


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann"), person("desk")]) as lab:
        admin = lab.admin()
        role = {"ratchetRole": "help-desk", "member": user("desk")}
        admin.must(
            add(entry("cn=d,cn=config", objectClass="ratchetAccessRule", **role))
        )
        hides = {"ratchetAttribute": "homePhone", "member": user("ann")}
        admin.must(add(entry(RULE, objectClass="ratchetReadRule", **hides)))
        if FAULT:
            admin.must(lambda link: link.delete_s(RULE))
        desk = signed_in(lab.urls["s0"], user("desk"), PASSWORD)
        code = desk.answer(replace(user("ann"), userPassword="known-to-the-desk")).code
    return code == 50, f"the reset gets {code}"
