"""Two sites of two. During a WAN cut, one site gives Ann's membership an end, and the
other then removes her from the group. The cut heals, and she is out. With all servers
in step, a client adds her again, with no end.

Expected: removing the member removes its end, so the new membership lasts.

Today: the old end has outlived the removal, and takes the new membership away when its
time comes. In the control the end and the removal are sent to one site.

Cause: a removal deletes only the ends that its server has seen, nothing compares an
end's stamp with its membership's, and MemberEndEdits.renewWithTheirMembers even stamps
such an end again when a non-member is added.
"""

import time

from kit.base import FAULT, MOD, PEOPLE, Stop, case, check, group, person, team, user
from kit.core import tiny_lab
from kit.known import heal, values
from kit.sites import steady

TEAM, ANN = group("pharmacy"), user("ann")


@case
def main():
    with tiny_lab(
        4, 2, entries=[person("ann"), person("cy"), team("pharmacy", ANN, user("cy"))]
    ) as lab:
        steady(lab)
        near, far = lab.split()
        end = time.time() + 25
        (far if FAULT else near).must(
            MOD(
                TEAM,
                "add",
                "ratchetMemberEnd",
                time.strftime("%Y%m%d%H%M%SZ ", time.gmtime(end)) + ANN,
            )
        )
        time.sleep(0.2)
        near.must(MOD(TEAM, "delete", "member", ANN))
        heal(lab)
        near.must(MOD(TEAM, "add", "member", ANN))
        if time.time() > end - 1:
            raise Stop("the heal took too long, so nothing was tried")
        time.sleep(end + 2 - time.time())
        members = values(near, TEAM, "member")
        check(ANN in members, "a membership that was added with no end has ended")
    return f"after the old end the members are {members}".replace("," + PEOPLE, "")
