"""Two sites of two. An attribute has had 9,000 values removed over time, and both sites
write to its entry now and then. The WAN is cut. The owner's site saves a conditional
write that swaps one value of that attribute. The other site then changes ANOTHER
attribute of the entry. The cut heals.

Expected: both writes hold, since they touch different attributes.

Today: the acknowledged swap is undone on every server: the deleted value is back, and
the new one is gone. The control has only 1,000 removals.

Cause: any write to the entry carries Forgetting's Edit.Restate, with the values that
its server holds, at the version of its Question. DependentEdits gives the conditional
write that same version, since it follows the first site's Restate, and records no edit
by value. The other site's Restate then wins by its time.
"""

import re
import time

from kit.base import FAULT, MOD, SET, case, check, person, user
from kit.core import IF, find_owner, tiny_lab
from kit.known import SWAP, heal, values
from kit.sites import steady

LIST = user("list")


@case
def main():
    with tiny_lab(
        4, 2, entries=[person("list", mail="old@example.org", title="t")]
    ) as lab:
        steady(lab)
        find_owner(lab)
        near, far = lab.admin("s0"), lab.admin("s1")
        many = [f"m{n}@example.org" for n in range(9000 if FAULT else 1000)]
        near.must(MOD(LIST, "add", "mail", many))
        near.must(MOD(LIST, "delete", "mail", many[1:]))
        near.must(MOD(LIST, "delete", "mail", many[0]))
        for client in near, far:  # each asks whether all servers have seen the removals
            client.must(SET(LIST, title=str(time.time())))
            time.sleep(0.5)
        time.sleep(3)
        voters = re.search(r"Voters: (\S+)", lab.command("status")[1])[1]
        near, far = lab.split()[:: 1 if "s0" in voters and "s2" in voters else -1]
        near.must(SET(LIST, title="near"))
        near.must(
            SWAP(LIST, "mail", "old@example.org", "new@example.org"),
            IF("(mail=old@example.org)"),
        )
        before = values(near, LIST, "mail")
        time.sleep(0.2)
        far.must(SET(LIST, telephoneNumber="123"))
        after = heal(lab)[LIST].get("mail")
        check(
            after == ["new@example.org"],
            "a write to another attribute undid the conditional write",
        )
    return (
        f"mail was {before} after the conditional write, and is {after} after the heal"
    )
