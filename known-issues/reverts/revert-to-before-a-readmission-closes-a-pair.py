"""s2 of three is removed for a repair, and s0 is snapshotted meanwhile. s2 is readmitted
and serves again. Later s1 is retired and removed, and s0's data directory is reverted
to its snapshot, with a new token.

Expected: s0 and s2 are both up and in reach of each other, so s0 catches up from s2,
and both save writes within 45 s.

Today: s0 refuses every link to s2, "which an operator removed", and so never hears of
the readmission. It stays closed, and s2 saves nothing without it. The control takes the
snapshot after the readmission.

Cause: Membership.admits goes by the reverted disk's roster alone. A greeting does not
carry the version of its sender's entry, which would show that the removal is out of
date.
"""

import time

from kit.base import FAULT, SET, Stop, case, check, person, timed, user
from kit.restores import advice, done, saves
from kit.reverts import last_words, lean_lab, revert, snapshot
from kit.sites import address, steady


@case
def main():
    with lean_lab(3, entries=[person("ann")]) as lab:
        steady(lab)
        lab("stop", "s2")
        done(lab.command("remove", "s2"))
        time.sleep(2)
        monday = snapshot(lab, "s0")
        done(lab.command("readmit", address(lab, "s2")))
        lab("start", "s2")
        lab.admin("s2").must(SET(user("ann"), title="back"))
        done(lab.command("status", "--check", "--wait", 60))
        if not FAULT:
            monday = snapshot(lab, "s0")
        time.sleep(8)
        lab("stop", "s1")
        done(lab.command("remove", "s1"))
        if not (
            saves(lab, "s0", SET(user("ann"), title="two"), 30)
            and saves(lab, "s2", SET(user("ann"), title="left"), 30)
        ):
            raise Stop("the two that are left save nothing")
        time.sleep(5)

        revert(lab, "s0", monday)
        opened, seconds = timed(
            lambda: saves(lab, "s0", SET(user("ann"), title="reverted"), 45)
        )
        print(advice(lab))
        check(opened, "the reverted server stays closed: " + last_words(lab, "s0"))
        check(
            saves(lab, "s2", SET(user("ann"), title="other"), 5),
            "the other server saves nothing",
        )
    return f"the reverted server {'saves' if opened else 'is still closed'} after {seconds:.0f} s"
