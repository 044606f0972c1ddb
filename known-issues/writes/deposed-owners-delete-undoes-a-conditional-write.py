"""Three servers. A job deletes an account on the condition that it has expired, just as
the owner of conditional writes is cut off. The delete gets timeLimitExceeded (3). On
the other side a client reads the account, and renews it on the same condition. The new
owner says success. The cut heals.

Expected: conditional writes have one order. If the delete came first, the renewal
fails. If the renewal came first, the delete's condition is false. So an account whose
renewal was acknowledged is still there.

Today: the renewal is acknowledged, and at the heal the account is deleted on every
server. The control sends the delete after the heal.

Cause: OwnedWrites lets a write that the voters never committed stay in the journal as
an ordinary change, and it takes effect when it arrives. Only DependentEdits makes it
lose to the next owner's writes, and that covers nothing but a modify's edits of the
attributes that its condition read.
"""

import time

from kit.base import DELETE, FAULT, RETRY, SET, Stop, case, check, person, until, user
from kit.core import IF, cut, find_owner, tiny_lab
from kit.sites import Network


@case
def main():
    with tiny_lab(
        3, entries=[person("ann", description="expired"), person("probe")]
    ) as lab, Network(lab, 1) as network:
        owner = find_owner(lab)
        others = [name for name in lab.ports if name != owner]
        job, desk = lab.admin(owner), lab.admin(others[0])
        job.must(SET(user("probe"), title="1"), IF("(uid=probe)"))
        cut(network, owner, others)
        sent = FAULT and job.send(DELETE(user("ann")), IF("(description=expired)"))
        if not until(
            lambda: desk.do(SET(user("probe"), title="2"), IF("(uid=probe)")).code == 0,
            30,
        ):
            raise Stop("no other server became the owner")
        renewed = desk.answer(
            SET(user("ann"), description="renewed"), IF("(description=expired)")
        ).code
        deleted = job.wait(sent).code if FAULT else None
        cut(network, owner, others, False)
        lab.settle()
        if not FAULT:
            deleted = (
                lab.admin(owner)
                .answer(DELETE(user("ann")), IF("(description=expired)"))
                .code
            )
        elif deleted in RETRY:
            raise Stop("the old owner refused the delete, so nothing was tried")
        time.sleep(2)
        there = user("ann") in lab.settle()
    check(
        renewed != 0 or there,
        "an acknowledged conditional write was undone by one whose condition it had made false",
    )
    return f"the delete got {deleted}, the renewal got {renewed}, and the account is {'there' if there else 'gone'}"
