"""A whole restore is made on s0 and s1, with a new backup as step 4 says. It was a
mistake, so the operator goes back by the guide: stops them, puts the old data
directories back, and runs `reopen`. A joiner is added. Then s1 loses its disk, and is
restored, without --whole, from the latest backup. s2 is restarted.

Expected: restoring or reverting one server undoes nothing and harms no other. s1 may
stay closed, but s2 serves again.

Today: s2 stays closed, as would each server that restarts. The status tells the
operator to move its good data aside. A snapshot from the time of the mistake should do
the same (not tried). The control restores s1 from the backup before the mistake.

Cause: OperatorOrders.reopen writes RuledOut only for a rival, so the abandoned epoch
supersedes the real one for good. Membership.compareEpochs remembers any greeting from
it, even of a disk that never serves, and Membership.exclusion then keeps the gate shut.
"""

import time

from kit.base import ADD, FAULT, case, check, person, ratchet, together, until, user
from kit.restores import advice, backup, done, empty, has, restore_whole
from kit.sites import small_lab


@case
def main():
    with small_lab(3, entries=[person("ann")]) as lab:
        lab.settle()
        first = backup(lab)
        lab("stop", "s0", "s1", "s2")
        for name in "s0", "s1":
            (lab.dir / name / "data").rename(lab.dir / name / "data.old")
        restore_whole(lab, "s0", first)
        lab("start", "s0", "s1")
        together(lab.admin, ("s0", "s1"))
        lab("start", "s2")
        until(lambda: "not replicating with" in lab.log("s2"))
        latest = backup(lab)
        lab("stop", "s0", "s1")
        empty(lab, "s0", "s1")
        for name in "s0", "s1":
            (lab.dir / name / "data.old").rename(lab.dir / name / "data")
        lab("start", "s0", "s1")
        done(lab.command("reopen"))
        lab.admin().must(ADD(person("joiner")))
        lab.settle()
        lab("stop", "s1")
        empty(lab, "s1")
        done(
            ratchet(
                "restore",
                latest if FAULT else first,
                "--config",
                lab.dir / "s1/ratchet.conf",
            )
        )
        lab("start", "s1")
        time.sleep(5)
        lab("stop", "s2")
        lab("start", "s2")
        check(
            until(lambda: has(lab, "s2", user("joiner")), 30),
            "a sound server stays closed after a restart: " + advice(lab),
        )
        return f"these show the joiner: {[name for name in lab.ports if has(lab, name, user('joiner'))]}"
