"""Two sites are cut apart. West loads a group and then its member and owner uid=new, who shows
memberOf. A second later east adds another person as uid=new. They heal.

Expected: such a value "stands for the first entry to take that name, and then follows it too",
and "a later entry of the same name inherits nothing" (docs/storage.md). So the group holds
west's person, under her CNF name, as it does in the control, where west adds the person before
the values. Seen: east's person, who can sign in, is the member and the owner, and west's is
neither.

Cause: NameResolver.holder takes the winner of the name, which is the last to take it. An add
leaves no record in FormerNames.
"""

import time
from lib import ADD, FAULT, Lab, case, check, group, person, team, user


@case
def main():
    with Lab(4, sites=2, heap="512m") as lab:
        time.sleep(3)
        west, east = lab.split()
        loaded = [
            team("g", user("new"), owner=user("new")),
            person("new", title="west"),
        ]
        for entry in loaded if FAULT else loaded[::-1]:
            west.must(ADD(entry))
        time.sleep(1)
        east.must(ADD(person("new", title="east")))
        lab("heal")
        entries = lab.settle()
        held = {
            name: [entries[dn]["title"][0] for dn in entries[group("g")][name]]
            for name in ("member", "owner")
        }
        check(
            held == {"member": ["west"], "owner": ["west"]},
            "the later namesake has the values",
        )
        return f"the group holds the person of {held}"
