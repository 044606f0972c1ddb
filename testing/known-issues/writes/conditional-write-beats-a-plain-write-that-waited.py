"""Two sites, 150 ms apart, and no fault. In the site that lacks the owner, a job pipelines a
conditional write of Ann's title, and a replace of her manager with B. A clerk there sets her manager to A
just then. A third client, at the owner, replaces it with C on the condition that it is A. A reader
watches the job's server. (Control: the attribute is `description`.)

Expected (docs/ldap.md): a plain write that the owner has not seen counts as coming afterwards. So
once B has been shown in place of A, a write on the condition A cannot replace it.

Today: all three succeed, the reader sees A, B and C, and C stays. The saved B is lost.

Cause: a write that has waited for 120 ms gets the version of its arrival (Attempt.versionTime), or
one above what it has seen, which here is A's plus 1. LeastVersions.above gives C A's plus 2.
"""

import time

from kit.base import FAULT, SET, case, check, later, person, user
from kit.core import IF, find_owner, tiny_lab
from kit.sites import Network

ANN = user("ann")
NAME = "manager" if FAULT else "description"
A, B, C = (user(uid) for uid in "abc")


@case
def main() -> str:
    entries = [person(uid) for uid in ("ann", *"abc")]
    with tiny_lab(4, 2, entries=entries) as lab, Network(lab, 2) as network:
        network.wan(delay=0.15)
        owner = find_owner(lab)
        far = next(name for name in lab.ports if network.crosses(name, owner))
        job, clerk, reader = (lab.admin(far) for _ in range(3))
        third = lab.admin(owner)

        def watch() -> str:
            seen, end = "", time.time() + 3.5
            while time.time() < end:
                letter = reader.get(ANN, NAME)[NAME][0][4]
                seen += "" if seen.endswith(letter) else letter
                time.sleep(0.005)
            return seen

        rounds = []
        for turn in range(12):
            clerk.must(SET(ANN, **{NAME: user("x")}))
            time.sleep(0.5)
            watching = later(watch)
            first = job.send(SET(ANN, title=str(turn)), IF("(uid=ann)"))
            plain = job.send(SET(ANN, **{NAME: B}))
            time.sleep(0.03)
            clerks = clerk.send(SET(ANN, **{NAME: A}))
            time.sleep(0.5 + 0.05 * turn)
            code = third.answer(SET(ANN, **{NAME: C}), IF(f"({NAME}={A})")).code
            job.wait(first)
            codes = clerk.wait(clerks).code, job.wait(plain).code, code
            rounds.append((codes, watching.result()))
    lost = sum(seen == "xabc" for _, seen in rounds)
    check(not lost, "a conditional write replaces a value that its condition rules out")
    return (
        f"B is lost in {lost} of 12 rounds; the results and the values seen: {rounds}"
    )
