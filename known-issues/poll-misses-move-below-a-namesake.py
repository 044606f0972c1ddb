"""A group has the member cn=phone below a person, which names no entry. The person is deleted, added
again and renamed, and the value moves with her.

Expected: the group counts as changed (docs/storage.md), so its uSNChanged rises. Seen: it does
not. In the control she is not deleted.

Cause: the value is indexed under the ID of the deleted entry, and the rename looks only for that of
the new one (AffectedReferrers).
"""

from lib import ADD, DELETE, FAULT, Lab, RENAME, case, check, group, person, team, user


@case
def main():
    with Lab(2, heap="512m", entries=[person("ann")]) as lab:
        admin = lab.admin()
        admin.must(ADD(team("g", f"cn=phone,{user('ann')}")))
        if FAULT:
            admin.must(DELETE(user("ann")))
            admin.must(ADD(person("ann")))
        before = admin.get(group("g"), "member", "uSNChanged")
        admin.must(RENAME(user("ann"), user("anna")))
        after = admin.get(group("g"), "member", "uSNChanged")
        check(
            before["member"] == after["member"]
            or before["usnchanged"] != after["usnchanged"],
            "the member has moved and the group is not dated",
        )
        return f"from {before} to {after}"
