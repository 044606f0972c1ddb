"""Three servers. An entry's `description` is a lock, changed only with an assertion on it.
It was added as "free", and A has taken it. A frees it just as the owner of conditional
writes is cut off, and gets timeLimitExceeded (3). On the other side B takes the lock
over from A, with success. The cut heals.

Expected: B holds the lock. A's write either came first, and B's would have failed, or
its condition was false.

Today: at the heal the lock is "free" on every server, and C takes it too. The control
sends A's write after the heal.

Cause: DependentEdits.restated falls back on afterAll, one version up, when an old
removal would end the new value. The successor's write keeps the version that it read,
and so loses. Beneath that, a write that the voters never committed takes effect like
any other (OwnedWrites).
"""

import time

from kit.base import FAULT, MOD, RETRY, SET, Stop, case, check, person, until, user
from kit.core import IF, cut, find_owner, tiny_lab
from kit.sites import Network


def swap(old, new):
    return SET(user("lock"), description=new), IF(f"(description={old})")


@case
def main():
    with tiny_lab(3, entries=[person("lock"), person("probe")]) as lab, Network(
        lab, 1
    ) as network:
        owner = find_owner(lab)
        others = [name for name in lab.ports if name != owner]
        a, b = lab.admin(owner), lab.admin(others[0])
        a.must(MOD(user("lock"), "add", "description", "free"))
        a.must(*swap("free", "A"))
        cut(network, owner, others)
        sent = FAULT and a.send(*swap("A", "free"))
        if not until(
            lambda: b.do(SET(user("probe"), title="2"), IF("(uid=probe)")).code == 0, 30
        ):
            raise Stop("no other server became the owner")
        taken = b.answer(*swap("A", "B")).code
        freed = a.wait(sent).code if FAULT else None
        cut(network, owner, others, False)
        lab.settle()
        if not FAULT:
            freed = lab.admin(owner).answer(*swap("A", "free")).code
        elif freed in RETRY:
            raise Stop("the old owner refused the write, so nothing was tried")
        time.sleep(2)
        holder = lab.settle()[user("lock")]["description"]
    check(
        taken != 0 or holder == ["B"],
        "an acknowledged conditional write was overwritten by one whose condition it had made false",
    )
    return f"A's write got {freed}, B's got {taken}, and the lock is {holder}"
