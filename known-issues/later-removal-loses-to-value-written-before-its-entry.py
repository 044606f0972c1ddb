"""Two sites are cut apart. West adds uid=new, whom it does not know yet, to a group as member and
as owner. A second later east adds the person, adds the same two values, and deletes them again.
With a second group the sites swap parts: east adds first, and west adds and deletes later. They
heal.

Expected: "add and delete the same value: the higher stamp wins" (docs/storage.md), so neither
group holds uid=new. Seen: all four values are back, on every server. In the control the person
exists before the cut.

Cause: one DN has several stored forms: `uid=new,ratchet-entry=PARENT.V` where it
names no entry, and `ratchet-entry=ID` or a link where it does. A removal stamps only the forms
that its own server holds or would write (NameBinder.forms, StoredMembers.resolve), so it never
meets the other.
"""

import time
from lib import ADD, FAULT, Lab, MOD, case, check, group, person, team, user


@case
def main():
    new = user("new")
    with Lab(
        4,
        sites=2,
        heap="512m",
        entries=[person("bob"), team("one", user("bob")), team("two", user("bob"))],
    ) as lab:
        time.sleep(3)
        if not FAULT:
            lab.admin().must(ADD(person("new")))
        west, east = lab.split()

        def edit(side, name, *steps):
            for how in steps:
                for attribute in "member", "owner":
                    side.must(MOD(group(name), how, attribute, new))
            time.sleep(1)

        edit(west, "one", "add")
        if FAULT:
            east.must(ADD(person("new")))
        edit(east, "one", "add", "delete")
        edit(east, "two", "add")
        edit(west, "two", "add", "delete")
        lab("heal")
        entries = lab.settle()
        back = [
            f"{attribute} of {name}"
            for name in ("one", "two")
            for attribute in ("member", "owner")
            if new in entries[group(name)].get(attribute, [])
        ]
        check(not back, "a value whose last write was its delete is there")
        return f"{len(back)} of 4 deleted values are back {back}"
