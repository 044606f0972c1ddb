"""Two sites of two. During a WAN cut, one site adds the second uid `anna` to uid=ann. The
other renames her to uid=anna. The first then moves uid=ann to another unit. The cut
heals.

Expected: the move wins the name, and the saved value `anna` stays, since a modify added
it and nobody deleted it.

Today: she has only uid: ann, so her second name no longer finds her. In the control the
losing rename is to another value.

Cause: a value has one last word (StampedValues.keepLastWords). The rename's
Edit.NamingValue replaces the add's, and ends with the rename.
"""

import time

from kit.base import FAULT, MOD, RENAME, case, check, person, user
from kit.core import tiny_lab
from kit.known import below, heal, unit
from kit.sites import steady

LEFT = unit("left")


@case
def main():
    with tiny_lab(4, 2, entries=[person("ann"), LEFT]) as lab:
        steady(lab)
        near, far = lab.split()
        near.must(MOD(user("ann"), "add", "uid", "anna"))
        time.sleep(0.2)
        far.must(RENAME(user("ann"), user("anna" if FAULT else "anne")))
        time.sleep(0.2)
        near.must(RENAME(user("ann"), moved := below(LEFT[0], "ann")[0]))
        uids = heal(lab)[moved]["uid"]
        check(uids == ["ann", "anna"], "a saved value is gone")
    return f"after the heal her uids are {uids}"
