"""No fault. A group has the uniqueMember DN#'01'B, with the optional UID of RFC 4517. Its entry is
renamed. (Control: the value has no UID.)

Expected: the entry has memberOf, and the value follows the rename. Seen: neither.

Cause: the UID is taken for a part of the DN's last value, so the value names no entry.
"""

from lib import ADD, FAULT, RENAME, case, check, group, person, user
from sites_lib import small_lab


@case
def main():
    with small_lab(2, entries=[person("ann")]) as lab:
        admin, uid = lab.admin(), "#'01'B" if FAULT else ""
        ward = {"objectClass": "groupOfUniqueNames", "cn": "ward"}
        admin.must(ADD((group("ward"), {**ward, "uniqueMember": user("ann") + uid})))
        groups = admin.get(user("ann"), "memberOf")
        admin.must(RENAME(user("ann"), user("anna")))
        values = admin.get(group("ward"), "uniqueMember").get("uniquemember")
        check(groups, "the member has no memberOf")
        check(values == [user("anna") + uid], "the value does not follow the rename")
        return f"she has {groups or 'no memberOf'}, and the group {values}"
