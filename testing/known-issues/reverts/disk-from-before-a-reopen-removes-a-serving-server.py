"""Three servers are snapshotted on Monday. Then s2 is removed, and s1 is snapshotted
again on Friday. All three go back to Monday, and an operator runs `ratchet reopen`. The
host then gives s1 its disk from Friday.

Expected: the reopen gave that week up, so s2 goes on serving.

Today: s1 brings the removal back, and s2 closes until it is readmitted. The control
gives s1 its disk from Monday.

Cause: `reopen` does not mark the history that it gives up, so the others fetch from
Friday's disk as from any other.
"""

from kit.base import FAULT, Stop, case, check, person, until, user
from kit.reverts import launch, lean_lab, put_back, revert, snapshot
from kit.sites import steady


@case
def main():
    with lean_lab(3, entries=[person("ann")]) as lab:
        steady(lab)
        servers = list(lab.ports)
        monday = {name: snapshot(lab, name) for name in servers}
        lab.kill("s2")
        if not until(lambda: not lab.command("remove", "s2", "--server", "s1")[0], 60):
            raise Stop("s2 could not be removed")
        friday = snapshot(lab, "s1")

        lab.kill("s0", "s1")
        for name in servers:
            put_back(lab, name, monday[name])
        launch(lab, *servers)

        def reopened():
            lab.command("reopen")
            return all(map(lab.serves, servers))

        if not until(reopened, 60, 1):
            raise Stop("the servers do not open after a reopen")
        revert(lab, "s1", friday if FAULT else monday["s1"])
        until(lambda: lab.serves("s1"), 30)
        closed = until(lambda: "declared it gone" in lab.log("s2"), 20)
        check(not closed, "a server that nobody touched has closed")
        code = lab.signs_in("s2", user("ann"))
    return f"s2 answers a sign-in with {code}"
