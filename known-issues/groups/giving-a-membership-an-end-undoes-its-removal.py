"""Two sites of two. Ann is a lasting member of a group, and Bo's membership ends in a
year. The WAN is cut. One site removes both from the group. The other site, later, only
LIMITS them: it gives both an end in a month, and sends no `member` value. The cut
heals.

Expected: both stay removed. Nobody added them, or extended anything.

Today: both are members again on every server, for a month. In the control the second
site changes the group's description.

Cause: MemberEndEdits.stampAgain turns every new end into a fresh add of the member, so
that it beats MemberExpiry's backdated removal. That add has the present version, so it
also beats a client's removal, even when the end is no extension.
"""

import time

from kit.base import FAULT, MOD, PEOPLE, SET, case, check, group, person, team, user
from kit.core import tiny_lab
from kit.known import heal
from kit.sites import steady

TEAM = group("pharmacy")


def end(days, uid):
    return time.strftime(
        "%Y%m%d%H%M%SZ ", time.gmtime(time.time() + 86400 * days)
    ) + user(uid)


@case
def main():
    with tiny_lab(
        4,
        2,
        entries=[
            person("ann"),
            person("bo"),
            person("cy"),
            team("pharmacy", user("ann"), user("bo"), user("cy")),
        ],
    ) as lab:
        steady(lab)
        lab.admin().must(MOD(TEAM, "add", "ratchetMemberEnd", end(365, "bo")))
        near, far = lab.split()
        near.must(MOD(TEAM, "delete", "member", [user("ann"), user("bo")]))
        time.sleep(0.2)
        far.must(
            MOD(TEAM, "add", "ratchetMemberEnd", [end(30, "ann"), end(30, "bo")])
            if FAULT
            else SET(TEAM, description="x")
        )
        members = heal(lab)[TEAM]["member"]
        check(
            members == [user("cy")],
            "removed members are back, though nobody added them",
        )
    return f"after the heal the members are {members}".replace("," + PEOPLE, "")
