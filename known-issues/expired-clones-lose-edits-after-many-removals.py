"""Two clones are cut off until they expire, and save a new mail value. The other servers then add and
remove 93,500 values of that attribute, and the cut heals. (Control: 25,500.)

Expected: the saved value is there. Seen: it is gone.

Cause: Forgetting waits for an expired clone over 65,536 removals only, since most never return.
"""

import time

from clock_lib import SkippingClock
from lib import FAULT, MOD, Stop, case, check, person, together, until, user
from sites_lib import small_lab

DESK = user("desk")


@case
def main():
    clock = SkippingClock()
    with small_lab(2, entries=[person("desk", mail="stay@h")]) as lab:
        lab("snapshot", "s0", "image")
        lab("clone", "s0@image", "a0", "a1")
        lab.find_ports()
        together(lab.admin, lab.ports)
        lab("partition", "a0,a1")
        clone = lab.admin("a0")
        if not until(
            lambda: clone.do(MOD(DESK, "add", "mail", "joiner@h")).code in (0, 20)
        ):
            raise Stop("the clones save nothing in the cut")

        def expired():
            clock.skip(61)
            time.sleep(2)
            logs = "".join(
                (lab.dir / name / "log").read_text() for name in ("s0", "s1")
            )
            return logs.count("has expired") >= 2

        if not until(expired):
            raise Stop("the clones do not expire")
        admin = lab.admin()
        for batch in range(11 if FAULT else 3):
            values = [f"{batch}-{n}@h" for n in range(8500)]
            for how in "add", "delete":
                admin.must(MOD(DESK, how, "mail", values))
        lab("heal")
        mail = lab.settle()[DESK]["mail"]
    check("joiner@h" in mail, "a saved edit is lost")
    return f"mail is {mail}"
