"""An import has a group whose member is cn=phone below a person, and names no entry. The person is
renamed, and the value moves with her.

Expected: the group counts as changed (docs/storage.md), so its uSNChanged rises. Seen: it does
not. In the control a client writes the value after the import.

Cause: no index finds plain text by the names above its first RDN. Only the rename of a container
dates all such values (AffectedReferrers).
"""

from lib import ADD, FAULT, Lab, RENAME, case, check, group, person, team, user


@case
def main():
    below = team("g", f"cn=phone,{user('ann')}")
    entries = [person("ann"), below] if FAULT else [person("ann")]
    with Lab(2, heap="512m", entries=entries) as lab:
        admin = lab.admin()
        if not FAULT:
            admin.must(ADD(below))
        before = admin.get(group("g"), "member", "uSNChanged")
        admin.must(RENAME(user("ann"), user("anna")))
        after = admin.get(group("g"), "member", "uSNChanged")
        check(
            before["usnchanged"] != after["usnchanged"],
            "the member has moved and the group is not dated",
        )
        return f"from {before} to {after}"
