"""One site, no fault. A job's add of an SSH key, and another's add of a member, wait in
the server behind their connections' large reads. A second later the help desk, on the
same server, replaces all of that person's keys with a new one, and the group's members
with another list. Both get success.

Expected: the overtaken adds get (52), as the same add of a title does: "an edit of one
value is overtaken only by a change of that value, or by a replace"
(journal/one-date-for-a-write.md).

Today: they succeed, so the old key and the member appear after the replace that was to
remove all others. Also on 0.6.0. In the control nothing waits.

Cause: a replace of a per-value attribute is stored as edits of the values that were
there, so WriteDates.Newer finds no replace under the add.
"""

import os
import time

from kit.base import (
    ADMIN,
    FAULT,
    Lab,
    MOD,
    READ,
    SET,
    case,
    check,
    group,
    person,
    team,
    user,
)

BIG = person("big", jpegPhoto=os.urandom(400000))


@case
def main():
    ann = person(
        "ann",
        objectClass=["inetOrgPerson", "extensibleObject"],
        sshPublicKey="first",
        title="first",
    )
    with Lab(
        2,
        entries=[BIG, ann, person("bob"), team("admins", ann[0])],
        settings=["cache-size=32M"],
    ) as lab:
        desk, seen = lab.admin(), {}
        desk.must(SET(ann[0], description="warm"))
        for dn, name, old, new in (
            (ann[0], "title", "old", "new"),
            (ann[0], "sshPublicKey", "old", "new"),
            (group("admins"), "member", user("bob"), BIG[0]),
        ):
            job = lab.client("s0", ADMIN, lab.password, receive_buffer=65536)
            for _ in range(30 * FAULT):
                job.send(READ(BIG[0], "jpegPhoto"))
            number = job.send(MOD(dn, "add", name, old))
            time.sleep(1)
            desk.must(SET(dn, **{name: new}))
            code = job.wait(number).code
            values = desk.get(dn, name)[name.lower()]
            seen[name] = code, [value[:7] for value in values]
            check(
                values == [new],
                f"an older add of {name} took effect after a newer replace",
            )
    return f"(the add's result, the values): {seen}"
