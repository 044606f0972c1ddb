"""A read rule hides ou=psych and a role covers it. The unit is deleted by mistake, the nightly
backup runs, and the unit is undeleted, which gives both rules their scope back. Later it is
renamed, by the documented steps. Then someone spoils the rules' members, and both rules are
recovered from that backup.

Expected: the scope is "put back under its present name" (docs/undo.md), or the command reports
it and exits 1. Seen: exit 0; the live scope is removed, and the text `ou=psych,...,cn=deleted`
is stored. Every account reads the unit, and the role is gone. The control takes the backup
after the undelete.

Cause: the recovery copies the shown mark of a DeletedScope as text, and does not
trace it to its entry.
"""


from access_lib import Small, access_rule, account, ou, read_rule, visible
from ldap.controls import RequestControl
from lib import (
    ADD,
    DELETE,
    FAULT,
    MOD,
    RENAME,
    SET,
    Stop,
    case,
    check,
    person,
    temp,
    user,
)

OLD, NEW = ou("psych")[0], ou("mind")[0]
RULES = read_rule("hide", ratchetScope=OLD, member=user("desk")), access_rule(
    "desk", "subtree-administrator", user("desk"), ratchetScope=OLD
)


@case
def main():
    with Small(
        entries=[
            person("desk"),
            person("joe"),
            person("x"),
            ou("psych"),
            account("pat", OLD),
        ]
    ) as lab:
        admin, backup = lab.admin(), temp() / "backup"

        def must(*words):
            if (done := lab.command(*words))[0]:
                raise Stop(done[1])

        admin.save(map(ADD, RULES))
        admin.must(DELETE(OLD), RequestControl("1.2.840.113556.1.4.805", True))
        for words in [("backup", backup), ("undelete", OLD, "--subtree")][
            :: 1 if FAULT else -1
        ]:
            must(*words)
        admin.must(MOD(RULES[0][0], "add", "ratchetScope", NEW))
        admin.must(RENAME(OLD, NEW))
        sees = lambda: list(visible(lab.client("s0", user("joe"), "pw"), "(uid=pat)"))
        writes = (
            lambda: lab.client("s0", user("desk"), "pw")
            .do(SET("uid=pat," + NEW, title="t"))
            .code
        )
        if sees() or writes():
            raise Stop("the rules do not hold before the recovery")
        codes = []
        for dn, _ in RULES:
            admin.must(SET(dn, member=user("x")))
            code, text = lab.command("recover", backup, dn)
            codes.append(code)
            print(text, admin.get(dn, "ratchetScope"))
        check(not sees(), "the hidden unit shows to everyone")
        check(not writes() or codes[1], "the role is gone")
        return f"recover exits {codes}; joe sees {sees()}; the role's write gets {writes()}"
