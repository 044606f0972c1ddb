"""No fault. A client keeps a group's members for as long as its modifyTimestamp stays the
same, as SSSD does (docs/storage.md). A dynamic group has all nurses. Bob stops being
one, and Cyd becomes one. After 3 s the client checks the group again, by that value and
by SSSD's filter.

Expected: the client ends with the members that the server shows. A group that gives no
modifyTimestamp, or a new one each time, is right too.

Today: the value has not moved, so the client keeps Bob and never sees Cyd. In the
control the group stores its members.

Cause: a dynamic group is dated only by its own changes, though its member values come
from other entries.
"""

import time

from kit.base import (
    ADD,
    FAULT,
    PEOPLE,
    SET,
    Stop,
    case,
    check,
    group,
    person,
    team,
    user,
)
from kit.core import tiny_lab
from kit.known import SWAP

NURSES = group("nurses")


@case
def main():
    dynamic = NURSES, {
        "objectClass": "groupOfURLs",
        "cn": "nurses",
        "memberURL": f"ldap:///{PEOPLE}??sub?(title=nurse)",
    }
    with tiny_lab(
        2,
        entries=[
            person("ann", title="nurse"),
            person("bob", title="nurse"),
            person("cyd"),
        ],
    ) as lab:
        admin = lab.admin()
        admin.must(ADD(dynamic if FAULT else team("nurses", user("ann"), user("bob"))))
        time.sleep(1.1)
        kept = admin.get(NURSES, "member", "modifyTimestamp")
        time.sleep(1.1)
        admin.save([SET(user("bob"), title="retired"), SET(user("cyd"), title="nurse")])
        if not FAULT:
            admin.must(SWAP(NURSES, "member", user("bob"), user("cyd")))
        time.sleep(3)
        current, stamp = (
            admin.get(NURSES, "member", "modifyTimestamp"),
            kept.get("modifytimestamp", [None])[0],
        )
        if current["member"] != [user("ann"), user("cyd")]:
            raise Stop(f"the server shows {current['member']}")
        moved = not stamp or current.get("modifytimestamp") != [stamp]
        matched = not stamp or admin.find(
            f"(&(cn=nurses)(modifyTimestamp>={stamp})(!(modifyTimestamp={stamp})))"
        )
        check(moved, "the members have changed, and modifyTimestamp has not")
        check(matched, "a filter for changed groups misses it")
    return f"modifyTimestamp went from {stamp} to {current.get('modifytimestamp', [None])[0]}"
