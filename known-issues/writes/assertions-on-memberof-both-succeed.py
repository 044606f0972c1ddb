"""No fault. Two clients, on two servers, each nest one of two groups in the other. To rule
out a circle, each asserts that its group is not in the other: (!(memberOf=OTHER)). Two
more each delete one of two deputies, and assert that the other still exists:
(seeAlso=OTHER).

Expected: conditional writes have one order, so in each pair one gets assertionFailed
(122).

Today: both succeed in many pairs, which no order explains. The control sends them in
turn.

Cause: Attempt.plan checks the assertion against applied entries, and Attempt.check
looks in the tail only for modifies of the target itself. An assertion on memberOf, an
in-chain term or any DN value rests on other entries, and adds no ReadKey for them.
"""

import collections

from kit.base import DELETE, FAULT, MOD, case, check, group, person, team, user
from kit.core import IF, find_owner, tiny_lab

TURNS = 20


@case
def main():
    entries = [person("x")]
    for n in range(TURNS):
        entries += [
            team(f"a{n}", user("x")),
            team(f"b{n}", user("x")),
            person(f"a{n}", seeAlso=user(f"b{n}")),
            person(f"b{n}", seeAlso=user(f"a{n}")),
        ]
    with tiny_lab(3, entries=entries) as lab:
        owner = find_owner(lab)
        clients = [lab.admin(name) for name in lab.ports if name != owner]
        nest = lambda one, other: (
            MOD(group(one), "add", "member", group(other)),
            IF(f"(!(memberOf={group(other)}))"),
        )
        leave = lambda one, other: (DELETE(user(one)), IF(f"(seeAlso={user(other)})"))
        both = collections.Counter()
        for what, request in ("nestings", nest), ("deletes", leave):
            for n in range(TURNS):
                pairs = list(
                    zip(clients, (request(f"a{n}", f"b{n}"), request(f"b{n}", f"a{n}")))
                )
                if FAULT:
                    codes = [
                        client.wait(number).code
                        for client, number in [
                            (client, client.send(*each)) for client, each in pairs
                        ]
                    ]
                else:
                    codes = [client.do(*each).code for client, each in pairs]
                both[what] += codes == [0, 0]
            check(not both[what], f"two {what} that rule each other out both succeed")
    return f"both succeeded in {both['nestings']} of {TURNS} pairs of nestings, and {both['deletes']} of {TURNS} pairs of deletes"
