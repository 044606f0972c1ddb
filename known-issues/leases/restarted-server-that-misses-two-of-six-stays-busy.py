"""In a site of six, s0 has no links to two of the voters, and goes on serving. It saves some
writes, and is stopped for two seconds. That is tried up to eight times, since it takes a race.
(Control: it is not stopped.)

Expected (docs/sites.md): it answers again, since it reaches two thirds of its site.

Today: it sometimes says busy (51) for as long as those two links are down.

Cause: not traced. Its status says that it is behind, and that it reaches too few of its site.
"""

import json
import time

from kit.base import FAULT, SET, case, check, person, until, user
from kit.signin import Tiny
from kit.sites import address, steady


@case
def main() -> str:
    ann = user("ann")
    with Tiny(6, entries=[person("ann")]) as lab:
        steady(lab)
        voters = json.loads(lab.command("status", "--json")[1])["servers"][0]["voters"]
        far = [name for name in lab.ports if address(lab, name) in voters][-2:]
        lab("partition", "s0", ",".join(far))
        for turn in range(1, 9):
            lab.admin("s0").save(SET(ann, title=str(n)) for n in range(10))
            time.sleep(2)
            if FAULT:
                lab("stop", "s0")
                time.sleep(2)
                lab("start", "s0")
            served = until(lambda: lab.signs_in("s0", ann) == 0, 30)
            if not check(served, "it signs nobody in"):
                return f"after restart {turn} it is busy for 30 s"
    return "it serves every time"
