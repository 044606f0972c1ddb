"""Ann's manager is Bob. The smaller site is cut off, and sets it to Cyd by a plain write.
The larger then sets it to Dan, under the assertion that it is still Bob. The same is
done with Ann's password, by an assertion on the old hash.

Expected: some order explains the results. Either the conditional write is refused, or
it came first and the plain write stands after the heal.

Today: both succeed and the conditional one stands, so a saved reset is undone by a
write that was to hold only if there had been none. The control does the same with title
and description.

Cause: a conditional write keeps the version that it read only for plain attributes. DN
values, secrets and account state take the clock's.
"""

import time

from kit.base import FAULT, GROUPS, SET, case, check, person, ssha, user
from kit.core import IF, find_owner, tiny_lab
from kit.known import heal
from kit.sites import steady

TRIES = (
    {
        "manager": [user("bob"), user("cyd"), user("dan")],
        "userPassword": [ssha("pw"), ssha("plain"), ssha("conditional")],
    }
    if FAULT
    else {
        "title": ["old", "plain", "conditional"],
        "description": ["old", "plain", "conditional"],
    }
)


@case
def main():
    ann = user("ann")
    with tiny_lab(
        5,
        2,
        [
            person("ann", **{name: each[0] for name, each in TRIES.items()}),
            *map(person, ("bob", "cyd", "dan")),
        ],
    ) as lab:
        steady(lab)
        find_owner(lab)
        lab("partition", "s0,s2,s4", "s1,s3")
        far, near, codes = lab.admin("s1"), lab.admin("s0"), {}
        near.must(SET(GROUPS, description="saves alone"))
        for name, (old, plain, conditional) in TRIES.items():
            far.must(SET(ann, **{name: plain}))
            time.sleep(0.2)
            codes[name] = near.answer(
                SET(ann, **{name: conditional}), IF(f"({name}={old})")
            ).code
        entry = heal(lab)[ann]
    wrong = [
        name
        for name, (_, plain, _) in TRIES.items()
        if not check(
            entry[name.lower()] == [plain],
            f"{name} is {entry[name.lower()]}, which no order explains",
        )
    ]
    return f"the conditional writes got {codes}, and {len(wrong)} of {len(TRIES)} plain writes are undone"
