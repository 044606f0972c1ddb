"""No fault. A read rule shows home phones only to hr. The help desk sets hr's password, and signs
in with it. (Control: hr also holds a role.)

Expected: the help desk cannot read ada's home phone. Seen: it does, as hr.

Cause: WriteAccess keeps delegates away only from accounts that hold a role. A rule that admits
all staff would otherwise stop the help desk.
"""

from lib import ADD, FAULT, SET, case, check, person, user
from sites_lib import small_lab


def rule(name, kind, uid, **more):
    return ADD(
        (f"cn={name},cn=config", {"objectClass": kind, "member": user(uid), **more})
    )


@case
def main():
    people = [person("desk"), person("hr"), person("ada", homePhone="555")]
    with small_lab(2, entries=people) as lab:
        admin = lab.admin()
        admin.must(
            rule("phones", "ratchetReadRule", "hr", ratchetAttribute="homePhone")
        )
        admin.must(rule("desk", "ratchetAccessRule", "desk", ratchetRole="help-desk"))
        if not FAULT:
            admin.must(rule("hr", "ratchetAccessRule", "hr", ratchetRole="reader"))
        desk = lab.client("s0", user("desk"), "pw")
        code = desk.answer(SET(user("hr"), userPassword="taken")).code
        seen = not code and lab.client("s0", user("hr"), "taken").get(
            user("ada"), "homePhone"
        )
        check(not seen, "the help desk reads a hidden attribute")
        return f"the reset gets result {code}, and shows {seen or 'nothing'}"
