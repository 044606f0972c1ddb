"""Two sites of two, and a rule that makes `mail` unique. During a WAN cut, the site
without most voters replaces Ann's telephone numbers. Two seconds later the other site
gets one plain modify, with no assertion or counter: it swaps her address, and swaps a
telephone number. The cut heals.

Expected: a replace removes only earlier values, so the later number holds.

Today: the saved number is gone on every server. The control has no rule, and keeps it.

Cause: Update.route marks a write that claims a unique value as needingOwner, so
Attempt.accept hands it to DependentEdits. That takes every attribute with a deleted
value for one that a condition has read, and gives its edits the version of the last
replace.
"""

import re
import time

from kit.base import FAULT, SET, case, check, person, user
from kit.core import find_owner, tiny_lab, unique
from kit.known import SWAP, heal
from kit.sites import steady

ANN = user("ann")


@case
def main():
    with tiny_lab(
        4, 2, entries=[person("ann", mail="old@example.org", telephoneNumber="+1 100")]
    ) as lab:
        steady(lab)
        if FAULT:
            unique(lab, "mail")
        find_owner(lab)
        voters = re.search(r"Voters: (\S+)", lab.command("status")[1])[1]
        near, far = lab.split()[:: 1 if "s0" in voters and "s2" in voters else -1]
        far.must(SET(ANN, telephoneNumber=["+1 100", "+1 200"]))
        time.sleep(2)
        near.must(
            (
                "modify_ext",
                ANN,
                SWAP(ANN, "mail", "old@example.org", "new@example.org")[2]
                + SWAP(ANN, "telephoneNumber", "+1 100", "+1 300")[2],
            )
        )
        numbers = heal(lab)[ANN]["telephonenumber"]
        check(numbers == ["+1 200", "+1 300"], "an earlier replace beat later edits")
    return f"after the heal her numbers are {numbers}"
