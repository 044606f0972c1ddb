"""One site of four, whose two oldest servers keep the history. A job overwrites ann's
title, and the journals are trimmed (journal-retention is 5 s here, 6 h by default). The
operator runs the guide's own line for those two servers: `ratchet drain ldap1 ldap2 &&
revert-them`.

Expected: drain and `status --safe-to-revert` say NOT safe, as they do when one keeper
is named while the other is still fetching; or the history survives.

Today: both say "safe: all that it holds is on ..." and exit 0. After the revert the
change is gone from the history for good, so `undo` cannot take it back. The control
drains and reverts the two in turn.

Cause: RevertSafety.neededKeepers returns no obstacle if others.isEmpty(), which is just
the case in which no keeper stays. By reading, it does the same if the other keeper is
down.
"""

import os
import re
import time

from kit.base import (
    FAULT,
    GROUPS,
    SET,
    Stop,
    case,
    check,
    person,
    together,
    until,
    user,
)
from kit.sites import metric, small_lab


@case
def main():
    with small_lab(
        4, entries=[person("ann", title="nurse")], settings=["journal-retention=5s"]
    ) as lab:
        lab.settle()
        history = lambda: lab.command("history", user("ann"))[1]
        lab.admin().must(SET(GROUPS, description="first"))
        time.sleep(5)
        together(lambda name: lab("snapshot", name, "weekly"), lab.ports)
        size = lambda name: sum(
            file.stat().st_size for file in (lab.dir / name / "data/history").rglob("*")
        )
        before = {name: size(name) for name in lab.ports}
        lab.admin().must(SET(user("ann"), title="nonsense"))
        usn = metric(lab, "s0", "store_applied_usn") + 20
        if not until(lambda: "nonsense" in history()):
            raise Stop("the change never reached the history")

        def trimmed():
            lab.admin().save(
                SET(GROUPS, description=os.urandom(20_000).hex()) for _ in range(50)
            )
            return all(
                max(
                    map(
                        int,
                        re.findall(
                            r"trimmed the journal up to USN (\d+)", lab.log(name)
                        ),
                    ),
                    default=0,
                )
                > usn
                for name in lab.ports
            )

        if not until(trimmed, 90, 1):
            raise Stop("the journals were not trimmed")
        keepers = sorted(lab.ports, key=lambda name: before[name] - size(name))[:2]
        for wave in [keepers] if FAULT else [[name] for name in keepers]:
            code, text = lab.command("drain", *wave, "--notice", 0, "--wait", 20)
            print(text)
            if code:
                return "drain refuses"
            lab.kill(*wave)
            together(lambda name: lab("revert", name, "weekly"), wave)
            lab.settle()
            time.sleep(3)
        check(
            until(lambda: "nonsense" in history(), 20),
            "drain said safe, and the history has lost the change",
        )
        return f"after reverting {keepers}: " + " ".join(history().split())[-250:]
