"""Ann's membership ends. As soon as a read shows that, a job adds her for the next shift,
with a new end. The server that took the old end is down, so the others wait a moment
before they save the removal. (Control: the job comes 6 s later.)

Expected: success, and she is a member. From its end no server shows the membership.

Today: attributeOrValueExists (20), which tools take for "she is in already". No read
shows her, and then the removal is saved.

Cause: a write sees the stored members, ended ones too (Members.ended), and
MemberEndEdits does not turn the add of such a member into a new stamp.
"""

import time

import ldap
import ldap.ldapobject
import ldap.syncrepl

from kit.base import (
    FAULT,
    MOD,
    PEOPLE,
    SET,
    Stop,
    case,
    check,
    group,
    person,
    team,
    until,
    user,
)
from kit.signin import Tiny, moment


@case
def main():
    ann, shift = user("ann"), group("on-call")
    with Tiny(
        4, entries=[person("ann"), person("bob"), team("on-call", ann, user("bob"))]
    ) as lab:
        job = lab.admin("s1")
        lab.admin("s0").must(
            MOD(shift, "add", "ratchetMemberEnd", f"{moment(15)} {ann}")
        )
        lab.kill("s0")
        if not until(
            lambda: job.do(SET(PEOPLE, description="up")).code == 0, 12
        ) or not until(
            lambda: ann not in job.get(shift, "member")["member"], 20, 0.005
        ):
            raise Stop("the others take no writes, or the membership does not end")
        time.sleep(0 if FAULT else 6)
        added = job.answer(
            (
                "modify_ext",
                shift,
                [
                    (ldap.MOD_ADD, "member", [ann.encode()]),
                    (
                        ldap.MOD_ADD,
                        "ratchetMemberEnd",
                        [f"{moment(3600)} {ann}".encode()],
                    ),
                ],
            )
        ).code
        time.sleep(5)
        member = ann in job.get(shift, "member")["member"]
        check(added == 0 and member, "she cannot be added again")
    return f"the add gets {added}, and she is {'a' if member else 'no'} member"
