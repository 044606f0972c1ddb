"""Two full servers and a read-only one run 0.6.0. The full servers are upgraded one by
one, while the read-only server follows them. Then a leaver is deleted. The control
upgrades the read-only server first, which is the order that docs/read-only.md asks for.
It needs a built 0.6.0.

Expected: the cluster keeps its format until every server is upgraded, or the read-only
server goes on following, or it closes.

Today: the cluster moves to format 5 at once, and every source refuses the read-only
server. It acts as if cut off, and signs the leaver in (for up to 72 hours). `status`
does not say why, and advises `read-only remove --gone`. A read-only server that is
reverted to an image of 0.6.0 meets the same refusal.

Cause: the move to a new format does not wait for followers, and
FollowerLink.requireWelcome refuses one whose newest format is below the cluster's. That
rule is as in 0.6.0, but this is the first upgrade at which it bites.
"""

import os
import time

from kit.base import DELETE, FAULT, case, check, person, team, until, user
from kit.signin import join_read_only
from kit.restores import advice
from kit.reverts import launch, lean_lab

NEW, OLD = os.getcwd(), os.path.abspath(
    "target/releases/c6c84ed52af70a0804128a5bdc7ff029f39b9b87"
)


@case
def main():
    os.chdir(OLD)
    leaver = user("leaver")
    with lean_lab(2, entries=[person("leaver"), team("clinic", leaver)]) as lab:
        join_read_only(lab, "clinic")
        os.chdir(NEW)
        for name in ["r1"] * (not FAULT) + ["s0", "s1"]:
            lab("stop", name)
            launch(lab, name)
            until(lambda: lab.serves(name))
        time.sleep(10)
        lab.admin().must(DELETE(leaver))
        check(
            until(lambda: lab.signs_in("r1", leaver) != 0, 15),
            "it signs in a deleted user: " + advice(lab),
        )
        return f"the deleted user gets {lab.signs_in('r1', leaver)} at the clinic"
