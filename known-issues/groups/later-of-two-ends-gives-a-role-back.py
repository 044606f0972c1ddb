"""Ann is an administrator through a group. While two sites are cut apart, one ends her
membership in a few seconds. A second later the other, which has not heard of that, ends
it next month. The sites meet after the first end has passed. (Control: they meet before
it.)

Expected: of two ends that are set at once the earlier counts, so she has no role.

Today: she is a member again, and an administrator, until next month. The earlier end is
gone without a trace in the group.

Cause: MemberExpiry removes the member and her end with the least version, so that it
loses to an extension. The other site's MemberEndEdits.stampAgain beats it too, though
that site never saw the end and so extended nothing.
"""

import time

from kit.base import (
    ADD,
    FAULT,
    MOD,
    PEOPLE,
    SET,
    Stop,
    case,
    check,
    group,
    person,
    role,
    team,
    until,
    user,
)
from kit.signin import Tiny, moment


@case
def main():
    ann, admins = user("ann"), group("admins")
    with Tiny(
        4,
        sites=2,
        entries=[person("ann"), person("bob"), team("admins", ann, user("bob"))],
    ) as lab:
        lab.admin().must(ADD(role("administrator", admins)))
        north, south = lab.split()
        is_member = lambda side: ann in side.get(admins, "member")["member"]
        north.must(
            MOD(
                admins, "add", "ratchetMemberEnd", f"{moment(4 if FAULT else 25)} {ann}"
            )
        )
        time.sleep(1.1)
        south.must(
            MOD(admins, "add", "ratchetMemberEnd", f"{moment(30 * 86400)} {ann}")
        )
        if not FAULT:
            lab("heal")
        if not until(lambda: not is_member(north), 40):
            raise Stop("the first end has no effect")
        time.sleep(5)
        lab("heal")
        lab.settle()
        time.sleep(5)
        written = (
            lab.client("s0", ann, "pw").answer(SET(PEOPLE, description="by ann")).code
        )
        check(written == 50 and not is_member(north), "she is an administrator again")
    return f"after the earlier end, a write by the role gets {written}"
