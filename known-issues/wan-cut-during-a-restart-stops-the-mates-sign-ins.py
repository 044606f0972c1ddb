"""Two sites of two servers. In the site with fewer voters, one is stopped for over a minute, so
its mate lists only witnesses in the other site. The WAN fails. The first starts again, and saves
one write.

Expected: the cut-off site goes on saving on its two servers, and reads go on. Seen: the mate
answers every request with busy (51) while the cut lasts. The control cuts after the start.

Cause: the mate's new witness list never counts without an old witness or a majority of voters (the
safety rule list-handover). So it cannot show the write that the other has acknowledged.
"""

import re
import time
from lib import FAULT, SET, Lab, case, check, person, until, user


@case
def main():
    with Lab(4, sites=2, entries=[person("ann")], heap="512m") as lab:
        lab.settle()
        time.sleep(3)
        voters = re.search(r"Voters: (\S+)", lab.command("status")[1])[1]
        mate, away = ("s0", "s2") if "s1" in voters and "s3" in voters else ("s1", "s3")
        lab("stop", away)
        time.sleep(63)
        lab.admin(mate).must(SET(user("ann"), sn="before"))
        if not FAULT:
            lab("start", away)
            lab.admin(away)
            time.sleep(8)
        lab("partition", "s0,s2", "s1,s3")
        if FAULT:
            lab("start", away)
        lab.admin(away).must(SET(user("ann"), sn="after"))
        time.sleep(2)
        works = until(lambda: lab.signs_in(mate, user("ann")) == 0, 20)
        print(lab.command("status")[1])
        check(works, f"{mate} signs nobody in 20 s after its site was whole again")
        return f"a sign-in on {mate} gets {lab.signs_in(mate, user('ann'))}"
