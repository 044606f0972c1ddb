"""An import has a group whose member uid=new names no entry. Two sites are cut apart. West adds
uid=new, and a second later east adds another person under that name. They heal.

Expected: such a value "stands for the first entry to take that name" (docs/storage.md), so the
group holds west's person. Seen: it holds east's, who has won the name. In the control a client
writes the value after the import.

Cause: plain text means a conflict's winner (NameResolver.Trail.follow), as it does for 0.4.0.
Nothing tells an add of format 2 from one of format 3: see journal/waiting-values.md.
"""

import time
from lib import ADD, FAULT, Lab, case, check, group, person, team, user


@case
def main():
    waiting = team("g", user("new"))
    with Lab(4, sites=2, heap="512m", entries=[waiting] if FAULT else []) as lab:
        time.sleep(3)
        if not FAULT:
            lab.admin().must(ADD(waiting))
        west, east = lab.split()
        west.must(ADD(person("new", title="west")))
        time.sleep(1)
        east.must(ADD(person("new", title="east")))
        lab("heal")
        entries = lab.settle()
        held = [entries[dn]["title"][0] for dn in entries[group("g")]["member"]]
        check(held == ["west"], "the later namesake is the member")
        return f"the group holds the person of {held}"
