"""A rule makes mail unique. A job swaps the addresses of ann and bob, and spoils their
titles. The operator reads the plan of `recover --dry-run`, and then recovers both,
twice. In the control there is no rule.

Expected: both are as in the backup, as with swapped numbers or with `undo`; and the dry
run says what the real run does.

Today: the dry run exits 0 and promises both. Each real run exits 1 and changes nothing,
not even the titles, so ann's mail goes on reaching bob. `undelete --dry-run` also
promises an entry whose unique value is taken.

Cause: recover's Planner settles names and numbers but not unique values, as undo's
UniqueHolders does, and RecoveredEntry.rehearse and UndeletePlan.of do not check them.
"""

from kit.base import ADD, FAULT, Lab, SET, case, check, person, user
from kit.recovery import SMALL, backup, recover


@case
def main():
    ann, bob = user("ann"), user("bob")
    with Lab(
        2,
        entries=[
            person(uid, mail=uid + "@fernwood.example", title="nurse")
            for uid in ("ann", "bob")
        ],
        **SMALL,
    ) as lab:
        admin = lab.admin()
        if FAULT:
            admin.must(
                ADD(
                    (
                        "cn=unique,cn=config",
                        {
                            "objectClass": "ratchetUniqueRule",
                            "ratchetAttribute": "mail",
                        },
                    )
                )
            )
        read = lambda: [admin.get(dn, "mail", "title") for dn in (ann, bob)]
        file, wanted = backup(lab), read()
        for dn, mail in (ann, "spare"), (bob, "ann"), (ann, "bob"):
            admin.must(SET(dn, mail=mail + "@fernwood.example", title="nonsense"))
        codes = [
            recover(lab, file, ann, bob, *options)[0]
            for options in (["--dry-run"], [], [])
        ]
        check(
            bool(codes[0]) == bool(codes[1]),
            "the dry run does not say what the real run does",
        )
        check(back := read() == wanted, "the entries are not back after two runs")
        return f"a dry run and two real runs exit {codes}, and the entries are {'back' if back else 'not back'}"
